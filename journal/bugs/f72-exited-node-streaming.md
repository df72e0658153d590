# F72: `status` said `streaming` for a node that had exited

**Found by** a model-written test of the operator's tools, which followed the documented rolling restart.

**Symptom.** For about 0.25 s after a replica's exit, `status` still said `streaming`. A script stopped the next node, and two of three were down.

**Cause.** The leader notices an exit only after its silence timeout of 300 ms, and `status` probed only the members that the leader does not describe.

**Fix.** `status` probes every replica that the leader calls `streaming`. One that refuses the probe, or whose new process has not passed its disk check, is `unknown`.
After a probe's timeout, which exceeds the silence timeout, the leader is asked again: so a powered-off host is `unreachable`, and a slow probe changes nothing.
A farewell message from a stopping replica was rejected, because a killed one sends none.

**Cost.** One connection to each replica for each `status`, and 0.5 s more while a replica that the leader hears does not answer the asked node.

**Test.** `TestExitedReplicaIsNotStreaming` in `internal/node/admin`.
