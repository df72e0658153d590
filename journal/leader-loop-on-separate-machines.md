# The leader's loop on separate machines

**Problem.** On separate machines, 0.5.0 gave only 55% strict receipts at 90,000 writes/s without a fault, where a model without a database gave 99%. Its loop took 9.5 µs a write there, and 2.5 at the ceiling on one machine.

**Question for separate machines.** What makes up those 9.5 µs, and which of the leader's queues use up the scope's 20 ms? One machine has faster processors, no tunnel and no sync, so it cannot say which of those matters.
The smallest set that runs the main job has nine data machines, a witness and ten machines for the clients.

**Second question.** Which shape of the loop keeps receipts strict when the leader is short of capacity? The first set had only fast processors, so the leader gets three cores, or twice the load.

**Third question.** Two runs of one build differed by 40% in the sequencer's time, so separate runs cannot rank the shapes. Which wins when they alternate every second within one run? And are the lags of 200 ms under direct fan-out BBR's probes?

**Fourth question.** How do the result and 0.5.0 compare with the model on one set, in health, under both faults, with documents and with 200 routers?

**Fifth question.** Do a slow disk, a capped link and a starved CPU replace the leader within 3 s there, and do writes return within 5 s after a power loss of all members?

## The machines

Four sets were borrowed, each with nine data machines of 8 vCPUs. All had the same AMD EPYC of family 26, at most 0.1 cores of steal, and round trips of 2 ms or more. **None had the slow processor of the 55%,** and 0.5.0 itself gave 93 to 99.9% on them.
A leader on three cores, or 200,000 writes/s, gave the same symptoms: 86 and 71% strict receipts. On one machine, nine nodes with `fan_out=stripe` and six routers on 22 cores took 8.4 µs a write in the loop, and so reproduce its cost.

## Where the time goes

One run each. Times are p50; p99 in ms. The counted limit is four hops of 1 ms and a sync of 0.5: 4.5 ms.

| | Before (0fe30ba6) | After (8645d8f7), on another set |
|---|---|---|
| A write; the model's median | 11.0; 26.9, against 10.5 | 9.1; 25.9 with both faults, against 9.6 |
| Mean in the generator and the sockets; between router and leader | 3.1; 2.4 | 2.9; 2.1 |
| Mean in the leader until the frame; until a majority; until the rule | 1.2; 4.3; 1.1 | 0.7; 3.6; 0.8 |
| From the cut until it is on disk: the leader itself | 1.1; 6.0 | 0.7; 2.3 |
| Half of the nodes; 90%; the last | 3.8; 8.5. 4.3; 9.3. 4.7; 11.4 | 3.5; 6.1. 4.0; 6.9. 4.4; 8.3 |
| The leader's cores: Quorate; the tunnel and the kernel; disk; idle | 33%; 21%; 4%; 37% | 27%; 20%; 3%; 45% |
| A replica's: Quorate; idle | 7 to 12%; 71 to 83% | 6 to 14%; 67 to 83% |
| The loop was busy | 64% | 46% |

No node stood out as the last: the most frequent one was last for a third of the writes. The slowest 1% of the second run are the failover. The leader's queues take about 1.5 of the scope's 20 ms here: the wait for a frame, and the passes around its own sync.

## Why the loop costs more than at the ceiling

Timers around the stages of a pass, in µs a write, before the changes.

| Stage | 90,000 writes/s | 200,000 |
|---|---|---|
| Sequencing | 2.2 | 1.7 |
| Encoding frames; stripes and sends | 0.6; 0.9 | 0.1; 0.1 |
| Replies | 0.8 | 0.4 |
| The tracker and eviction | 0.4 | 0.3 |
| Each batch's and confirmation's arrival | 0.4 | 0.1 |
| The fixed work of 7,000 to 8,000 passes a second | 0.7 | 0.3 |
| All | 6.1 | 3.1 |

- **The passes are small.** One has 12 writes, so its fixed work, wakeups and system calls count for each of them. The busy share therefore overstates the load: twice the writes took 65% of the loop, against 55%.
- **Frames above 96 KiB go to a worker,** which only the higher rate reaches.
- **Its caches are cold.** Passes run on whichever core brings an event, and requests come from other cores. The same build took 5.1 µs on eight cores and 3.7 on three, and its sequencing varied from 1.6 to 2.3 µs between runs.
- **A wakeup is slow.** In a trace of 1 s, a goroutine was runnable and not running for 71% of the time, while 3.6 of 8 processors ran. One wait in ten exceeded 0.13 ms. So each further stage costs latency.

**Roofline.** The loop touches about 50 cache lines of other cores for a write, at 16 to 22 ns each when they overlap: about 1 µs. With the fixed work of its passes, that is about 2 µs at 90,000 writes/s.

## What was built

[The output stage](output-stage.md) and its losing variants, [cheaper reads](leader-reads.md), [the order of a backlog](failover-backlog.md), and [a fix of the fan-out](bugs/f1290-direct-fan-out-loses-strict-receipts.md). [Results](../docs/results.md#separate-machines) has the figures.

## What stands in the way

- **3 µs is missed, at 5.1 to 6.7.** Polling with spaced passes reached 2.9 to 3.8, and made the writes slower. What remains is spread over cache misses.
- **600,000 writes/s is missed, at 415,000 to 434,000.** The loop then takes 2.3 µs, of which 1.6 is sequencing. That load already fills 24.4 of the 32 cores, so 600,000 would need 34.
- **Evaluation on several cores was not built.** In the ceiling's profile, evaluation and the overlay are about a quarter of the loop, and commit tracking with its replies a sixth. By that calculation either split gains under 1.4 times, before its own transfers between cores.
- **The median is up to 1.29 times the model's.** It includes an amendment's read, which the model lacks: about 0.8 ms.
- **One run had 92.6% strict receipts.** All but a few of its degraded ones fell in its first 2 s, when one replica lagged by 120 ms under stripes and the monitor held it. That lag was not diagnosed.
- **The worst window at a failover is 1.4 to 1.6 times the gap of the whole cluster,** and 1.1 times the longest gap of a single generator. So the slowest router's own gap sets it, and no backlog. Why the routers differ by 60 ms was not measured.
- **200 routers refuse nothing, but their median is 34 ms.** `network` and `majority` have 14 and 16 ms of it, probably from the packets of 20,000 batches a second in the tunnel.
