# F1120: a write that was reported after the acknowledgement of a `lost` record gave no warning, and could not be resubmitted

**Found by** a model-written test on real processes. It was the rest of [F906](f906-acknowledged-possible-loss-stays-silent.md).

**How it showed.** A leader lost its disk while a router was paused. After `declare-lost` the record was `lost` and its list empty, and the operator acknowledged it.
The router then reported a write. `status` stayed silent, and `--resubmit` was refused for good.

**Cause.** F906's fix deferred the acknowledgement only of a `possible` record. The list of any record can grow until its last gateway has reported.

| Option | Result |
|---|---|
| Defer every acknowledgement, until the leader finds the list complete | Not built: the leader cannot tell which reports the operator has seen |
| The leader keeps the number of reports in the control state | Not built: it lags by up to a second, so a script that lists, resubmits and acknowledges would get a second warning |
| **The node that serves the command counts the ended reports, and defers the acknowledgement if one is missing** | Chosen |

A further report voids it, unless the list is empty. So a report without a write can bring the warning back, and the operator then acknowledges again.

**Cost.** The acknowledgement of a record with a list needs a write leader. If a gateway has ended without a report, the tables keep their tombstones until `--delete-writes`. It needs cluster version 6.

**What remains.** The command does not say which list the operator has read. A report that ends between that read and the command counts as known.

**Tests.** `TestReportVoidsTheAcknowledgementOfAnIncompleteList` and `TestAcknowledgementIsFinalOnlyOnceEveryGatewayHasReported`.
