# F1290: direct fan-out stayed, although each link in turn lost its rate

It cost strict receipts, and caused no loss or wrong answer.

**Found by** a model's runs of the main job on separate machines.

**How it shows.** At 90,000 writes/s without a fault, two runs that had returned to direct fan-out gave 85 and 96% strict receipts. Those with stripes gave 98 to 99.9%.
In the leader's trace, one replica at a time fell 130 to 170 ms behind for 0.2 to 0.5 s, four times in 10 s. With `fan_out=direct`, the monitor held one replica after another, and 13% were strict.

**Cause.** Each connection lost most of its rate for about 200 ms now and then. The signature is that of BBR's probe of the round trip, which these machines use; that is an inference.
Direct fan-out needs 36 MB/s from every connection at every moment. The policy left it only when two links had a queue in the same 50 ms.

| Option | Result |
|---|---|
| Reno on the members' sockets | Three such episodes in 22 s instead of six, and none of all links at once; 92% strict. The tunnel beneath has its own connections. Not kept |
| Any single link's queue ends direct fan-out | Not built. Stripes send a replica with a slow link half as much again |
| Two links' queues within 10 s | Six replicas on links of 1.5 times the rate never caught up in the simulator: their catch-ups counted, and relaying took their spare rate |
| **That, only while every replica is live and settled** | Chosen |

**Fix.** Such a pair limits direct fan-out to half of the present rate, like an overload. A retest is too short to meet an episode, so the first follows after 150 s instead of 10.
Stripes need a fifth of the rate from each connection, and their parity hides one of them.

**Cost.** The first two episodes still show, and two more after each retest. Stripes add a hop, which did not show in the median here: 11.0 ms against 11.1.

The fix is shown in the simulator. No run on separate machines is known to have triggered it.

**Tests.** `TestIntermittentLinkQueuesEndDirectFanOut` and `TestQueuesOfOneLinkKeepDirectFanOut`.
