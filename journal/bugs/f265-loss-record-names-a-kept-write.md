# F265: a possible loss named writes that had been kept

**Found by** the simulator, in seed 86038813, the only failure of 100,000 at d21fadbf. It is a regression of [F227](f227-dropped-write-below-the-fork.md).

**Cause.** A new leader proposed two inherited writes as dropped. Before it saw that commit, restarted nodes caught up and proved both. It then had nothing to drop, which agreed with its control state, and began its epoch. The proposal committed afterwards.

**Fix.** Once it has proposed them, the leader drops those writes, as it would have done at that moment without a pending loss.
Proposing the empty set instead was rejected: a repeated first proposal could commit after it.

**Cost.** A write that would have been proven within that round trip is dropped, and named.

**Tests.** `TestWriteThatIsProvenAfterItsProposalAsDroppedIsDropped` scripts the case in the simulator.
`TestSeedInWhichAProposalOfDroppedWritesIsOvertaken` runs the seed, which a change of the protocol can make miss it.
