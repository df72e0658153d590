# F23: a crash and a failed mount committed a write below its floor

**Found by** a model-written review of the oracle's excuses, and then on real processes.

**How it showed.** The leader alone had a `MAJORITY ORIGIN_GROUP` write, and crashed. A replica of its group started once without its disk. The write became readable, and `status` said that acknowledged writes were lost,
although every disk was intact.

**Cause.** The restarted leader might have lost the write's commit decision, and the replaced disk might have held it. [The earlier fix](../rollbacks.md#a-rollback-and-a-wipe-under-the-same-fence) kept such a write at once, with a loss record,
so that no operator was needed. The oracle excused any merged write under any loss record.

| Option | Result |
|---|---|
| Drop the write | Loses an acknowledged one if the leader did roll back (seed 20005402) |
| Always await a replaced disk beside a restarted reporter | Not built: without an undecided write, that disk can change nothing |
| **Await that disk or `declare-lost`, once the merge finds such a write** | Chosen. The disk decides the write. `declare-lost` merges it, and the loss record names it |

A torn append abandons a grant without an operator too. Beside a replaced disk it now waits in the same way. If the torn node meets the rule alone and the write is in the history, the fence waits until it has stored the write again.

A loss record whose grants are all covered, and that no gateway's report confirms, now says "may be lost". So does that of a torn append on one of two data nodes.

## A write that is only in other nodes' orphan logs

If a sole holder had a torn append, such a write was still merged without its decision. That node's disk is the same whether it crashed while appending the write, or had acknowledged it before the record was damaged.

| Option | Result |
|---|---|
| Drop the write | Loses an acknowledged one of which a copy survives |
| Await `declare-lost` | Not built: it gives up a healthy node after an ordinary power loss |
| Merge it, and hold the lift until that node has the copy | Built first. An `in_doubt` read still showed the write below its floor |
| Hold back the commit index | Not built: it would stop every table while that node is down |
| **Relay the orphan log to that node, and then merge** | Chosen (`internal/engine/merge/copy.go`). The write has then met its rule in either execution |

The same serves any restarted nodes that meet a rule: see [F176](f176-dependent-orphan-dropped.md). It needs cluster version 4. From that version on, the oracle excuses a write below its floor only after `declare-lost`.

**Cost.** A leader's crash beside a wiped replica of a weak rule can now need `declare-lost`: 4 of 4,000 seeds reached that wait. The wording needs cluster version 4.

**A gap in the orphan logs** abandoned every grant without any wait: it merged undecided writes, and gave up the entries after the gap, although an absent node could have had the missing ones. The fence now awaits each eligible node, or `declare-lost`. This was found by reading.

**Tests.** `TestUndecidedWriteAwaitsAReplacedDisk`, `TestOrphanCommitsOnceItsTornSoleHolderHasStoredIt` and `TestGapAwaitsTheNodesThatMayFillIt`.
