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
