# The memory of evaluation

## Problem

F940 to F943 and F946 each let one client, or mere expiry, kill a leader and then its successors. The limit of 64 MiB on a transaction's *work* was taken for a limit on its memory, eight jobs ran at any `memory`, and nothing counted what a prefetch had read.

`TestMostExpensiveWritesStayWithinTheirReservations` generates 48 transactions at the documented limits. With the evaluation of 0.5.0, 42 fail. In MiB:

| Shape | 0.5.0 | Now |
|---|---|---|
| `IF` with an array of 4 MiB; allocated | 733 | 1 |
| `IF` with an object of 4 MiB; allocated | 224 | 10 |
| 1,000 increments in an array of 1 MiB; allocated | 125 | 6 |
| Copies of that array, up to the work limit; allocated | 757 | 22 |
| A merge of 1 MiB of members; allocated | 76 | 8 |
| 1,000 increments at a depth of 127; allocated | 27 | 31 |
| 50 to 60 rows with 16 unique array indexes; held until it is sequenced | 174 | 28 |
| 1,000 waiting patches of 11 KB, with 1 MiB for small reservations; held | 25 | 3 |

## Design

First the amplification went ([F941](bugs/f941-condition-with-long-operand.md), [F942](bugs/f942-index-edits-exceed-memory.md), [F943](bugs/f943-patch-of-long-array.md)). What remains counts toward the node's [one reservation](memory-reservation.md).

| Option | Assessment |
|---|---|
| Reserve the worst case of a job | Not built. A patch of 50 bytes can copy a row 60 times, or change 32,000 entries, so every job would reserve most of a small node's share |
| Reserve a multiple of the work | Not built. A unit of work allocates nothing in a comparison, and about 30 bytes in a unique entry |
| Make memory a limit of the request | Rejected. The reply would depend on the node's `memory`, and a documented limit would fall |
| **Start from an estimate, and charge each allocation** | Chosen. The reservation grows while memory is free. Otherwise the job drops its results, and waits for four times what it lacked, so it never waits while it holds memory |

The estimate therefore affects only speed. The charges are what the test checks: all that a transaction allocates, and what it holds until it is sequenced.

Small edits are computed before any reservation, within a fixed bound for each goroutine. Their results are kept only if a small reservation is free at once. So a write without documents reserves nothing, and no small write waits for memory unless it needs a worker.

A large read on the leader always takes a large reservation. With a small one, it could wait for the later requests of its own session, which hold small ones and wait for it.

The limit of 8 jobs stays, but only for the read workers: a node of 8 GiB has the memory for 200. The queue of 96 MiB of rows stays too, because it bounds the wait and holds no memory.

A wrong guess: 256 bytes for each entry. The overlay's lists of keys grow by a quarter at a time, and took the largest insert to 430 bytes, and to 1,100 with a unique index.

## A request whose leader has died

Gateways still resend it.

| Option | Assessment |
|---|---|
| Answer `UNKNOWN` in place of a resend, for all requests or for large ones | Rejected. Every failover would reach clients, whose libraries resend anyway. Size is no guide: F943 was a patch of 50 bytes |
| Count the leaders that a request has outlived, and stop at two | Rejected. Two of three nodes are then dead, and the count cannot tell the guilty request from the others in flight |
| Log that a request is being evaluated, and have a successor refuse it | Rejected. It costs a round of replication before each edit |
| **Make the evaluation unable to end a node** | Chosen. Its memory is reserved, its time and its recursion are bounded by the limits, and [its panic](bugs/f952-panic-in-evaluation.md) is a logged conflict |

A fatal error of the runtime, or a defect outside the evaluation, can still follow a request to the successor.

## Cost

The medians of five alternating runs on a busy, shared machine, in µs for each write, with `-bench 'HotRow|IndexedWrites'` on 2 cores:

| Write of a row of 1 KiB | Preparation, 0.5.0 | Now | Sequencer, 0.5.0 | Now |
|---|---|---|---|---|
| Patch of a hot row | 2.0 | 2.0 | 14.3 | 13.6 |
| The same with three indexes | 2.0 | 1.8 | 14.7 | 12.0 |
| Patch | 15.7 | 15.8 | 1.0 | 1.3 |
| Patch of an indexed field | 19.5 | 19.0 | 1.5 | 2.0 |
| Insert with three indexes | 8.5 | 8.3 | 1.9 | 2.0 |
| Insert without an index | 1.2 | 1.4 | 0.55 | 0.72 |

The sequencer releases each write's reservation, which takes a lock. The last row reserves nothing, and is within the noise: 0.59 to 0.81 µs before, and 0.63 to 0.80 after, in three earlier runs.

Package `document` alone, in µs, likewise:

| Benchmark | 0.5.0 | Now |
|---|---|---|
| A condition with a string | 0.59 | 0.68 |
| A condition with an object | 5.1 | 1.9 |
| Validating and patching 937 bytes | 11.2 | 11.6 |
| The same for 938 KB | 7,600 | 13,700 |

## On real nodes

Three nodes ran in control groups, with 4 threads each and `lease = 2s`, on a machine with a load average of 40 to 80 on 32 cores. Thirteen shapes ran alone, then each from many connections, and then together with expiry and a build.
Another user wrote small rows with a unique index throughout.

| `memory` | Connections | Runs | Kills | Highest resident set | Small writes that failed; the slowest | Changes of leader |
|---|---|---|---|---|---|---|
| 400 MiB | 12 to 26 | 2 | 0 | 355 MiB | 0; 0.44 s | 0 |
| 2 GiB | 32 | 4 | 0 | 1,113 MiB | 0; 1.35 s | 3, in 2 runs |

Each shape got its expected reply when it ran alone. The logs of one of those two runs were kept. Both of its changes were handovers of a leader that had found itself "slower than other nodes", while its jobs competed for the machine's cores.

Under such a load, a request that waits 2 s for its turn is refused with `no_leader`, although `overload` would describe it better.
