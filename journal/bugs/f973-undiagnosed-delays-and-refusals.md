# F973: three kinds of delay or failure without a known cause

**Open, and not diagnosed.** No loss or wrong answer was seen with any of them. They need not share a cause.

**Found by** model-written tests of 0.5.0.

| How it showed | What is known |
|---|---|
| Under overlapping faults, no reply for 10 s: to 8 commands in [two runs](../checks-0.5.0-histories.md), and to 3 in [another check](../checks-0.5.0-promises.md). In a third check, 31 replies took over 7.5 s | In the first, no leader was silent for 4.5 s. The 3 used keys of a scope that waits 6 s, across a failover on saturated cores. What each waited for was not traced |
| 33,000 refusals in 3 s at 90,000 writes/s, 80 s after a wiped node had installed its copy, in [one run](../thirty-minutes.md#on-the-releases-code) | The leader had no steal then |
| 1.1 million failed writes at 60,000 writes/s, while a store of about 50 GB loaded its indexes for 92 s after `kill -9`, in [one run](../large-maintenance.md#the-largest-runs) | The machine had 22% steal. A row without a slot in the index costs several times as much to read; that this was the cause is a guess |

**Tried.** No fix. One run tried to repeat the second on tmpfs: nine nodes of 900 MiB at 90,000 writes/s, with a wiped replica whose copy took 27 s and whose catch-up took 12 s. Nothing was refused, also in the 20 s that followed.
In the first run, 80 s after the install may have been the end of the catch-up, when two replicas delete the pinned log at once. Such a deletion is [now paced](../log-for-absent-members.md#how-much), but nothing shows that it was the cause.

**No test.** None has a known trigger or mechanism to assert. The last two also need separate machines or a store of 50 GB.
