# A reader of the manual

A model that had seen no code read only the README and the pages that it leads to. It was asked to explain a degrade, a fence and a resend, and to say where it would add an operation. This is its model-written reading, after the pages on
failover and resends and the glossary were written.

**It explained all three correctly,** and found the files for an operation through the architecture's last paragraph. It had to guess three things: what is serializable after a loss, what becomes of an inherited write without a decision, and the paths of two files.

| What it could not follow, or found contradictory | Change |
|---|---|
| The guide said that a weak step waits for no other disk, and the internals that it usually waits for a majority | Both now name `grant_threshold` |
| Three pages listed different cases in which a refusal is not final | Only the reference lists them |
| A fenced `ADD` was "refused" in one table and `UNKNOWN` in another; the rows overlapped | The text above the table states that rule |
| The README's fifth promise seemed to exclude the loss of an `ANY 2` write | The next sentence gives that example |
| The README's first degraded write said `monitor`, and the architecture's `timeout` | The README names both |
| "The best reported log", "a write whose rule restarted nodes meet", "any half", the count after a power loss, "some aborted writes", "windows" | Each has a definition or an example |
| The data plane's paragraph on a decision with a single copy; the window of the monitor's 5%; one "That" in the command reference | The data plane's page defines a proof, and gives each hard rule a reason or an example. The guide states the allowance's refill and the noise's 10 s, and the reference names its subject. No reader has tried the new text |

## A second reader

Another model repeated the exercise after the monitor's third design, and wrote its answers down before it opened the code. It then compared them with the code and with a `dev` cluster. This check is model-written too.

**It had the outline of all three mechanisms right,** and all five cases of reusing an ID, which it had to collect from two pages. It took the files for an operation from the data plane's page. A search for `ADD` and its operands found no others, except those of documents, indexes and the simulator's trace. It did not add an operation.

| Its answer | The product | Change |
|---|---|---|
| A fence under `ANY 2` ends when one of its two nodes returns | Only if that node has not restarted. After a kill of both, the fence stayed until the second returned; after a pause, the first sufficed | The failover page has a table of the three cases, and the runbook says so |
| A failover ignores the reports of all restarted nodes, as the page said | It must do without any three of them, and only while another eligible node can still report | Step 3 states that rule |
| An idle scope cannot degrade, because lateness was defined by writes that time out | An idle leader logs an entry every 100 ms. A scope with no commit degraded and was restored | Lateness is defined by the time to confirm |
| Any second fault within 13 s earns the hold of 13 s | One within the first hold continues the first fault. Pauses of 0.3, 2 and 2 s, 3 s apart, were restored 4.3 s after the last: the first two exhausted the stall budget, whose hold covered the third | The rule names that exception |
| It could not parse "stalls take 0.35 s plus 6% of the time between them" | A budget that refills | The guide describes the budget, with an example |
| It guessed that a skip degrades only a rule that needs the replica, and when the grace period starts | The first guess was right: `ANY 8` had no transition. The skip comes at the timeout plus the grace period, counted from the last confirmation | Both are stated |

The glossary lacked *late*, *skip*, *stall*, *fault*, *restore*, *transition*, *eligible* and *mirror*, and defined a hold for a step where the guide does so for a replica. *Fit* had no definition.
About a dozen further sentences needed a second reading; the guide's section on the monitor, which had most of them, is rewritten.

It then ran the guides' examples in the README's order, and the operators' commands for backups, archives, restores, `recover --in-place`, promotion, demotion, a wiped disk, users and certificates.
It did not run the steps that need systemd, dm-crypt, S3, age, PostgreSQL or 0.4.0.

| Found | Change |
|---|---|
| The booking service exited at its start, and the index guide's first command failed, because the README's examples leave rows in `bookings` that are not JSON | Both guides begin by emptying the table |
| No page listed a table's settings, the default of `grant_threshold`, the form of names, or the limit of 128 rights for a user | The references have them |
| `config check` was shown without its required `--config`; a read replica's example had the HTTP port as its peer address | Corrected |
| Only the store's notes said that 1 TB needs about 150,000 open files | The deployment page says so |
| The changelog had the lower rate of `import` among the fixes, and listed F69 as fixed without its open part | Moved and qualified. No listed fix was found to be of a bug that 0.4.0 lacked; that was checked by reading, not by running 0.4.0 |

## A third reader, of the monitor's section

A third model read only that section, wrote down three predictions for `strict`, and then replayed the cases through the monitor. This check is model-written too.

| Case | Its prediction | The replay | Change |
|---|---|---|---|
| One pause of 200 ms | Skipped from 22 ms until the pause ends; no hold and no event | Degraded for 175 ms; no event | None |
| A replica is down for 30 s | Degraded for 30 s, the catch-up and 1 s; two transitions | 31.0 s; two transitions | None |
| Faults of 2 s every 15 s, on different replicas | It could not tell whether the 13 s count from a fault's start or its end. If from the end: 3 s for each of two faults, and then a hold until about 75 s, which leaves room for the next degrade | From the end: faults every 14.5 s are repeated, and those every 14.7 s are not. The third was restored after 63 s, because only the later restores leave that room. 34% of the time is strict | Both rules are stated exactly, and both tables have this case |

The section's replays predated F830, and [were repeated](scope-holds.md#the-third-design-a-limit-for-the-scope).
