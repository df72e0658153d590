# A model-written check of the store's last speed changes

The model that ran this check wrote none of the changes to `internal/storage` and `internal/node/backup` from 9432d67a to bdc1e484.
**It found no lost write, wrong row or different digest.** All runs shared five busy cores, so none has a timing.

## Review

| Change | Suspicion | Why it does not hold |
|---|---|---|
| A small value follows its key | An empty value at a chunk's end has the next chunk's address | `allocateBytes` leaves a free byte in a chunk of keys |
| The sort compares only abbreviations | Two equal keys now panic, where the insertion sort accepted them | Both callers pass indexed records, of which `sortRecords` keeps one for each key |
| A drain skips the row cache | A read caches a table's first row beside the drain | The read sets the table's bit before it checks the epoch, and the drain reads the bit after it has changed the epoch |
| A drain skips the record index | A slot exists before its table's bit | Only drains and scans write slots. Both set the bit first, and `commitMutex` keeps them apart |
| Shorter segments of request IDs | An ID at a boundary is missed, or expires early | The spans are adjacent, and each period still ends after its last record |
| Bounded readahead | `PacedReadFS.Open` drops an option that a caller needs | Its callers pass only readahead hints. The log selects direct I/O on the descriptor |

The parallel digest and the backup's pipeline passed the review and the first run below, and were then [removed for lack of a gain](large-maintenance.md).

## Tests

`TestFirstReadsAndWritesOfATableLeaveNoStaleRow` is new. It fails if `affectsRow` omits either class or the summaries, or if a small row leaves its old slot.
Two other new tests put a small value at each distance from a chunk's end, and fail each read of a backup's part.

| Tests of `kvstore`, in both formats where they have two | Passed |
|---|---|
| The store's model, the write buffer's and the sort's | 100 seeds each |
| Replay | 400 seeds |
| The census model, and concurrent reads against the history | 20 seeds each |
| The new test of first reads and writes | 300 seeds |
| Crashes and power losses | 10 repetitions |
| `-race -short`, also of `valuelog`, `diskio`, `wal` and `backup` | Once |
| Under `-race`: concurrent reads against the history; the sort, and first reads and writes | 4 seeds; 20 seeds |

## Real processes

Three nodes started with 0.4.0, 9432d67a and the new code. A client kept an exact model of 370,000 writes, and checked 277,500 reads.
Its keys shared up to 1,010 bytes and ended in zero bytes. Its values had up to 1 MiB, and moved across the limits of 64 bytes and 16 KiB.
One seed ran before the removal, and one after it. The second was started twice, because the client at first could not parse a reply that a kill had truncated.

- `verify` found identical digests among the three builds. After the node of 0.4.0 was upgraded, it did so just after `upgrade finalize`, and after three kills under load and a rebuild.
- Exports of these had exactly the model's rows: backups by each build's command, one that was interrupted twice and resumed, an increment, and a cluster restored from it.
- In the first run, all nodes were killed after 2.3 million `ADD`s with IDs, which is three segments. Every one of them was then replayed, and no counter changed.

Not checked: the readahead's effect on latency, and memory under a limit.
