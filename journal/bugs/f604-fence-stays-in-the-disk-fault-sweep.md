# F604: the sweep of disk faults sometimes never saw its fence lift

**Fixed.** It was a cost of the race detector, and no fault of the product or of the test's image.

**How it showed.** `go test -race -short ./internal/node -run TestOneDiskFault` passed or failed as a whole: none of 76 cases failed in one run on 32 cores, and 42 of 48 in the next.
Nearly all timed out after 30 s in `requireMerge`. No check of rows failed, and runs without the detector passed.

**The wrong guess.** All cases start from one image of a fenced cluster, and the machine looked idle, so the image was suspected. Three observations refute that:

- In the log of the run with 42 failures, the witness started at once, but the data nodes of the cases that I read took up to 14 s longer to open their files. Those cases were still passing their disk checks when the 30 s ended.
  "Waiting for a1,w1" named the nodes that were slow.
- In a failing run on 4 cores, one case passed and three failed from the same image. Their round trips took 0.3 to 1.3 s against a lease of 350 ms, so the leader changed every 3 to 7 s and each merge began again.
- 54 new images passed, 14 of them built under the detector, with one to three cases each.

**The cause.** `perf` attributed the TLB shootdowns to `do_wp_page` below `__tsan::MemoryAccessRangeT`, and to no mapping call of the product. For a large allocation the detector maps new shadow memory.
Its first access to each shadow page is a read, which maps the zero page, and the write that follows replaces that with a shootdown on every core of the process.
In a virtual machine, each shootdown waits for the slowest virtual core. So the process waits while the machine looks idle, and its speed follows the host's steal, which explains the two modes.
A node allocates about 20 MB of such buffers per case, and all six nodes' scrubbers allocated more every 200 ms, which was 35% of the profile.

**The fix.** Single runs of four cases on 4 cores of a shared machine:

| `GORACE` | Time per case, s | System CPU time, s | Failed |
|---|---|---|---|
| Default | 32 to 34 | 36 | 3 |
| `no_huge_pages_for_shadow=0` | 24 to 27 | 34 | 0 |
| `clear_shadow_mmap_threshold=1073741824` | 14 to 15 | 11 | 0 |
| Both | 7 to 8 | 6 | 0 |

`.ci/run` sets both, and gives each process at most 8 cores. Besides, only the damaged node now scrubs every 200 ms, since no assertion concerns the others' passes. The cases, assertions and timeouts are unchanged.
A semaphore of six clusters was tried and is removed: `TestMain` already had that limit.
