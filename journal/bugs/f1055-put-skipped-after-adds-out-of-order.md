# F1055: a lost put was skipped after two lost `ADD`s were resubmitted out of order

**Found by** the [simulator's oracle](../resubmission-oracle.md), in 2 of 1,200 seeds with resubmissions.

**How it showed.** A run resubmitted a lost `ADD` before an earlier one, because the earlier one was not listed yet or belonged to an earlier loss. A later lost put or delete of that counter was then skipped for a "newer version", although no client had written it since.

**Cause.** The mark of the second `ADD` said only that its counter was newer, and not newer than which position. So it counted as newer than every lost put.

| Option | Verdict |
|---|---|
| Do not mark a counter that only resubmissions have changed | Rejected on paper: a lost put between the two `ADD`s would then replace the later one |
| Store the counter's highest original position | Rejected on paper: a run does not know the marks of later losses, nor those that a concurrent run adds, and would have to read them again for each `ADD` |
| **Store the version that was newer, and resolve it when the put is planned** | Chosen, from cluster version 6 on. A run knows the marks of all the writes before the put |

That version is exact only if no `ADD` intervenes, so the guard of a newer counter is now `IFVERSION`. A counter that clients keep changing would never pass that.
After [two changes](f1200-busy-counters-stop-a-resubmission.md) between attempts in one page, the run uses the earlier guard, which only excludes a put or delete, and stores no version. The counter then counts as newer than every lost put.
That is too cautious only if concurrent runs, and no client, have caused both changes.

**Cost.** One more round trip for each newer counter, to wait for the leader's log. Up to two more attempts for each busy counter and page.

**Tests.** `TestPutIsResubmittedAfterAddsOutOfOrder`, `TestPutIsSkippedOnlyForALaterLostWrite` and `TestPutReplacesNoAddThatIsConcurrentWithAResubmission`. The oracle excuses this skip only for a mark from before cluster version 6.
