# F24: a majority write committed on half of the nodes after a removal

**Found by** a model-written review of the oracle's excuses, and then on real processes.

**How it showed.** A `MAJORITY CLUSTER` write waited on four of nine nodes. A node that lacked it was removed, and the leader restarted. A default read then returned the write, and
`OUTCOME` said `committed` under `ANY 4 CLUSTER`.

**Cause.** With an odd number of data nodes every log grant implies a majority, so such a write has no commit decision, and a successor commits whatever it inherits. After the removal the successor took the
grant for half of eight. An addition has the same effect: the leader and the added node are half of four, and no majority of three. The oracle assumed that any applied write met such a step.

| Option | Result |
|---|---|
| Require a decision for every majority write | Not built: a second round for the main workload |
| Abort inherited writes of another topology | Not built: one may have been acknowledged |
| Let a removal wait until the waiting writes have ended | Not built: new ones keep arriving, and it would not cover a leader that fails in between |
| **No grant for half of the nodes until a majority of either topology holds the log up to the change** | Chosen. The earlier base grant stays open until then, which tells a successor. A leaving node still counts for the earlier majority |

After two changes even a majority can miss a step that names a group. A removal already had to wait for the previous one's grant. From cluster version 4 on, any change does.

**Cost.** If only half of the data nodes remain within one round of replication after a change, the cluster waits for one more, where it used to continue. No format changes.

**Tests.** `TestRemovalDoesNotCommitMajorityWriteOnHalfOfTheNodes`, `TestAdditionDoesNotCommitMajorityWriteOnHalfOfTheNodes` and `TestRemovalBesideAnAbsentNodeKeepsServing` in the simulator. Its floor checker now
examines the holders of every such write.
The test of an addition first required that a1 is elected again, which 6 of 32 seeds did not do: the first sufficient seal reports decide. It now forces a1, a4 and a2 in turn, and passes on 60 seeds each.
