# Reading client sockets: goroutines or a poller

## Problem

A node holds about 6,700 mostly idle connections, so nearly every request arrives alone. With a goroutine per connection it costs two
reads, one write, and wakeups of the reader and of the gateway loop. The floor is one read and one write: about 30 µs on this
virtual machine, where a loopback write also pays for waking the client.

## Options

| Variant | Commit | Design |
|---|---|---|
| Goroutines | `618d609` | Each connection blocks in `Read`. Replies are written without blocking by whoever completes them |
| One poller | `9924b72` | One goroutine reads every ready socket, once per batch (500 µs under load). Requests wait in the kernel instead of the gateway's queue |
| **Poller with fan-out** | `588b729` | The same, with a further goroutine for each 32 ready sockets |

A connection that must wait (partial or large command, backpressure, `AUTH`, `ADMIN`) returns to a goroutine, as all do on macOS.
A polled socket is taken out of the Go runtime's epoll set, where each arrival would still wake a thread. The tag `baseline`
already contains the last variant.

## Measurements

All runs were on a shared 32-core machine with a load average of 7 to 60, so trust CPU more than latency. Variants alternated.

**Front end alone**, warmed up: 1 KB `PUT`s with Poisson arrivals, and a mock leader in the same process that answers after 3 ms.
Latency is from the actual send.

| Load | Variant | CPU per request, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 6,700 connections, 10,000/s, 4 cores | Goroutines | 94, 105, 97 | 4.0, 3.9, 3.9 | 11.5, 8.7, 8.8 |
| | Fan-out | 57, 62, 62 | 4.2, 4.0, 4.0 | 9.9, 7.9, 9.0 |
| 6,700 connections, 70,000/s, 6 cores, one run | Goroutines | 53 | 4.2 | 9.8 |
| | One poller | 31 | 6.7 | 16.4 |
| | Fan-out | 32 | 5.4 | 10.0 |
| 256 connections, 140,000/s, 6 cores, one run | Goroutines | 31 | 4.6 | 9.4 |
| | One poller | 14 | 10.0 | 21.0 |
| | Fan-out | 19 | 7.4 | 16.3 |
| 256 connections, 250,000/s, 6 cores, one run | Goroutines | 21 | 11.3 | 34 |
| | One poller | 15 | 22.3 | 56 |
| | Fan-out | 12 | 20.9 | 50 |

**Whole node**, storage included: one data node on 4 cores, `quorate bench --connections 6700 --rate 10000 --keys 20000`.

| Variant | CPU per write, µs | p99, ms | Resident memory, MiB |
|---|---|---|---|
| Goroutines | 201, 201, 199 | 68.6, 21.8, 18.4 | 518, 514, 514 |
| Fan-out | 191, 181, 163 | 17.9, 17.2, 17.2 | 446, 434, 444 |

An idle polled connection holds 1.8 KB of heap and stack, or 8.4 KB with TLS. With a goroutine, a 4 KiB buffer and TLS it
held 16.2 KB. These figures include the test client's socket.

## Choice

The poller with fan-out: 39% less front-end CPU at the design load, for about 0.15 ms of median latency. Its cost is latency at 7 to
25 times that load on one node, where rounds act as barriers and goroutines are faster if cores are free.

## Wrong guesses and what remains

- We estimated 2 to 3 µs per polled read, so one goroutine seemed enough. It was nearer 10 µs, hence the fan-out.
- Leaving the poller at reads above 6 KiB instead of 16 KiB cut p50 from 16.5 to 10.7 ms at 140,000/s, but raised CPU from 17 to
  27 µs. Dropped for the fan-out.
- A cold process that is offered 250,000/s at once reached only 227,000 to 244,000/s in its first 3 s (one poller).
- At 250,000/s the gateway loop is saturated: 3 µs per request, at the first access to data that another core wrote and in copying
  values. The next step is to encode requests on the reader, or to run several gateways (`StreamID.Shard`).
- In a profile of the whole node the reply's write is the largest remaining item of the front end: 17% of the node's CPU.
