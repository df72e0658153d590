# Pacing catch-up

A replica that returns after 60 s must catch up within 30 s, and raise the clients' p99 by at most 20%. Unpaced, it doubled the
p99 (75305e9); the other figures of that run were not kept.

The source now sends log files at 24 MiB/s plus three times the live rate. The replica gains at least twice the live rate, so it
needs at most half of its absence, whatever the load. Below 1 MiB/s of live writes there is no limit.

Ten processes on one 32-core VM at 40,000 `booking` writes/s, a stream of 14.5 MB/s, one run:

| Phase | Length | p50 (ms) | p99 (ms) |
|---|---|---|---|
| All nodes up, strict | 10 s | 10.1 | 24.1 |
| One replica killed, degraded | 60 s | 6.6 | 18.4 |
| From its restart until its durable lag is under 20 ms | 15.6 s | 7.7 | 20.0 |

The formula predicts 16 s. Other rates were not measured.
