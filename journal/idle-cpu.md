# CPU time of an idle node

## Problem

The target is under 5% of a core per node with 60,000 idle connections. A replica used 6 to 8% and the leader 15%, without
any connection. `perf` showed little protocol code. On a replica, 37% was the Go runtime's monitor thread and 31% the scheduler
waking and parking threads, at about 1,500 context switches a second. Each cost about 40 µs on this VM.

The monitor thread sleeps while the process is idle. Any ordinary system call wakes it, even a socket read that cannot block, and
it then polls every 20 µs until the process is idle again.

## Changes

Four ten-process clusters ran side by side on a shared, busy 32-core VM. Figures are percent of a core from `schedstat`: the range
over three 3 s windows and all replicas. Each row adds to the previous one.

| Change | Leader | Replica | Witness |
|---|---|---|---|
| None | 14.7–16.6 | 5.5–7.0 | 5.9–6.6 |
| Short peer reads and writes bypass the scheduler (`internal/base/nonblocking`) | 11.0–12.2 | 4.8–6.6 | 4.6–4.7 |
| A probe's confirmation replaces the heartbeat and the confirmation of its apply | 8.6–10.0 | 4.4–5.9 | 4.7–5.3 |
| Transport acknowledgements share a timer expiry; no poll of the fault file; a lease renewal does not wake the gateway | 7.5–8.7 | 3.7–5.4 | 3.5–4.2 |

No timeout changed, nor the periods of lease heartbeats, probes and disk stamps. The price of the second change: an idle replica
learns its freshness every 100 ms instead of 50, so more `STALE` reads with a bound under about 115 ms go to the leader. The slack
before the leader treats an idle replica as unreachable is 200 ms instead of 250.

## Rejected

| Option | Result |
|---|---|
| `runtime.entersyscallblock` around both fsyncs, so that the monitor thread sleeps through them | Expected to halve a replica's context switches; it removed about a tenth. Replica 3.4–4.4 against 3.2–4.8, leader 7.3–8.3 against 6.7–7.4. Not worth a `go:linkname` |
| `GOMAXPROCS=1`, as a bound on removing handoffs between goroutines | After the first change: leader 6.9–8.0 against 11.0–13.2, replicas about 0.7 lower. Switching it at run time would stop the world at the start of each burst; not built |
| Fewer probes | Not built: a slow disk would be noticed later |
| No disk stamp for probes | Not built: confirmed probes advance the safe index, so a rollback of them must be detected too |

## Result

With 60,003 idle connections and `GOMAXPROCS=8`, at a load average of 95 from other work, over three 5 s windows: replicas 3.4–4.3%,
witness 2.7–3.2%, leader 6.2–6.4%. The connections cost nothing measurable. **The leader misses the target.** What remains there is
37% scheduler and 27% socket calls.
