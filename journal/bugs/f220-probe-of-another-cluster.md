# F220: a node of another cluster answered probes for a member

**Found by** a model-written review of the fix for [F185](f185-readded-name-after-wipe.md).

**How it showed.** A member stopped, and a node of another cluster started under its name and peer address, as when a backup is restored on the same machines.
`upgrade status` called the member reachable, with that node's release. By the code, `verify` and the check before a change of the members used its answers too.

**Cause.** Links compare the cluster ID. Calls had none, because an empty node uses them to find its cluster.

**Fix.** A call to a member fills the handshake's `cluster_id`, and a node that belongs to another cluster refuses it. Discovery still sends none.

**Cost.** None. The field existed, and a node of 0.3.0 ignores it in a call, so it still answers.

**Test.** `TestNodeOfAnotherClusterAnswersNoProbeForAMember` in `internal/node`.
