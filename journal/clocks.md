# Reads without a trusted clock

**Problem.** A hypervisor's pause can stop every clock of a guest. In a model-written check of 0.1.0, a leader whose clocks stopped for
1.5 s answered `GET` with an overwritten value in 3 of 8 trials, and in 8 of 8 when it was also partitioned. The simulator only let rates
drift, and the documentation assumed the rest away. Expiry has [its own entry](cluster-time.md).

`trust_clocks` meant the lease alone when this was written. It now has [a lease by two clocks](two-clock-lease.md).

## Default reads

A reply that the leader derives from its state now waits until a majority has answered a query sent after the request arrived.

| Option | Why not |
|---|---|
| The confirmations of the next frame | They wait for an fsync, and the witness sends none |
| The next heartbeat | Up to 50 ms. It remains as the retransmission |
| An extra heartbeat | Each one renews the promises, so reads would delay a failover by up to 50 ms |
| Each gateway asks the members | Nine times the messages |
| Hold the batch before sequencing | Later writes would wait for the round. Only responses wait now |
| Ask only the fastest majority and one spare | Saves a third of the messages with ten members, and waits for a retry whenever two stall. Not built |
| **A query on the control connections** | Chosen. They carry no frames, and the control loop never waits for a disk |

The first design numbered the rounds. The leader's clock turned out to be a sufficient counter: a strictly lower reading is an earlier event
even if the clock stops, so heartbeats count as rounds without further state. With a clock that stands still, nothing is confirmed.

A round starts at once unless one is unanswered (then after 1 ms) or eight writes are waiting (2 ms).

Rough timings in ms (p50 / p99 of 1,000 sequential commands through a replica; nine nodes and a witness on one machine that other work
kept at a load of 60 to 90 on 32 cores; three alternating runs):

| | Default | `trust_clocks` |
|---|---|---|
| `GET` | 1.01 / 6.2; 0.84 / 2.0; 1.00 / 5.5 | 0.35 / 3.1; 0.19 / 2.2; 0.26 / 2.5 |
| `GET STALE 1000` | 0.30 / 3.1; 0.40 / 2.9; 0.36 / 2.7 | 0.11 / 0.5; 0.14 / 0.8; 0.13 / 1.5 |
| Booking workload at 5,000 writes/s: reads | 2.8 / 16; 1.9 / 12; 18.7 / 147 | 2.5 / 18; 1.8 / 18; 5.1 / 24 |
| The same: writes | 6.6 / 26; 4.4 / 18; 29 / 195 | 8.3 / 27; 6.0 / 27; 13 / 39 |
| The same: the leader's cores | 1.85; 2.41; 0.99 | 1.61; 1.83; 1.18 |

The third pair was starved of CPU. These runs had 1 ms between a busy leader's rounds; the leader's CPU was the reason for 2 ms, which
was not measured separately. Nothing was measured at 90,000 writes/s.

## STALE reads

**No read that uses only its own node can keep the bound.** Take a run in which a replica serves a `STALE` read from its state. In a second
run, pause it and its clocks just before the read arrives, overwrite the key, wait for longer than the bound, and delay every message to it.
The replica has the same inputs in both runs, so it gives the same answer.

So a `STALE` read needs one message after its arrival, and one other clock is enough. The replica asks one data node how old its applied
index is by that node's clock. Asking the leader for an index would have been simpler, but would make these reads depend on a leader and on
the distance to it. Comparing wall clocks would add their skew to the bound. The price: a node that reaches no other data node serves no
`STALE` read. A freshness mark also counts only once a majority has answered a later heartbeat, or a deposed leader would keep refreshing
the replicas on its side.

## What a deposed leader can still acknowledge

This section describes release 0.3.0. [F19](bugs/f19-deposed-leader.md) removed its third and last rows.

| Write | Outcome |
|---|---|
| Inherited from an earlier epoch | Only after a round. The fault suite saw such a receipt name a deposed node as the leader |
| At or below the safe index | Every successor has it, and ordered it first. No clock is involved |
| Under a table grant, with a replica in the receipt | Acknowledged only if a replica stored it within the lease by its own clock, or after a round |
| Any write that checks a table that it does not write | Gets no table grant, so it commits at the safe index and is never merged |
| Under a rule that the leader meets alone, such as `ASYNC` | Acknowledged until the stopped clock has run through the rest of the lease |

The first attempt at the third row held only the reply. The write was still logged, and a merge would have applied it on the outdated check.

The last row cannot be removed. Such a rule promises a receipt without any message, and the argument for `STALE` reads applies unchanged. The
write is not lost: its grant is uncovered, so the successor fences the table and merges it. It has read only fenced tables, which no
transaction reads meanwhile, so it commutes with the successor's work, with one exception: an unconditional write that the fenced table
accepted wins over it, even if that write was acknowledged first. Neither node can know which one came first.

The second row tolerates a stopped or slow clock. If instead one member's monotonic clock jumps ahead, its promise ends early. With a bare
majority on each side, that member can be the only one in both, and the leader's side sees nothing wrong. Only a wait for a majority could
tell, which is what these rules exist to avoid. Such a write is merged too, and its table is closed until then, so the history is still
strictly serializable.

## Other uses of a clock

| Use | With a wrong clock |
|---|---|
| A starting member waits out a promise that it may have made | A stop lengthens the wait. A jump is the case above |
| Run numbers | The disk stamp orders them. The wall clock only separates processes that have not announced themselves |
| Checkpoint session IDs | They only need to differ from the last process's, in nanoseconds |
| The retention of request IDs | It follows the frames' times, which are now a lower bound of the cluster time |
| The sweep of the expiry index | It deletes only index keys that match no row, so any time is safe |
| Timeouts, the monitor, suspicion | They cost time or a failover, and the receipt states the rule that was met |

## Evidence

The simulator hides pauses from a node's clocks, stops them while it runs, steps its wall clock by up to a year, and moves both clocks ahead
by up to an hour. Each row restores one piece of 0.1.0's logic, or removes a new safeguard:

| Change | First failing seed of 500 | A directed test fails |
|---|---|---|
| Reads on the lease alone | 60 | yes |
| `STALE` reads by the node's own clock | 38 | yes |
| Deleting by the leader's wall clock | 20 | yes |
| Starting a TTL by the leader's wall clock | 85 | yes |
| Frames with the leader's wall clock | 5 | yes |
| Deleting only the scanned version | none | yes |
| Receipts under a table grant on the lease alone | none | yes |
| A table grant for a check of another table | none | yes |
| A TTL without a second clock's reading | none | yes |

Nothing detected two further changes at first: members that answer after their seal, and freshness marks without a majority. Each now has
a directed test. On real processes, the tests of a frozen leader and a frozen replica return outdated rows with the earlier logic,
its leader an hour ahead deletes the row, and its busy counter outlasts 30 s.

Of 12,000 seeds at 74aaa63, 7 failed. Six had no clock fault, and the seventh concerned a dropped table in a cluster without a leader.
A 50 s run of the fault suite's `freeze-leader`, `freeze-node` and `clock-offset` at 1,000 writes/s had no violation.
