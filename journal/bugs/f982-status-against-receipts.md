# F982: `status` said "first step" while no receipt was strict

**Found by** a model-written test that watched the dashboard in a browser, with `fault slow-disk NODE 30ms` on every data node.

**How it showed.** The receipts named `MAJORITY CLUSTER` with `reason = timeout`. `status` said "first step", the badge "Healthy", and no alert fired. The last event said "restored", with a predicted wait of 85 ms against a timeout of 20 ms.

**Cause.** Every report described the monitor's decision. The monitor skips no replica for a delay that all nodes share, because that would speed up no write. Each write then falls to the next step by its own timeout, which no report covered. `monitor_policy = "timeout"` had the same effect for any slow replica.

**Fix.** `engine/scopereports.go` keeps a reported step for each scope: the later of the monitor's step and the step that the receipts name. The status, the badge, the metric and the events all derive from it, and no decision reads it.

- About once a second it compares the counters that the receipts already had. A step is lost at 50% and regained at 90%, as in `quorate bench`, once that has held for 2 s.
- Without receipts, the monitor's prediction can end a degrade or confirm a pending one. It starts none.
- The end of a skip is a restore only if the predicted wait is within the timeout. Otherwise it is a change of the cause.
- `QuorateScopeDegraded` also uses `quorate_commits_total`, and fires above 10% of degraded receipts. That part works with a leader of 0.5.0 too.

| Option | Why not |
|---|---|
| Let the monitor degrade for a shared delay | It changes receipts to fix a report |
| Derive the state from the history's samples | They reach another node up to 4 s late, sum all inline scopes, and leave the metric and the false restore as they are |
| End the state after a time without receipts | A client that writes every few seconds would see a false restore after each write |
| Use the prediction alone | It is one instant's estimate, and does not say which rule the writes met |

These options were rejected by reasoning, and not built.

**Measured,** with three data nodes, five writers and the fault above for 24 s: about 1% of the receipts were strict, and three calls of `status` said `degraded (timeout)`. The events were one degrade and one restore, each within about 1 s of the fault and its end.

**Cost.** Nothing for a write. The leader's loop reads each scope's counters once a second. The report follows the receipts by 2 to 3 s, and a scope with 50% to 90% of strict receipts keeps its previous state, so only the alert and the dashboard's share show it.

**Tests.** `TestReportsFollowTheReceiptsWhileAllDisksAreSlow` and `TestReportsFollowTheReceiptsWithoutTheMonitor` in `tests/cluster`, and `deploy/alerts_test.yml`.
