# A router's CPU time

## Problem

A router takes 60 to 70 µs for each write of the main job, whose connections have one request in flight each. The system's target of 115 µs leaves it about 40. **That is missed.** Later entries overlap [the cache misses](router-cache-misses.md) and use [fewer threads](router-threads.md).

## The roofline

A C program with 9,000 connections on loopback reads 1,000 bytes and writes 250, at 15,000 requests a second, in rounds of 0.7 ms. µs per request, in three alternated runs on a shared machine:

| Variant | `epoll_wait` | Read | Write | All CPU time |
|---|---|---|---|---|
| Level-triggered | 2.2–2.4 | 2.4–2.7 | 16.7–17.8 | 20.4, 20.2, 20.7 |
| Edge-triggered | 1.4–1.6 | 2.5–3.1 | 16.8–20.2 | 19.8, 20.9, 20.8 |
| The same, with one `io_uring_enter` for a round's writes | 1.3–1.5 | 2.4–2.6 | 17.2–18.0 | 19.2, 19.9, 18.8 |
| And one for its reads | 1.5–1.7 | 3.2–3.6 | 17.2–19.1 | 18.7, 19.4, 20.3 |
| And registered descriptors | 1.5–1.6 | 3.0–3.5 | 17.0–17.3 | 19.0, 19.2, 19.2 |

The first three columns are elapsed times, which include steal. The cost is in TCP, not in entering the kernel, so **io_uring gains about 1 µs** and was not adopted. Three fifths of a write are the delivery to the client
and its acknowledgement, which loopback runs inside the call. On separate machines the client pays for that.

The workload also has reads, so a router's system calls take 28 to 32 µs per write. Compression takes 4 µs with warm caches. A router that did nothing else would need about 33 µs.

## Where the rest goes

`perf`, 10,000 connections, 12,000 writes/s, 65 µs in all:

| Part | Share, % |
|---|---|
| Kernel: writes 33, reads 7, `epoll_wait` 2.5, the link and the scheduler | 48 |
| Compression; decompression | 10.5; 3 |
| Gateway | 11 |
| Parsing, checks and admission | 8 |
| Poller and flushes, without the kernel | 8 |
| Go's scheduler and stack growth | 5 |

No function of the router's own has 3%. The parser's three functions have 0.5% together. Each of the larger entries is the first access to an object of a connection: a cache and TLB miss, which costs about 0.7 µs in this virtual machine.

## Each change by itself

Steal was 13 to 25%, so totals varied from 54 to 63 µs for one build. The gains are therefore the shares of the functions that each change removes, in two profiles each.

| Change | Before, % | After, % | Kept |
|---|---|---|---|
| Edge-triggered epoll, which [the overload queue](input-overload.md) needs anyway | 4.4 | 2.5 (one profile each) | Yes |
| A pool of goroutines for flushes and rounds, whose stacks have grown | 2.3, 2.2 | 0.1, 0.1 | Yes |
| The owner's address and user in the connection | 1.1, 1.3 | 0.3, 0.2 | Yes |
| Compressing a round's values together, after its reads; as a share of the kernel's writes | 35, 31 | 30, 33 | No: the guess that each system call leaves the encoder cold was wrong |

## TLS with a login

It adds about 15% (78 against 65 to 68 µs, one run each). AES takes only 2.2% of the total. About 7% are misses on the seven objects of a `tls.Conn` that a request and its reply touch, which only another TLS library could merge.
The largest part that was the router's own, 0.8% for comparing the connection's user, went with the third change above.

## Totals

A quiet machine, a router on two cores, 10,000 connections and 15,000 writes/s, alternated. The second build also has the router's shared gateway and the leader's changes of the same days.

| Build | µs per write | With TLS and a login |
|---|---|---|
| 29a3bb64 | 54.2, 52.1, 52.6 | 60.6, 59.6 |
| 2fc431fe | 53.4, 47.4, 51.4 | 57.9, 52.1 |

The gain of about 2 µs is within the spread of the runs, and agrees with the shares above. The rest of the way to 40 needs fewer sockets per request, or clients on other machines.
