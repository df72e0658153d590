# F1055: a lost put is skipped after two lost `ADD`s were resubmitted out of order

Open. The write is reported as `skipped`, and no newer write is replaced.

**Found by** the [simulator's oracle](../resubmission-oracle.md), in 2 of 1,200 seeds with resubmissions.

**How it shows.** A run resubmits a lost `ADD` before an earlier one, because the earlier one is not listed yet or belongs to an earlier loss. A later lost put or delete of that counter is then skipped for a "newer version", although no client has written it since.

**Cause.** The mark of the second `ADD` says only that its counter was newer, and not newer than which position. So it counts as newer than every lost put.

| Option | Verdict |
|---|---|
| Do not mark a counter that only resubmissions have changed | Rejected on paper: a lost put between the two `ADD`s would then replace the later one |
| Store the counter's highest original position in the mark | Not built. It is exact, but changes the mark's format |

Resubmitting losses oldest first, and only once their lists are complete, avoids it.

**Test.** `TestKnownBugF1055PutIsSkippedAfterAddsOutOfOrder` (`internal/node/lostwrites`). The oracle counts such a skip as `resubmission_skipped_for_add_out_of_order`.
