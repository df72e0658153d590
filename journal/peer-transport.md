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

## Resuming a replaced connection

"A false suspicion costs a dial and no message" was wrong: the bytes in the old socket were lost. Three patches then made suspicion
rarer: faster acknowledgements, repeats while the receiver was busy, and a further second for a connection whose path worked. The last
raised the recovery from a 100 ms partition from 205 to 1,207 ms, unnoticed because the test only logged its time.

| Option | Verdict |
|---|---|
| Resend whole unacknowledged messages, and skip duplicates by number | Not built. A 16 MiB message on a link that stalls more often than it takes to cross would never arrive |
| The dialer names the stream | Not built. It completes several handshakes at once, so it cannot tell a stream that its own other attempt has just created from one that survived, and could deliver a message to two runs of the peer |
| **The acceptor names the stream, and one goroutine reads it across connections, from any byte** | Chosen |

The sender keeps references to unacknowledged bytes, not copies. The repeats and the further second are deleted. The acknowledgement
interval stays at 100 ms, since it now also bounds that memory. A receiver that blocks costs one dial each 300 ms, so
`TestBlockedReceiverLosesNoMessage` no longer asserts a single connection; it asserts that no message is repeated instead.

The stall timeout now starts when bytes begin to wait. It used to be sampled, and took 300 to 600 ms: one run of three resumed after 505 ms.
`TestSilentConnectionIsReplaced` now requires the very message that was sent during the partition. Traffic resumed 204, 58 and 59 ms after
partitions of 0.1, 1 and 4 s.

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
