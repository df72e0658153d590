# F1200: a lost write to several busy counters stopped every resubmission

**Found by** a model-written review of the fix of [F1055](f1055-put-skipped-after-adds-out-of-order.md), and shown on real processes. No release had it.

**How it showed.** A lost transaction had `ADD`s to eight counters, to which eight clients kept adding. Every `--resubmit` stopped at it after 45 s with `REFUSED`, so no later write was resubmitted either.

**Cause.** A counter lost its `IFVERSION` guard after two conflicts, but a conflict names only the first guard that fails. Five counters could use up a write's ten attempts, and the next page counted from zero.

| Option | Verdict |
|---|---|
| Allow two more attempts for each counter | Rejected: the work is quadratic in the counters |
| Count a conflict for every counter of the transaction | Rejected: an idle counter would then count as newer than every lost put |
| **Count each counter whose version differs between two plans of one write** | Chosen. Counters that are busy together take three attempts |

That run now takes 0.26 s.

**Cost.** None beyond F1055's. Its guard waits for the leader's log once for each counter and attempt: two transactions with 900 busy counters took 8.7 s, against 4.1 s in 0.5.0.

**Test.** `TestWriteToManyBusyCountersIsResubmitted`.
