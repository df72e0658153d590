# Recovery after an outage

## Problem

After all members had been down for 15 s at 90,000 writes/s, requests failed for 17 s more ([F961](bugs/f961-slow-recovery-after-a-full-outage.md)). The target is 95% successes within 5 s of the leader's return.
The suspects were abandoned requests, resends, reconnections and a cold leader.

## Diagnosis

Nine nodes, six routers and the generators on 22 cores, with the data on tmpfs. The 60,000 clients resend on a new connection after 2.5 s without a reply. These are the metrics of each second, from one run of 0fe30ba6:

| Period | Routers, cores | Leader, cores | Idle cores | Commits a second |
|---|---|---|---|---|
| Healthy | 5.4 | 3.1 to 4.4 | 3 to 5 | 90,000 |
| The outage's first 2 s | 2.5 to 2.9 | | 11 to 17 | |
| Its remaining 13 s | Typically 15 to 17 | | About 0.4 | |
| The 15 s after the leader's return | Typically 10 to 13 | 1.0 to 1.9 | At most 0.2 | 19,000 to 64,000 |

**So the overload began long before the leader returned, and the cold leader was a wrong guess.** The run had 192,000 reconnections and 3.7 million resends. A router's profile and goroutines during the outage showed the rest:

- A request waited 4.5 s for a leader, and [sometimes 9](bugs/f1250-wait-for-a-leader-starts-twice.md). Replies leave in order, so a refusal waited behind it. No client got a reply within its timeout, and each resent a longer backlog.
- The age limit for clients that time out applied only at a request's turn, and no turn comes without a leader.
- 4,400 readers were paused as closed loops after the first request of a resent backlog, before the second could show an open loop. They did not report their clients' closes, and later ran those requests as new ones.
- 1,900 closed connections waited for requests that nobody would read, and counted toward the limit on connections.
- Half of the samples were garbage collection. The heap limit was 50 MiB above the live heap, but Go counts the stacks toward it too.

## Options

| Option | Verdict |
|---|---|
| Refuse everything at once in an outage | Not built. Closed loops would spin, and a lone client would lose the wait that hides a restart from it |
| Apply the age limit that the clients' timeouts give, without a turn | Kept, but not enough. With the next two rows, over 5% failed for about 3 s after the return, but the outage still had 202,000 reconnections. Readers now waited for the budget of blocked replies, and the backlog stayed at its limit |
| Pause no connection before a request that may show an open loop | Kept |
| Drop abandoned calls from the gateway's queue without a leader | Kept |
| **Once no leader has replied for 4.5 s, refuse a request after 1 s if its user's backlog exceeds a second of work** | Chosen. It needs no estimate, and no new constant. A closed loop's backlog is seldom that long. The window then has only its spare part, since each request in it delays a connection for 4.5 s |
| Waiting readers report a close; the heap limit counts stacks | Kept. They were added with the previous row, and not measured apart |

## Results

Each row is one run on those 22 cores. Recovery is the time from the first receipt to the end of the last second with over 5% failures.

| Build | Fault of all members | Recovery, s | Reconnections |
|---|---|---|---|
| 0fe30ba6 | Killed for 15 s | 16.7 | 192,000 |
| Now | Killed for 15 s, three runs | 0.5, 1.1, 1.8 | 69,000; not recorded; 77,000 |
| | Killed for 2.5 s, so the leader returns while all clients resend | 1.7 | 65,000 |
| | Paused for 12 s, so no connection is reset | 0 | 66,000 |

Every client still times out once, between 2.5 and 4.5 s, and the routers use all free cores for about 4 s. Refusing sooner would fail the requests of a slow failover.
A leader that answers probes ends the outage even if it does not serve yet. The clients may then time out again, which is the case of the third row.

## In the simulator

Its admission now classifies connections, measures their wait to be read, and observes their closes, for the clients of `cases_client_timeout_test.go`. The random workload does not use those: it has too few requests for a mass abandonment.
Their first run found [F1251](bugs/f1251-window-grows-behind-a-slow-link.md). Handlers still take no time, so a limited link stands for the capacity.

## On separate machines

At 1c204a64, all ten members lost power for 18 s at 90,000 writes/s, with 300,000 rows and `memory=1500MiB`. The leader accepted writes 0.7 s after the nodes' start.
No write that was due from 0.7 s before that on failed, and the median was back to 11 ms within 1.3 s. That is one run, with less data than the one that had shown 39 s of failures.
