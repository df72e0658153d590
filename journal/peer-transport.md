# Peer transport

## Recovering from a silent partition

TCP doubles its retransmission timeout, so after a 10 s partition a connection can stay silent for many more seconds, and a
pending connect retries only after 1, 3 and 7 s. The lease is 350 ms.

| Option | Verdict |
|---|---|
| `TCP_USER_TIMEOUT` | Linux only; blind behind a proxy; also kills the connection to a peer that is merely paused |
| Ping and pong | A ping waits behind megabytes of log on a slow link, which then looks dead |
| **The receiver acknowledges a byte count, and the sender replaces a stalled connection only once a new handshake succeeds** | Chosen |

A false suspicion costs a dial and no message. Attempts start every 150 ms and overlap, so a long round trip still connects.
Through a proxy that silences connections for good, traffic resumed 209, 66 and 64 ms after partitions of 0.1, 1 and 4 s
(`TestSilentConnectionIsReplaced`, one run). Connections are one-directional, so two nodes that dial each other need no tie-break.

## Who writes

Each link has a writer goroutine that sends all queued messages with one `writev`. Writing from the state machine would save a
wakeup, but at 40,000 writes a second the leader spent 0.6 cores in `writev` while its engine loop was already 57% busy.
A loopback round trip takes 68 µs with 32 bytes and 162 µs with 32 KiB; with TLS, 78 and 383 µs (`BenchmarkRoundTrip`, one run).
All figures here are from a shared 32-core VM.

## Raw system calls: tried and removed

On an idle node, 31% of the CPU time was the Go runtime's monitor thread, which each system call wakes. Commit 67d3d92 read and
wrote the sockets with `RawSyscall`. Ten processes, two alternating runs, in percent of a core:

| | Idle, whole cluster | 40,000 puts/s, whole cluster | p99 ms |
|---|---|---|---|
| `net.Conn` | 92, 97 | 1428, 1379 | 26, 32 |
| Raw | 80, 84 | 1440, 1404 | 31, 27 |

It saved 13% when idle and nothing under load, for a hundred lines with `unsafe`, so it was removed. Idle cost (8% of a core
per replica and 19% on the leader, against a target of 5%) is mostly thread wakeups, which are expensive on this VM. Fewer
heartbeats and probes would lower it; cheaper ones hardly do.
