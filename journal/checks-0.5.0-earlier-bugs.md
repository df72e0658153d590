# The cases of earlier bugs, run against 0.5.0

A model-written check. Scripts outside this repository, also model-written, each show one earlier bug on real processes. All 143 ran twice, five at a time, on a machine with a load of up to 130 on 32 cores.
The cases that did not pass also ran on release 0.4.0. A case whose setup fails does not count as a pass.

| Commit | Passed | Showed its bug | Setup failed |
|---|---|---|---|
| 083b549f | 131 | 3 | 9 |
| 95fae6ca with the fix of F387 (a4ae58ee) | 135 | 2 | 6 |
| fe894022, once, ten at a time | 126 | 2 | 15 |
| cfadacc7, once, four at a time on four cores | 124 | 3 | 16 |
| 0a16eb6f, the release candidate, once, ten at a time | 125 | 3 | 15 |

In the last two runs, F59 and the two limits of F91 and F92 below showed their bugs. On the release candidate, 17 of the 18 adapted cases passed. F1's `overwrite` failed its setup, because a repaired node had closed the connection of its last trial.
It now repeats such a trial, and then passed three times. The sixteenth failed setup at cfadacc7 is F47's flood of `PING`s, which pins its processes to six cores. A copy that uses four passed.

The cases of F292, F296 to F298 and F305 to F307 passed both times. So did a separate one for F308: with groups 30 ms apart, no booking failed after a kill, beside `majority`, `async` or `group_strict` writes. F299 to F304 have no such case.

## One regression

The cases of F34, F38 and F52 pass on 0.4.0, but got `UNKNOWN` for `ASYNC` writes over slow links. That was [F387](bugs/f387-mirror-on-slow-links.md). They pass unchanged with its fix.

## Cases that a decided change has outdated

| Bug | On 0.4.0 | Why the setup now fails | The adapted case | Result |
|---|---|---|---|---|
| F17, two cases | Pass | An isolated leader has no [mirror](bugs/f297-incomplete-list.md), so it gives its own clients no receipt | Writes through a router | A loss record covers the omitted write. At e33ed9af both show the bug |
| F33 | Pass | [Cluster version 3 has ended](cluster-version-5.md) | Upgrades from 0.1.0 through 0.2.0 and 0.4.0, and finalizes the last two steps | The other user gets `UNKNOWN` and no receipt. This case cannot run at e33ed9af |
| F91, the leader's own clients | Shows the bug | As for F17 | Stalls the leader's log instead of isolating it | All five lost writes are listed. 0.4.0 lists none |
| F92, `declare-lost` | Shows the bug | The scope saves no time, so it gets [no table grant](bugs/f308-grant-without-a-gain.md), and no fence arises | Sets `grant_threshold` to 0 | The write still commits below its floor, and `declare-lost` and `LOSSES` name it. Without a grant the successor aborts it, and `declare-lost` has nothing to do |

Nine more setups fail from fe894022 on. Six used `trust_clocks` to get receipts from an isolated leader, which [the two-clock lease](two-clock-lease.md) rules out. Three waited for a blob file.
Each adapted case ran twice at cfadacc7, and once at e33ed9af with the fault `stall-log` added to its `dev` command (1c2fe0cb). **All nine pass now, and all nine show their bug at e33ed9af.**

| Bug | The adapted case | At cfadacc7 | At e33ed9af |
|---|---|---|---|
| F11, three cases | Stalls the leader's log. A loss record now passes only if it covers and lists all five writes | All trials pass. In 16 of the first run's 24, the node rejected no directory, and a loss record followed without `declare-lost` | Five writes are missing, and `LOSSES` is empty |
| F12 | Its proxy blocks only the leader's log. The error must name the fence | `REFUSED`, and the merge keeps the write | The router's write replaces it |
| F18 | Disks of 2 s keep the leader from learning that the damaged record is replicated. Then its log is stalled | All five later writes are merged | They stay in `rejected-*` |
| F48 with a flood | Stalls the leader's log | All five lost writes are listed | None is |
| F1, two cases | Damages a file of the value log. Most trials must end in a repair, which proves that the byte was read | 30 repairs in the first run's 30 trials, and no wrong answer | A null, and a replaced row |
| F60 | Damages a table while a drain writes the value log. Exactly one repair must follow | One repair | Two repairs |

The cases of F1 and F60 also pass on blob files, in a cluster that 0.4.0 created and whose upgrade is not finalized. Each of these bugs still has the tests that its file names,
and those of F1 and F60 run with both formats of the store. So no test was added.
New copies of the earlier adapted cases, and of F93's reuse after the lift, pass at cfadacc7 too. Those of F17 stall the leader's log, and show the bug at e33ed9af.

## Cases that did not pass on 0.4.0 either

| Bug | Result |
|---|---|
| F59 | In 10 of 12 runs another node led after 2.9 to 14.8 s. In two the leader stayed, and none of over 15,000 writes failed. The case rejects that, but [a leader resigns only once writes fail](stalled-leader.md). In two runs of 0.4.0 it stayed, and over 3,500 writes failed in each |
| F91, an image and a lost disk | A limit of the fault model. The write is lost, and `LOSSES` has a `possible` record, as on 0.4.0 |
| F92, `recover` | A limit of the fault model. An `ABORTED` write commits, and the command's output names it |
| F93, a reused ID | The setup fails on both releases, because an isolated leader has given no receipt since F19. With a stalled log and `grant_threshold` 0, both releases commit both requests. That is a limit of the fault model. After the fence has lifted, the second request is refused |

## What a pass does not show

Some triggers are races. I did not check that each passing case still reaches its original state. One case of F64 tests the deferral of writes, which [final errors](final-errors.md) have deleted.
