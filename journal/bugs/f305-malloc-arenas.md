# F305: the documented build's memory grew without bound

**Found by** a model-run benchmark with more data than memory. Under a limit of 900 MiB, five of nine nodes were killed within 25 s of each other. A static build stayed under 590 MiB.

**Cause.** `go build` uses cgo wherever a C compiler exists, and Pebble then allocates its block cache with `calloc`. The 64 read workers spread those blocks over glibc's
per-thread arenas, up to eight per core. A freed block is reused only within its arena, so each arena keeps its own peak. `tools/release` builds without cgo, so its binaries never showed it.

| One node with a 64 MiB block cache, 20,000 writes/s and cold reads, 100 s, 4 cores | MiB outside the Go runtime | Arena heaps |
|---|---|---|
| 0.4.0 with cgo | 491, and rising | 87 |
| One arena | 185, level after 40 s | 0 |
| Without cgo, in an earlier run | 88; the cache is in the Go heap | 0 |

| Option | Against |
|---|---|
| Document `CGO_ENABLED=0` | A plain `go build` or `go install` would stay wrong |
| `MALLOC_ARENA_MAX=1` in the systemd unit | It covers one way of starting a node |
| Refuse to compile with cgo | The race detector needs cgo |
| `mallopt` in a Go `init` | The runtime's first threads already have arenas, and later threads share those |
| **`mallopt(M_ARENA_MAX, 1)` in a C constructor** | Chosen. `kvstore` imports it, so every program with a store has it |

The limit overrides `MALLOC_ARENA_MAX`, because a value that a machine sets for other programs would bring the growth back.
musl has one heap and no `mallopt`, and needs nothing. macOS has another allocator, whose memory was not measured.

**Cost.** The readers share one allocator lock. In unpaired runs beside other load, the store alone served 61,000 cold reads/s against 67,000.

**Test.** `TestThreadsShareOneMallocArena` (`internal/storage/kvstore`) counted 5 arena heaps before the fix. The server also builds with `musl-gcc`, and without cgo for Linux on
amd64 and arm64 and for macOS. The new package builds with cgo for arm64.
