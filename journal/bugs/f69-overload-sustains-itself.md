# F69: an overload can sustain itself

**Partly fixed** in 0.5.0; see the end. Found by the project's model-written benchmark with go-redis, which is `tests/stockclients/overload` at bbe9588a.

**How it shows.** Clients that time out, redial and resend keep goodput low after a stall, although the offered load is 70% of the capacity.

| Shape | Cause |
|---|---|
| 6,000 TLS connections on one router core | Handshakes and failed dials take what the load leaves of the core |
| Large transactions sent directly to a node | A transaction is parsed before it is refused |

**What was tried.** [The entry on overload](../overload.md) has the handshake policies, a short listen backlog and the age limits, none of which met the target.
Not built: a socket filter that drops the SYNs of addresses with a long queue, and refusing a large `TXN` before parsing it.

**On an otherwise idle machine it ends.** With the observation extended to 50 s, and the data in memory, the first shape reached 90% of its load in the eighth to tenth second of three runs, at capacities of 18,000 to 22,400 writes a second.
Seconds below 95% recurred until 43 to 46 s, and each run had 63,000 to 106,000 errors. Of four such runs on a machine with a load average above 100, one recovered, after 27 s.
The second shape recovered after 1 to 6 s in five runs on a core of its own. It collapsed on the core that also took the machine's disk interrupts, where the load no longer fitted; a profile there had 6% of the samples in parsing transactions, so refusing them earlier would gain little.

**What 0.5.0 changed.** A server now [finishes admitted work first, refuses late input cheaply, and paces new connections while it refuses](../input-overload.md). These runs have a stall of 1 s at 70% of the capacity.
Those marked * were on a machine with 50% steal, and before the pacing.

| Clients | 29a3bb64: recovery, s | Afterwards |
|---|---|---|
| `tests/knownbugs/check-overload tls 6000 1s 5000` | None*, 9* | 0*, 2*, 0*, 0, 3, 2, with 95 to 100% successes |
| go-redis, 6,000 TLS connections | None*, 7 | 6*, none*, 6, 9, none |
| `check-overload direct 2000 250ms 3000 --extra-puts 127` | None*, 5* | 1*, none*, 2*, 8, 6, 8, and 1 on a shared machine |
| go-redis, large transactions at a node | 1 | 9*, 1 |

**Still open.** With go-redis, 6,000 TLS connections recover no sooner than before, although at a load that is a fifth to two fifths higher, since the measured capacity rose. One core opens 1,200 connections a second, and the
load leaves it 30%, so they cannot all return within 5 s. Only answering before the first timeout would avoid the handshakes, and no protocol tells the server that timeout. The third row is open too, and [F464](f464-short-timeouts-at-a-node.md) has its measurements. [F791](f791-stalled-server-misses-timeouts.md) has since halved its failures, and 6 of 8 runs at a fixed load recovered within 3 s.

**The fix of [F961](f961-slow-recovery-after-a-full-outage.md) does not change the third row,** whose stall is too short for an outage. Four runs of each build, four at a time on quiet cores, recovered after 1, 4, 1 and 4 s before it,
and after 1, 1, 1 and 7 s with it. The simulator now has clients that time out and resend (`TestLoadRecoversFromAStallOfItsGateway`), but a connection costs no time there.

**Test.** The third row is the expected failure of `tests/knownbugs/run`. The first no longer shows the bug, and depends on the machine's speed, so it is a benchmark now. The regression tests are those of [F310](f310-overload-stops-all-writes.md).

**The 6.1 s of pools after a burst are the client's own queue.** In [the burst at five times the capacity](../input-overload.md), a pool keeps each operation for up to 3.5 s and serves them in order. So the burst's last operation waits 3.5 s.
The load is then half the capacity, so an operation that is due x seconds later waits 3.5 − x/2. That falls below the measure's 0.5 s at x = 6.
The server sees one request on each connection throughout. Only refusing those would drain the queue sooner, and it cannot tell them from a closed loop. A shorter pool timeout in the client shortens it in proportion.
