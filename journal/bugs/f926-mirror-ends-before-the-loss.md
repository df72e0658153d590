# F926: the list of lost writes had gaps after a restart of the mirror, or the loss of the leader's group

**Found by** a model-written review, and shown by a model-written test on real processes.

**How it showed.** The mirror restarted cleanly 12 s before the leader was lost, and 20 of 149 lost writes were not listed. When the mirror failed together with the leader, as in the loss of their group, none was.

**Causes.** A gateway sent each write to [the mirror](f297-incomplete-list.md) once. And the leader chose the nearest node, which shares its group's fate.

## Mirroring again

| Option | Verdict |
|---|---|
| The gateway sends its retained writes again | Rejected: it needs a new signal in the replies, routers of 0.5.0 would ignore it, and the gateway may have ended |
| A mirror hands its writes over when it stops | Rejected: it does nothing for a crash |
| **The leader keeps a copy until the write is safe** | Chosen. The message is the existing one, with the zero stream, so a mirror of 0.5.0 takes it too |

The leader transfers the copies of a mirror that has a new process, or is silent for 1 s. Once the control state names the successor, it drops the old mirror, so the list is complete again.
It keeps a mirror that had unsafe receipts of its own clients, or writes beyond the 128 MiB of copies: the list then states that gap.

## The group

| Option | Verdict |
|---|---|
| Wait for a near mirror, and copy to another group in the background | Rejected: the loss of the group would still leave the last writes unnamed |
| Always another group | Built. With 30 ms between groups, `group_strict` with `trust_clocks` went from under 7.5 ms to 31.6 ms in the simulator, which defeats that option |
| **Another group, unless `trust_clocks` is set and the leader's own group is over twice as near** | Chosen |

When the mirror's whole group failed, the first version tried its three nodes in turn, and a receipt took 1.76 s in the simulator. After a late answer, the leader now prefers a node that it has heard since.

**Costs.** A receipt that precedes the majority's, for a client on the leader's machine, waits for a round trip between groups. With 30 ms between groups and a stalled majority, its median in the simulator is 61 ms, where the test had required under 45 ms.
Other clients, and receipts that a majority backs, pay nothing. The leader copies each mirrored record once more, and holds up to 128 MiB of them, or [less in a small budget](f1180-mirror-copies-outside-the-budget.md).
A gateway has one batch at the mirror at a time, so overlapping writes wait for up to two round trips to it.

**What remains.** With `trust_clocks` and distant groups, the loss of the leader's group still leaves a stated gap. So it does for the writes through that group's other nodes and routers.

**Tests.** `TestWritesOfAMirrorThatHasEndedAreMirroredAgain`, `TestListAwaitsAnEndedMirrorThatHadClientsOfItsOwn`, `TestListOutlastsTheLossOfTheLeadersGroup` and `TestMirrorIsInTheLeadersGroupOnlyIfTrustedClocksAvoidADistantOne`.
