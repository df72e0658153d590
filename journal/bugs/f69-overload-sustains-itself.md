# F69: an overload can sustain itself

**Open.** Found by the project's model-written benchmark with go-redis, which is `tests/stockclients/overload` at bbe9588a.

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

**Test.** The expected failures are the `F69` cases of `tests/knownbugs/run`. They now use [the one load generator](../load-generator.md#one-generator). With go-redis, in one run each, at a load average of about 100 on 32 cores, neither shape recovered within 10 s of a stall of 1 s, with 5,350 and 1,225 errors.
Without the stall, the first had no error. The second collapsed then too, so on a busy machine that case does not isolate its trigger.
