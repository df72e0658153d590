# F398: deletes could leave most of the value log as garbage until a restart

**Found by** a model-written review of the [value log](../value-log.md). No release had this bug.

**Cause.** A census was due only when `churnBytes` reached a quarter of the live bytes, and one write buffer. Its comment called it a bound, but it was an estimate:

- A deleted row counted with the *average* size of a record. Eight deleted rows of 200 KB among 4,000 small ones were three quarters of the log, and counted as 4 KB.
- A row that the record index lacked counted as nothing. So did the size of a large row that a smaller one replaced.

An operator who deleted large rows to free a full disk would have freed nothing.

| Option | Verdict |
|---|---|
| Read the old row's size at each write | Rejected: a cold read for each write |
| A size class in each slot of the index | Rejected: the index may lack any key |
| A census after every drain | Rejected: its cost grows with the store |
| **Any change makes a census due, after a pause of 50 times the last one's scan** | Chosen. It needs no estimate, and takes at most 2% of the time. On a nearly full disk the factor is 4 |

The estimate stays, because it starts a census much earlier under heavy writes. An idle store runs none.

**Cost.** A store whose writes are slow for its size now stays near 25% of garbage instead of rising above it, so it rewrites somewhat more for each write. I did not measure that.
On a very large store the pause is days, unless the disk is nearly full.

**Test.** `TestDeletedRowsAreFreedWhateverTheirSizeAndTheIndexKnows`.

**Review.** A second model-written review read the fix and found no defect. A census cannot consume the count of an uncommitted drain and miss its rows, because `getLastDrain` waits for that commit.
