# F69: an overload can sustain itself

**Open.** Found by the project's model-written benchmark, `tests/stockclients/overload`.

**How it shows.** Clients that time out, redial and resend keep goodput low after a stall, although the offered load is 70% of the capacity.

| Shape | Cause |
|---|---|
| 6,000 TLS connections on one router core | Handshakes and failed dials take what the load leaves of the core |
| Large transactions sent directly to a node | A transaction is parsed before it is refused |

**What was tried.** [The entry on overload](overload.md) has the handshake policies, a short listen backlog and the age limits, none of which met the target.
Not built: a socket filter that drops the SYNs of addresses with a long queue, and refusing a large `TXN` before parsing it.

**Test.** The expected failures are the `F69` cases of `tests/knownbugs/run`. In one run each, at a load average of about 100 on 32 cores, neither shape recovered within 10 s of a stall of 1 s, with 5,350 and 1,225 errors.
Without the stall, the first had no error. The second collapsed then too, so on a busy machine that case does not isolate its trigger.
