# A router's cache misses

**Problem.** [A router's profile](router-cpu.md) is flat, and its largest entries are the first accesses to a connection's objects. Each connection sends a request every 0.5 s, so nothing of it is in a cache or the TLB.
A C program that follows 50 pointers through 200 MB after each pause of 0.4 ms takes **620 ns for each** in this virtual machine, and 330 ns with huge pages.
A request had four such misses in a row, and seven more with TLS.

**Decision.** A round, a flush and a reply batch prefetch their objects together, so the misses overlap. `crypto/tls` reaches its keys through three pointers in each direction and exports none of them.
So a connection records their addresses once, by reflection (`cpucache.Footprint`). A stale or missing address costs only the gain, and a test fails if a release of Go renames the fields.

| Option for TLS | Verdict |
|---|---|
| Kernel TLS | This kernel lacks it, and `crypto/tls` does not export the keys |
| A record layer of our own after the handshake, with the keys from `KeyLogWriter` | Not built. It would merge the objects, but key updates and alerts would be our own cryptographic code |
| **Prefetch the library's objects** | Chosen. The time in `crypto/...` fell from 8.3 and 9.3 µs per write to 3.9 and 3.9, for 1 µs more of prefetching |

## Each change by itself

One router on two cores of a shared machine, 10,000 connections and 12,000 writes/s. Steal varied from 0 to 30%, so the figure is `perf`'s samples in user space, without compression, divided by those in the clients' system calls.

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch the connections, their contexts and the answered calls | 1.00, 0.92 | 0.86, 0.88 | Yes: about 2.5 µs |
| Prefetch the next pooled command | 0.86, 0.82 | 0.82, 0.79 | Yes: about 0.7 µs |
| Both, and the objects of TLS, with TLS and a login | 1.30, 1.19 | 0.99, 0.97 | Yes: about 5.5 µs |
| First one line of each object, so that the page walks overlap better | 1.04 | 1.01, 1.07 | No gain |

On a quiet 32-core machine, with `run-routers.sh`: nine nodes on tmpfs, six routers, 60,000 connections and 90,000 writes/s, in runs of 5 s. With TLS, every client, link and replica uses it.
These runs precede [the change of the threads](router-threads.md).

| Routers | Their µs per write | With TLS and a login | p50; p99 with TLS, ms |
|---|---|---|---|
| b9fcb874 | 66.6, 64.5 | 76.7, 79.9 | 5.9, 6.8; 14.5, 17.7 |
| With the prefetches | 64.8, 62.1 | 70.8, 71.5 | 5.6, 5.9; 13.7, 15.4 |
| And huge pages for the heap | 61.7, 60.9 | | |

**Huge pages were not kept.** Go does not ask for them, so the experiment allocated 512 MiB, marked it with `madvise` and freed it again. That gains about 2 µs, but the p99 was 20.7 and 14.3 ms against 15.6 and 12.5.
Two runs do not prove that loss, but a fault in such a region may compact memory while a request waits. A machine whose transparent huge pages are set to `always` has the gain already.

## The roofline, questioned

The C program of [the first roofline](router-cpu.md#the-roofline), with rounds of 0.4 ms and a client that blocks in `epoll_wait`. µs of CPU per request, in three alternated runs:

| Variant | Poll and read | Write | All |
|---|---|---|---|
| TCP with 9,000 connections | 2.6–2.8 | 14.0–14.5 | 18.7, 18.6, 18.9 |
| Reno instead of this machine's BBR | 2.8–3.0 | 13.7–15.3 | 19.2, 18.7, 18.9 |
| io_uring: multishot reads into a buffer ring, deferred task work, registered descriptors, one call for a round's writes | 2.8–3.0 | 13.2–14.3 | 17.8, 18.6, 18.1 |
| TCP with 64 connections | 2.1–3.1 | 8.1–10.3 | 14.7, 13.1, 12.9 |
| A Unix socket | 3.7–4.5 | 3.3–4.9 | 11.4, 9.8, 12.2 |

- Even the cheapest form of io_uring gains 0.6 µs, and it would read the input that an overload must leave in the sockets.
- A request is three TCP segments, not two. A client that sends so rarely acknowledges each reply at once, and loopback runs that inside the router's write. The server has no option that prevents it.
- **Only another transport moves this roofline.** A Unix socket would save a router on the application's machine about 7.5 µs for each request, or 10 for each write. It was not built: the main job is defined over TCP, and the takeover,
  the limits by address and the Go client all assume TCP.
- The roofline of 33 µs omits what each round costs whatever its size: the link's write and two wakeups take 9 to 10 µs per write at 12,000 writes/s. It also has compression at 4 µs, which takes 7 to 8 with decompression and cold caches.
  With those it is **about 38 µs**, by the profile of a run at 54: 21 for the clients' sockets, 9 for the rounds and 8 for Zstandard. The router's own code adds 16, in which no line has 1% apart from the prefetches.
