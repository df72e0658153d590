# F870: a leader that is short of CPU refuses writes for a minute before it hands over

It caused refusals, and no loss or wrong answer.

**Found by** [a run of 30 minutes on separate machines](../thirty-minutes.md#on-the-releases-code). For 51 s the leader refused about a third of 90,000 writes/s. Its machine lost 0.7 to 2.5 of its 8 cores to steal, and the two others of its group almost none. Its successor served the whole load.

**Cause, from its log and the code.** No rule of [the placement](../leader-placement.md) looked at refusals. At the handover its threads waited for a CPU 1.92 times as long as they ran, and the limit was 2. Steal counted only after 90 s.
It finally handed over because its heartbeats had become slow, at 42 ms against 3.5.

**Fix.** Lower limits had caused needless handovers on noisy machines, because a wait comes with the load. Now [the writes must fail or be late](../failing-leader.md), the gateways' refusals included, and the candidate must have 1.5 times as many cores available.
With that evidence, a wait of 100% is enough. A plain overload leaves equal nodes with equal sums, so it causes no handover.

On four cores with twelve busy loops, at 90,000 writes/s, the successor serves after 1.7 s instead of 2.8. Steal cannot be injected on one machine, so the original case ran only in the simulator.

**Cost.** A starved leader whose writes are all in time no longer hands over for its wait.

**Tests.** `TestLeaderThatLacksCPUTimeIsReplacedOnlyByANodeWithMore` in the simulator has the wait of 192%. Handlers take no time there, so it pauses the leader's engine and supplies its CPU times.
`TestOnlyAStarvedLeaderHandsOverForCPU` and `TestEqualNodesDoNotTakeTurnsUnderOverload` in `control`.
