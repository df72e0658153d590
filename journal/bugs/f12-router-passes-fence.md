# F12: a router's plain write passed a fence

**Found by** a model-written checker of clients' histories.

**How it showed.** A table without `write_while_fenced` was fenced. A `PUT` without a condition, `ID` or `SINCE` was refused through a node, but accepted through
a router. The merge then dropped the acknowledged write that it had replaced.

**Cause.** A router gave each write with a generated ID a `SINCE` of the present epoch. A fenced table accepts an unconditional write with such a `SINCE`, whatever its setting.

**Fix.** The router adds no `SINCE`. It never needed one: its batches carry the epoch of the first attempt, as a node's do, and its contact bounds an attempt's age.

| Option | Why not |
|---|---|
| Mark a generated `SINCE` | A new field on the wire, for a value that decides nothing |
| Require `write_while_fenced` with any `SINCE` | It takes a documented service from clients that send one. With [F19](f19-deposed-leader.md) fixed, such writes are strictly serializable |

**Cost.** Those writes are now refused through a router too. A router of 0.3.0 keeps the old behaviour until it is upgraded. The Go client and the command line
still send a `SINCE` of their own, because their resends rely on it.

**Test.** `TestFencedTableAnswersPlainWritesAlikeThroughARouterAndANode` in `tests/router`.
