# F983: the dashboard's events were incomplete

**Found by** a model-written test that compared the dashboard with the faults that it had injected.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A degrade that ends with a change of leader has no restore | The node gave the sampler a status without scopes, so the fix of [F83](f83-dashboard-events.md) never ran. Its test built the status by hand | `history.ScopeWatch` gets the catalog's scopes from `Engine.ReviewScopes`. It waits 4 s into the epoch, so that a fault that continues gets no false restore | `TestEventsDescribeASplitWithoutAMajorityAndItsEnd` |
| Refused writes leave no event | Only the status had `unreachable` | An event when a scope has refused a write, and one when it accepts writes again, also under a later leader | The same, and `TestReportsFollowTheReceiptsWithoutTheMonitor` |
| A split without a majority is "an election" | A leader without a lease reports nothing, and its successor knows only the start of the gap | The outage names the nodes that recorded the loss of the majority within it | `TestEventsDescribeASplitWithoutAMajorityAndItsEnd` |
| A failed index build has no event | No comparison of the states covered it | An event of the kind `operator` | `TestEventsListAFailedBuildAndADemotion` |
| A demotion reads as a join | The member is deleted and added again | Both steps are worded as a demotion | The same |
| HTTP clients are not listed | Only the RESP server had a list | Nodes and routers list each open connection that has used `/v1/`, with the library `HTTP` | `TestClientListHasTheHTTPClients` |
| The lag chart's colours repeat | The palette has nine | Further lines get generated hues | `tests/web` |

The Go tests are in `tests/cluster`, and run real processes.

An event for every change of `unreachable` was rejected: each stopped node would add events for scopes that nobody uses. A new kind for the failed build was rejected too, because a node of 0.5.0 would show its table's name to every user.

**Cost.** One counter on the path of a refusal, a map lookup for each HTTP request, and a list of the catalog's scopes four times a second. The records' format is unchanged. A node of 0.5.0 still words the split as an election, and its own loss of the majority is not among the names.
