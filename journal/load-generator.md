# The load generator

## Problem

The generator must hold 60,000 to 120,000 sockets under a limit of 20,000 files per process, share a machine with ten nodes, and
keep sending on schedule while the cluster or one gateway stalls. Its worst-window percentile must be exact across processes and
machines.

## Decisions

These follow from reasoning; the alternatives were not built.

- **A request is a seed, not bytes.** A small struct without pointers regenerates the same command for a resend and the same
  value for the read-back check. A stall therefore queues no payloads. Drawing and encoding one takes 1.8 µs and no allocation.
  The values compress 2.6 times with s2 in batches of 16.
- **No write blocks.** A blocking write to a paused gateway would delay every other client, so the remainder waits in a backlog.
- **Sparse histograms per 100 ms.** Percentiles cannot be merged, so result files carry histograms. A dense HDR histogram for
  each interval would take hundreds of megabytes per process in a 30-minute run.
- **The write gap comes from a bitmask** with one bit per millisecond, because per-process gaps cannot be merged either.
- **Capacity conservation scans the tables.** It needs no record of what was sent, so it holds across shards, repeated runs and
  unknown outcomes.
- **Each connection detects a silent gateway by itself,** as independent clients would, after 2.5 s: just above the default abort
  timeout. A paused replica thus held a ninth of the clients for that long, which dominated the overall p99. The result reports
  those clients separately, and [probes](gateway-probes.md) now move them sooner.

## Measurements

All come from a shared 32-core machine that other work kept at about 40 to 66% CPU pressure.

| Load | Generator CPU | Per request |
|---|---|---|
| `booking`, 30,000 writes/s (39,000 requests/s), 60,000 connections, profiler on | 1.91 cores | 49 µs |
| `put`, closed loop, 36 connections of depth 64, 81,000 writes/s | 0.42 cores | 5 µs |

In the first run, the write call was 41% of the CPU time, about 18 µs each, because loopback also runs the receiver's TCP path
in it. Generating JSON was 2%. The first guess of 25,000 writes/s per process would have used two thirds of a core for one
dispatcher, so the default is 12,000.

The scheduling delay had a p99 of 9 to 400 ms in these runs. The suspicion was that two threads per generator let the readers
starve the dispatcher. Three alternating runs at 10,000 writes/s did not support it: p99 was 30, 135 and 24 ms with two threads,
and 53, 21 and 33 ms with four. A separate process that only slept and computed for 0.3 ms of each millisecond was later still
(104, 157 and 62 ms, against the generator's 31, 21 and 40 ms at the same time). The result now reports CPU pressure beside steal,
which stayed under 1% and hid the contention.

## One loop instead of a goroutine per connection

The first design gave each connection a reader goroutine, guessing that an event loop would save only part of the read calls (11% of the
profile) and rule out the standard TLS library. Both guesses were wrong. The cost was in wakeups: of a thread for each reply, and of the
scheduler around each short sleep. And `crypto/tls` accepts `EAGAIN` from its connection.

Now one goroutine polls, sends and reads in rounds of at least 200 µs. Between them it sleeps on a timer, not on the sockets, so a
node's reply wakes no thread. A closed loop does not sleep. One run each, on a 32-core VM that other work kept busy:

| `booking`, 90,000 writes/s, 60,000 connections | Generator cores | Scheduling delay, p99 |
|---|---|---|
| A goroutine per connection | 6.0 | Up to 10 ms on a quiet machine; 31 ms in this run, with 10% steal |
| One loop | 3.1 | 2.9 ms |

That is 26 µs per request, of which system calls are 65%: the write 38% (loopback runs the receiver's TCP path in it), the sleep 10%,
the read 6% and the poll 5%. Values are 5% and reply parsing 4%.

Connections also shared the time of each gateway's last failed dial. Independent clients cannot, so each now backs off by itself.

## Pooled clients

Pipelined connections send regardless of replies, so a server sees an open loop. A go-redis pool keeps one request on each connection, and looks like
closed loops although its demand is open. That is why `bench` recovered from stalls that left real pools at zero goodput. `--pool-size` imitates such a pool.

My first test blocked the mock gateway and counted resends at the mock leader. The block also stops the gateway's loop, so no resend could have arrived,
and the count would have asserted nothing. The limits are tested on the pool itself instead. The published recovery figures come from real go-redis
([overload](overload.md)); `--pool-size` has run only against mock gateways.

## One generator

Two more programs had their own connections, percentiles, cluster setup and readers of `/proc`: `tests/interfacebench` (1,647 lines) and the go-redis
overload driver (615). Both are at bbe9588a.

| Former mode | Now |
|---|---|
| `interfacebench timings` | `bench interfaces` |
| `interfacebench floods` and `inputs` | `bench interference`. A flood is an input like any other, so it has a control run, and the other user is the real workload instead of four probes |
| The overload driver | `bench run --pool-size`, with two new figures, `recovery` and the peak memory, and `--extra-puts` for large transactions |
| Its slow readers | They were inputs already |

Both new commands start their own cluster. The old `timings` dropped every named consumer of the cluster that it was given, which a shipped command must not do.

**What was lost.** The imitation of go-redis's pools collapses less than the library. One machine at a load average of 50 to 60, a stall of 1 s at 70% of the capacity:

| Shape | go-redis, one run | `bench`, two runs |
|---|---|---|
| 6,000 TLS connections on one router core | No recovery in 10 s | 8 s, 0 s |
| Transactions of 128 puts, sent to a replica | 6 s | 9 s, 4 s |

A likely cause is that `bench` backs off between failed dials, and keeps one dial per connection. I did not test that. So the expected failure of F69
now uses the targets, 3 s and 5 s with TLS, instead of "no recovery in 10 s". A fix of F69 should also be checked with the old driver.

The first TLS run failed in its setup: a busy router resets handshakes, and `bench` took that for a fatal error. It now dials again.
