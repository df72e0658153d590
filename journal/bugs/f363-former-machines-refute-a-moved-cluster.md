# F363: the former machines of moved nodes refuted the live disks

**Found by** a model-written check of the fix for [F298](f298-copy-dials-the-original.md), on real processes.

**How it showed.** Three data nodes moved to other addresses with copies of their directories, and the witness kept its address. Then the former machines started again, as after a reboot.
Within about a second the live data nodes had set their files aside, and the cluster refused every request until the run ended.

**Cause.** An acceptor admitted a member at its configured address and also at its replicated one, because a node of 0.4.0 states the latter wherever it runs. A former machine is at the replicated address.
The witness therefore stored the former machines' stamps, and passed them on to the live nodes. The tests of F298 covered only a copy at new addresses beside an original at the replicated ones.

Calls had no check of the address at all. With a data node that stayed, the former machines' starts and stops appeared among the live cluster's events.

**Fix.** The replicated address of a relocated member is accepted only from release 0.4.0, and only before `upgrade finalize`. A call between members states the caller's address, and gets the same check.

| Rejected option | Against |
|---|---|
| Never accept the replicated address | A cluster that has moved under 0.4.0 could have no rolling upgrade |
| Decide by the sender's release alone | Former machines are not upgraded, so they would stay dangerous for good |
| Require that all nodes move | A witness in a third site has no reason to |

**What remains.** Before `upgrade finalize`, a former machine that runs 0.4.0 has the same handshake as the live member. The probe by which an empty node finds its cluster states no address, and changes nothing on the node that answers.

**Tests.** `TestMemberThatStayedRefusesTheFormerMachinesOfMovedMembers` and `TestOnlyAMemberOfThePreviousReleaseMayStateItsFormerAddress` in `internal/node`, and `admission_test.go` in `internal/transport`.
On real processes, a cluster that had moved under 0.4.0 was upgraded, returned, upgraded and finalized. Six starts of its former machines with 0.4.0 then had no effect.
