# F906: a loss that was proven after its acknowledgement gave no warning, and could not be resubmitted

**Found by** a model-written test on real processes. It was the stated rest of [F191](f191-record-stays-possible.md).

**How it showed.** A leader restarted with a damaged last record while a router was paused. The operator acknowledged the `possible` record, as the runbook says. The router then reported a lost write.
`status` stayed silent, and `--resubmit` was refused for good.

**Cause.** One flag ended both the warning and the tombstones, although the operator had only acknowledged that no lost write was known.

| Option | Result |
|---|---|
| Clear the flag when a report proves the loss | Not built: the tombstones in between are gone, so a resubmission would undo deletes, as in [F901](f901-resubmission-undoes-a-delete.md) |
| Refuse the acknowledgement while a gateway may report | Not built: nothing tells an ended router from a paused one, so the warning could stay for ever |
| **Such an acknowledgement ends only the warning** | Chosen |

A reported write voids it. It becomes final once every gateway has reported none, with `--delete-writes`, or in a restored or recovered cluster, to which no gateway reports.
A record that was acknowledged before cluster version 6 has no tombstones. It warns again, but cannot be resubmitted.

**Cost.** If a gateway has ended without a report, the tables keep their tombstones until `--delete-writes`, and each write keeps its lookup in the list. `quorate losses --acknowledge` says so.

**Tests.** `TestReportVoidsTheAcknowledgementOfAPossibleLoss`, `TestAcknowledgementOfAPossibleLossEndsItsTombstonesWithTheLastReport`, and `internal/metadata/acknowledge_test.go`.
