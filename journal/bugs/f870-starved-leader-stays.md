# F870: a leader that is short of CPU refuses writes for a minute before it hands over

**Open.** It causes refusals, and no loss or wrong answer.

**Found by** [a run of 30 minutes on separate machines](../thirty-minutes.md#on-the-releases-code). For 51 s the leader refused about a third of 90,000 writes/s. Its machine lost 0.7 to 2.5 of its 8 cores to steal, and the two others of its group almost none. Its successor served the whole load.

**Cause, from its log and the code.** No rule of [the placement](../leader-placement.md) looks at refusals. At the handover its threads waited for a CPU 1.92 times as long as they ran, and the limit is 2. Steal counts only after 90 s.
It finally handed over because its heartbeats had become slow, at 42 ms against 3.5.

**Why it is not fixed.** Lower limits have caused needless handovers on noisy machines, each with refusals of its own, and one run does not justify another value. A better signal would be the leader's own lasting pressure, beside a candidate with much less steal.
A plain overload must not count, because a successor would fare no better. That needs runs on separate machines.

**Test.** `TestKnownBugF870StarvedLeaderStaysWhileItsWritesAreRefused` in the simulator. Handlers take no time there, so the test pauses the leader's engine and supplies its CPU times.
With a wait of 192%, it still leads and refuses writes after 12 s. With 210% and the same pauses it hands over, and its successor refuses none.
