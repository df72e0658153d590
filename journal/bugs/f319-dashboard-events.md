# F319 and F320: the dashboard's events misled

**Found by** a model-run test that compared the page with the faults that it had injected.

| Symptom | Fix | Test |
|---|---|---|
| After a split without a majority, the new leader was dated at the split's start | [F301](f301-delayed-heartbeat-sets-the-time.md) | `TestSplitWithoutAMajorityIsOneOutage` |
| A paused leader gave a false outage when it resumed | A leader reports an outage only under its lease, and its resignation has the time of its last pass | `TestPausedLeaderAddsNoOutageWhenItResumes`, `TestPausedLeaderResignsAtItsLastPass` |
| A total outage was listed only at its end, and a refusal had no end if its leader died | [Intervals](../outage-intervals.md) | `TestCrashOfAllNodesIsOneOutageDespiteAWrongClock`, `TestReportsOfSeveralLeadersFormOneOutage` |
| A second node's crash, and the witness's, had no event | The leader records each member that stops or resumes answering its heartbeats | `TestMembersThatStayDownAndHandoversAreExplained`, `TestSilentMemberIsListedOnceAcrossLeaders` |
| One wrong clock misdated a restart | A starting node records its events once it has the cluster's time | `TestCrashOfAllNodesIsOneOutageDespiteAWrongClock` |
| A handover had no reason | The resignation names it | `TestMembersThatStayDownAndHandoversAreExplained` |
| A degrade could state a predicted wait below its timeout | The text says that the replica was late, and that the figures are the present ones | `TestDegradeEventDoesNotContradictItsFigures` |
| The list stopped at 200 rows, recoveries were red, and charts needed a mouse | A count and a button, the field `recovery`, and keys | `tests/web` |

A first version listed every read replica as down, which a screenshot showed. A read replica answers no heartbeat, so only the list of nodes shows its state.

The members that fail together with the majority get no event from a leader, since none has a lease. Each data node lists its own crash when it starts again.
