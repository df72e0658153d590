# F87: the checkers excused more than the documents

**Found by** a model-written review of the checks. Three of the excuses had hidden F10, F23 and F24, and were narrowed with those fixes. A second reading covered the rest, and the excuses that this release added.

**Cause.** An excuse was written for the seed that needed it, often with a condition on the whole run, and nothing showed how often it applied.

| Excuse | Applied to | Now applies to |
|---|---|---|
| A `CONFLICT` | Any, unevaluated, if a key that it reads had a lost row | One that some choice of those rows explains |
| A read of a lost write without a receipt | Any write with one unavailable holder | One whose unavailable holders meet a step of its scope |
| An `in_doubt` read | Any merged or resumed write, if the table was ever fenced | A write of a fenced epoch, whose fence had not lifted before the read's bound |
| An unavailable holder | A node that was ever named by `declare-lost`, or ever lost the write | Not after a refused command, nor once the node has stored the write again |
| A gap in the list of lost writes | Every gateway, once any had lacked memory | That gateway |
| `not_found` for a listed write (`mayLackIDFlag`) | Any ID that was reported after the lift | One that was used again, or reported when later IDs may have been forgotten |
| Two leases, or a late reply | Every leader of the run, after one clock jump | The epochs up to that of the jump |
| A floor that is met | Any attempt's scope, in any state of the epoch | An attempt that may have taken effect, in a state that its leader had between that attempt's start and the write's effect |
| An inherited receipt in `historycheck` | 4 of 9 nodes, or 1 of 3 | At least half |

`isWaitUnavoidable` counts only restarted nodes, up to the tolerated number. An expired fence excuses only its own leader, for writes without a synchronous receipt whose tables have all timed out by the true clock.
Both were left as they are.

`simulate` counts each use under a name with `_excused_by_`, and each accepted wait under `wait_ended_by_`. The documented seeds now start at 60,000,000, where they include upgrades, pacing and restored clusters.
`go test` runs 60 of those, and bounds the seeds that end in need of `recover`.

The injector destroyed fewer than half of four data nodes. It now destroys up to half, as the assumptions allow.
In 2 of 20,000 seeds (84008438 and 84011049) a log grant for exactly those two then committed, which breaks the assumption about even clusters. So the check that accepts a wait for `recover` now takes the destroyed disks together, and no longer one at a time.

**Cost.** None in the product. **Tests.** `TestSeedsOfEveryConfigurationPass`, and the case of one confirming node among the violations of `historycheck`.
