# Measurement log

[Results](../docs/results.md) has the current figures. This entry has their commits and conditions, and the result pages as they stood at dab67d9.

| Figures | Commit |
|---|---|
| Separate machines, alternated with 0.2.0 | fdf0629 |
| Separate machines for 70 s, and [for 30 minutes](thirty-minutes.md) | 9977de6 |
| [Rolling upgrade](upgrades.md) | 03128eb |
| The monitor on one machine | 603113d |
| 102,000 seeds from 42,000,000 | 20bdbd4 |
| The fault suite, seed 2723479169. Its first run had gaps of 602 and 618 ms while a benchmark on the same machine was starved too; the second had only tests on two other cores beside it | a43014b |
| The README's test command on a fresh clone and two cores: passed in 15 minutes | a43014b |

## Cost of 0.4.0

The three loads of [the table](#the-published-comparison-of-040-with-030) ran at 377b15ed, 36b567e1 and 280abcb9, against e33ed9af. An earlier set of the first load, at 280abcb9, says more about steal than about either release:

| | 0.4.0 | 0.3.0 |
|---|---|---|
| Steal, % | 3, 25, 39 | 37, 39, 7 |
| Requests served, % | 100, 100, 82.8 | 81.5, 94.0, 100 |
| p50, ms | 11, 20, 254 | 78, 147, 8.6 |
| p99, ms | 28, 133, ∞ | ∞, ∞, 1,327 |

## Benchmarks on separate machines

The main job: the [`booking` workload](../docs/reference/cli.md#local-cluster) under `strict`, with 60,000 plain clients. [One machine](measurement-log.md#earlier-one-machine) has the
comparison with other databases, and [Monitor](measurement-log.md#earlier-the-monitor-and-the-leader) the degrade targets.

These are noisy virtual machines on a slow network, and **each table comes from one set of them**; see the [method](measurement-log.md#earlier-separate-machines).

### The main job

Commit `f740561` alternated with release 0.2.0, by `tools/peerbench/scripts/run-separate.sh`: 40 s at 90,000 writes/s through ten routers, with no fault.
Data machines had up to 3 cores of steal.

| | `f740561` | 0.2.0 | A model without a database, 20 s |
|---|---|---|---|
| p50, ms | 31, 22 | 18, 27 | 12 |
| p99, ms | 270, 95 | 50, 98 | 30 |
| Receipts at the first step, % | 70, 87 | 66, 44 | 98 |

A third run of `f740561`, of 60 s, had four automatic handovers and **623,148 refusals**. In one run with faults, the worst 1 s p99 was 100 ms with a replica
paused, 745 ms with the leader paused and 373 ms with it killed, and one request was refused.

### Before routers sent to the leader

Commit `3f28203` through routers, alternated with release 0.1.0 and direct clients. Cells give every run. No request failed, and no answer check.

| At 90,000 writes/s | Target | Quorate | 0.1.0 |
|---|---|---|---|
| Healthy: p50, ms | | 28, 20, 26 | 31, 32, 33 |
| Healthy: p99, ms | 1.5× a model without a database; no model ran beside these runs | 83, 89, 63 | 83, 93, 91 |
| Receipts at the first step, % | 99.9: **missed** | 82, 0.1, 71 | 0.2, 0.1, 1.4 |
| Healthy: worst 1 s p99, ms | | 104, 121, 89 | 102, 172, 139 |
| A replica paused: worst 1 s p99, ms | The healthy one plus 20: met | 102, 82, 62 | |
| The leader killed: worst 1 s p99, ms | No error: met | 1,049, 1,638, 631 | |
| Healthy: the leader's cores; MB/s sent | | 2.4, 2.4, 2.5; 298, 300, 298 | 2.9, 2.6, 2.8; 238, 239, 243 |

In these runs the leader had no steal, and sent eight copies of the log. The paused replica need not have had a router's clients.
The next two runs, one each, had steal on the leader, which then sent the log through relays:

| Run | Success | p50 / p99, ms | The leader's MB/s |
|---|---|---|---|
| 90,000/s, clients connected to the data nodes | 100% | 53 / 266 | 54 |
| 180,000/s through routers | 100% | 56 / 418 | 97 |

[The journal](thin-leader.md) compares the fan-outs, also with 30 ms between groups and with 30 data nodes.

### More data than memory

The target is 90,000 writes/s for 30 minutes on ten times a node's memory, with one node wiped. It is **missed**: both long runs filled their disks.
Each node has 25 GB of disk, and its memory includes the page cache. Rows are steady, keys are UUIDs, and a tenth of them are uniform over all rows.
The caches and `write_buffer` (64 MiB) are scaled down, and `request_id_retention` is 2 minutes. One run each, with [`run-separate.sh`](../tools/peerbench/README.md).

| Commit | Rows | Memory | Store per node | Result |
|---|---|---|---|---|
| `d15582c` | 9.5 GB | 1,200 MiB | 9.5 to 12 GB | 75 s with 100% success. p50 39 ms and p99 336 ms, against 15 and 35 ms with small data |
| Before `5eec79b` | 10.5 GB | 1,300 MiB | 10 to 25 GB | About 90,000/s for 4 minutes, then 82,000/s. Six disks were full after 7 minutes, and writes stopped |
| `5eec79b` | 7.3 GB | 1,300 MiB | 6 to 25 GB | 90,000/s for 9 minutes. It was ended when three replicas' disks were full |

- The long runs' rates are those of the nodes' logs. They have no latencies or answer checks, because they did not finish.
- In the last run, replicas fell behind on compaction after 4 minutes: their CPU rose from 2.1 to over 4 cores, and their debt to 9 to 12 GB.
  The leader's store stayed between 11 and 15 GB. Only the leader's debt slows admission.
- Its wiped node fetched 100 to 165 MB/s. The source gave up its checkpoint three times for lack of space, and 13.8 of 16.4 GB were staged when the run ended 150 s later.
- In a shorter run at 50,000 writes/s, at `91ff375`, a node copied 10.4 GB at 175 MB/s. It caught up only after the load had ended.
- A replica now stops before its disk is full, and frees garbage. That was tested only on one machine.

### Method

Each data node has a VM with 8 AMD EPYC vCPUs, and the witness has its own. Nine 4-vCPU machines each run a generator and its router. Traffic passes
through a single-threaded user-space tunnel on each machine, which limits a link, and the least round trip is 3 ms. The machines were taken as they came.

fsync is on, and TLS is off. A new cluster with 300,000 bookings serves at most three runs of 8 s, with `log_retention=256MiB`. Values of 1 KB
compress about threefold. Every run checked its replies and read back a sample; one also checked capacity and identical replicas.
The generators' clocks differ by up to 90 ms, so write gaps are not given.

[Deploy](../docs/operations/deploy.md) a cluster, and run [one shard per generator machine](../docs/reference/cli.md#local-cluster):

```sh
quorate router --listen 127.0.0.1:7401 --addr a1:7400,b1:7400,c1:7400 &
quorate bench --addr a1:7400 --gateway 127.0.0.1:7401 --connections 60000 --rate 90000 --duration 6s --fault 'pause c3@2s+3s' \
    --shard-count 10 --shard-index 0 --start-at 2027-02-01T12:00:00Z --output shard0.json   # and SIGSTOP c3 at 2 s
# The hops and the sync of a strict commit, without a database (tools/hopprobe):
hopprobe serve --listen :7700 --nodes a1:7700,a2:7700,... --file probe    # on each data machine
hopprobe measure --gateway b2:7700
```

60,000 connections to a single node cannot be tested here, because a process may hold 20,000 open files.

## Benchmarks on one machine

Nine data nodes, the witness and the load generators share one Firecracker virtual machine: 32 vCPUs of an AMD EPYC, 125 GiB and
one ext4 disk. fsync is on and TLS is off. Cells give the median and range of three runs unless stated; runs last 6 to 24 s.

### Beside other databases

The `put` workload at commit `083a788`, with the databases taking turns on empty clusters and no errors. Steal was 0.1 to 3.6 cores in
Quorate's runs and at most 0.7 in the others. [tools/peerbench](../tools/peerbench/README.md) has the settings.

| Database | Peak, majority (1,000/s) | Peak, all | p99 at 40,000/s, majority (ms) | p99, all |
|---|---|---|---|---|
| Quorate | 221 (208–241) | 242 (234–247) | 15.8 (13.0–20.6) | 17.1 (14.3–20.8) |
| Valkey 9.1 | 96 (83–101) | 93 (87–97) | 31.1 (28.8–52.7) | 31.4 (30.8–39.9) |
| etcd 3.4 | 26 (24–26) | no such rule | not sustained | |
| PostgreSQL 18, uniform keys | 23 (22–23) | 20 (20–20) | not sustained | not sustained |
| Quorate ÷ Valkey | 2.3 | 2.6 | 0.51 | 0.54 |
| Target | 2: **met** | 2: **met** | 0.2: **missed** | 0.2: **missed** |

The shared disk sets Quorate's p99: on tmpfs it is 5.5 ms (5.2–10.7). At peak, Quorate uses 74 µs of CPU per write and Valkey 47.

### The booking workload

Scope `strict`, 60,000 plain clients (9,000 in a closed loop), 300,000 preloaded bookings, 8 s per case, on a machine of its own.
Commit `2148bfa` alternated with release 0.1.0 (`16c190d`), with the same generator. Cells give every run. All answer checks passed.
**Runs marked \* had 2 to 27% steal**, and the others under 1%. CPU is the machine's, outside the generators.

| Measure | Target | Direct clients | Through six routers | 0.1.0 |
|---|---|---|---|---|
| 90,000/s: p99, ms | 15: **missed** | 94\*, 16.9, 15.9 | 299\*, 18.7, 20.2 | 242\*, 32, 40 |
| Receipts at the first step, % | 99.9: met without steal | 89.6\*, 100, 100 | 52.8\*, 100, 100 | 8.3\*, 97.3, 91.4 |
| CPU per write, µs | 90: **missed** | 130\*, 150, 151 | 146\*, 172, 180 | 195\*, 194, 201 |
| Closed-loop peak, 1,000/s | 250: **missed** | 158\*, 202, 203 | | 97\*, 162, 163 |
| CPU per write at the peak, µs | | 109\*, 98, 99 | | 188\*, 133, 135 |
| 100/s, just after the preload: p50, ms | No worse: met without steal | 3.7\*, 2.4, 2.2 | | 2.7, 2.3, 2.3 |
| The same: p99, ms | No worse: **missed** | 17.7\*, 9.3, 11.6 | | 5.6, 4.2, 3.9 |

#### Beside a waiting write

A replica is killed, and a write under `ALL CLUSTER ABORT ON (timeout=60s)` waits for it. The workload runs for 30 s at 90,000/s under
`majority`. The replica restarts 20 s after the kill. Commit `730e885`; times include the start of the command line.

| Measure | Runs |
|---|---|
| Failed requests | 0, 0, 0 |
| p99, ms | 75, 65, 55 |
| A write `ON visible`, ms | 110, 68, 67 |
| Then until the feed has it, ms | 4, 5, 40 |
| Then until the feed has the expiry of its 1 s TTL, ms | 1,144, 1,091, 1,020 |
| Backup, s | 8.7, 8.5, 8.5 |
| The waiting write commits after, s | 24.9, 25.0, 24.9 |

#### Other cases

These were measured at `87c509f`, before 0.1.0, with 1 million bookings and under 1% steal.

| Measure | Target | Quorate |
|---|---|---|
| 40,000/s with an 8 s burst to 90,000: p99, ms | no errors: met | 44 (38–46) |
| 90,000/s with `group_strict`: p99, ms; first step | | 37 (37–42); 98.6% |
| Half of the writes on one key, 1,000/s | 80% of the peak: **met** | 124 (124–130), or 87% of that commit's 142 |
| 30 data nodes in 5 groups (`a60fede`), peak, 1,000/s | 90: **missed** | 45 (34–63) |

The 30 nodes sustain 30,000/s with a p99 of 104 ms (93–231), almost always degraded; steal reached 12% in one run.

### Faults at 90,000 writes/s

The same runs, through six routers. The fault hits the replica that most routers use. The target of 30 ms is **missed** in some runs of a kill,
a slow link and a bandwidth cap, and in every run with steal. No request failed. Link faults pass all node traffic through a proxy.

| Fault of one replica | Worst 1 s p99, ms | Receipts at the first step outside the fault, % |
|---|---|---|
| None | 438\*, 22, 24 | 52.8\*, 100, 100 |
| Kill | 91\*, 65, 26 | 99.2\*, 100, 100 |
| Pause | 381\*, 25, 23 | 58.0\*, 100, 100 |
| Disk slower by 50 ms | 541\*, 24, 22 | 99.7\*, 100, 100 |
| Link slower by 50 ms | 135\*, 40, 29 | 41.7\*, 100, 100 |
| Link limited to 10 MB/s | 145\*, 80, 26 | 99.1\*, 97.8, 100 |
| Flapping: that slow link for 1 s in every 3 s | 56\*, 29, 29 | 99.7\*, 100, 100 |
| Pause, 0.1.0 with direct clients | 3,080\*, 2,851, 2,851 | 46.6\*, 3.4, 17.9 |

When the leader is killed, the write gap is 215\*, 201 and 239 ms (target: 250). The run with steal refused 61,884 requests, and the others none.

**Runs of 90 s are much worse.** At commit `9844d67`, with 1 million bookings, six routers, a paused replica and at most 1% steal, the worst window was
729, 926 and 455 ms. Outside the fault, 52, 27 and 56% of the receipts were strict. No request failed. The time is in the wait for a majority's disks.

### Roofline

| Resource | Limit | Use |
|---|---|---|
| CPU | 32 vCPUs. At the peak's 98 µs per write, and 25 in the generators, 260,000 writes/s | About 18 at 90,000/s, of which 3.6 in generators; 24 at the peak |
| Client sockets | 20 µs per request in [a program that only echoes](thread-wakeups.md) | 26 to 30 µs per write |
| The leader's engine loop | One thread at [3.0 µs per write](leader-loop.md) | 64% busy at 210,000/s |
| Disk | [One queue of about 1.2 GB/s](background-io.md) for all nodes | About 550 MB/s at 90,000/s |

The booking runs set `log_retention=256MiB`, so that the log recycles its segments as in steady state.

### Reproduce

Install as in [tools/peerbench](../tools/peerbench/README.md), put `quorate`, `jq` and `curl` in `PATH`, and run from that directory:

```sh
for phase in peak offered; do scripts/run-matrix.sh $phase "$SCRATCH/work" "$PEERS" -duration 6s; done
run_cases() { scripts/run-booking.sh "$SCRATCH/work" "$PEERS/quorate" "$@"; }
export DURATION=8s BENCH_OPTIONS="--keys 300000"
run_cases rate=100 rate=90000 peak
SERVER_OPTIONS="--routers 6" run_cases rate=90000 pause slow-disk kill kill-leader
SERVER_OPTIONS="--routers 6" run_cases delay bandwidth flapping
unset DURATION BENCH_OPTIONS
scripts/run-waiting.sh "$SCRATCH/work" "$PEERS/quorate"
run_cases group-strict main hot-key
SERVER_OPTIONS="--groups a=6,b=6,c=6,d=6,e=6" run_cases rate=30000 peak
```

## Monitor

[Scopes](../docs/guide/scopes.md#the-monitor) describes when the monitor degrades and restores. This page has its measurements, for scope `strict`
with its 20 ms timeout.

### A healthy cluster

Strict receipts when the same recorded run is [replayed](measurement-log.md#earlier-the-monitor-and-the-leader) under each policy. The target is to stay within 0.5 points of `timeout`.

| Run | `timeout` | `predictive` (default) | `threshold` | A failure added to the trace is skipped after (median) |
|---|---|---|---|---|
| Separate machines, 2,000 writes/s | 99.72% | 99.47% | 97.86% | 21 ms |
| Separate machines, 20,000/s | 99.01% | 98.80% | 95.31% | 23 ms |
| Separate machines, 40,000/s | 96.25% | 95.78% | 92.84% | 44 ms |
| Separate machines, 90,000/s | 0.33% | 0% | 0% | |
| One busy machine, 15,000/s | 99.76% | 99.67% | 98.99% | 22 ms |
| One busy machine, 40,000/s | 99.43% | 99.33% | 99.07% | 34 ms |
| One overloaded machine, 90,000/s | 55.00% | 54.81% | 50.57% | 52 ms |

The runs on separate machines had no part in the choice of parameters. At 90,000/s their slowest replica needed over 20 ms for almost every
write, so no policy gives strict receipts there; a longer timeout would.

### Faults

| Situation | Target | Measured | Met |
|---|---|---|---|
| A replica fails at 90,000/s | Skipped within 25 ms | 22 ms while 99.97% of the other receipts were strict. 69 to 136 ms in five runs with 35 to 92%. One slow disk took 411 ms | Only on quiet machines: the grace period follows the noise |
| The fault ends | Strict within 2 s of catch-up | 0.6 to 1.0 s in ten runs | Yes |
| Stalls of 20 to 100 ms move between nodes | No hold | None, and within 0.5 points of `timeout`, with a stall every 0.25 to 2 s (simulated time) | Yes |
| Lag swings every 1 to 10 s | At most 4 transitions in any minute, and strict 15 s after the last fault | 4 in all over 50 s at 40,000/s, and strict 8.8 s after the swinging ended. At most 4 a minute over 10 minutes of simulated time | Yes |
| Lag rises by 2 ms per second at 40,000/s | Degraded before any timeout | Degraded at 8 ms of added delay; 25 timeouts in the whole run, noise included | Nearly |

### Policies

Five minutes of a replica whose lag follows a sawtooth up to 25 to 200 ms, in simulated time, with one write per millisecond:

| `monitor_policy` | Strict receipts | Receipts after a timeout | Transitions |
|---|---|---|---|
| `timeout` | 23% | 231,034 | 75 |
| `periodic`, every 5 s | 9% | 53,899 | 29 |
| `threshold` | 23% | 3,837 | 75 |
| `predictive` | 2% | 104 | 3 |

`predictive` pays for its stability in strict receipts: it stays degraded between repeated faults. `timeout` gives the most strict receipts,
and makes every write wait 20 ms while a replica is down. `go test -v ./internal/engine/monitor -run HeldOut` prints this trace and four others.

### Confirmation traces

A trace holds the time of every append and confirmation on the leader, and no data. To see what each policy would give on your machines:

```sh
curl -o healthy.trace 'LEADER_HTTP_ADDRESS/debug/confirmations?seconds=60'    # the node needs --pprof
go test -v ./internal/engine/monitor -run Recorded -traces "$PWD/healthy.trace"
```

### Timelines

`quorate-verify scenario NAME` starts a cluster, injects a failure under load, prints the figures and writes `NAME.svg`.

![A replica with 100 ms of link delay](../docs/plots/slow-replica.svg)

![Lag that swings across the timeout: the second fault earns a hold](../docs/plots/swinging-lag.svg)

![The leader's group is partitioned from the rest](../docs/plots/network-split.svg)

### Method

On one machine, nine data nodes, a witness, the fault proxy and the generators shared a VM with 32 vCPUs and one disk with other work, so those figures are
rough. The separate machines were nine VMs with 8 vCPUs each, taken as they came. All ran the [`booking` workload](../docs/reference/cli.md#local-cluster) without TLS. Each figure is one
run. A transition is counted from the receipts: a bucket of 250 ms is strict with 90% of them at the first step, and degraded with at most 50%.
The [journal](degrade-policy.md) has the other options, and the figures for `LAG CONTROL`.

```sh
run() { quorate-verify scenario "$@" --keys 50000 --probes --set log_retention=256MiB; }
run slow-replica --rate 90000 --fault 'pause replica' --fault-duration 2s --no-proxy    # also kill, slow-disk and delay
run rising-lag --rate 40000 --fault-duration 14s
run swinging-lag --rate 40000 --fault-duration 50s --seed 4242
run network-split --rate 40000 --fault-duration 5s
```

## Timings by interface, and floods

Except for single requests and [the inputs](measurement-log.md#earlier-interfaces), these figures date from release 0.1.0 or before. They come from a 32-core machine that was **shared with other heavy work** (load average 30 to 130). Use them to compare
interfaces and sizes, not as the best possible latency. Throughput varied by up to a factor of two between runs.

The cluster has three data nodes with 4 cores each, on loopback and one disk. Requests enter at a node that is not the leader, with
the `strict` scope. The table holds 100,000 rows of 200 bytes and 32 of 1 MiB, all random base64 text.

```sh
export GOMAXPROCS=4
quorate dev --dir D --groups a=1,b=1,c=1 --no-proxy --set log_retention=256MiB &
go run ./tests/interfacebench -dir D timings
go run ./tests/interfacebench -dir D -run '^RANGE' floods
```

The tool counts errors but does not compare values; the [fault suite](../docs/internals/testing.md#fault-suite) does.

### One request at a time

Median in milliseconds, of one run of 0.4 s and at least 9 requests. The HTTP figures exclude the client's JSON work. The command
line includes the start of its process, and has no `TXN`. Consecutive snapshots are [10 ms apart](../docs/reference/commands.md#snapshots) by design. The consumer saves no cursor,
except on the command line.

| Request | RESP | HTTP | Go client | Command line |
|---|---|---|---|---|
| GET, 200 B | 0.75 | 1.3 | 0.9 | 41 |
| GET STALE, 200 B | 0.43 | 0.94 | 0.49 | 36 |
| GET AFTER, 200 B | 0.18 | 0.47 | 0.22 | 35 |
| GET, 1 MiB | 3.3 | 5.5 | 4 | 65 |
| RANGE, 10 rows | 0.68 | 1.4 | 0.76 | 49 |
| RANGE, 10,000 rows | 19 | 27 | 26 | 106 |
| RANGE, 3 rows of 1 MiB | 9.3 | 16 | 9.7 | 85 |
| CHANGES, 1,000 changes | 3.8 | 3.2 | 4.8 | 47 |
| CHANGES, 10,000 changes | 30 | 24 | 42 | 151 |
| CHANGES CONSUMER, 1,000 changes | 5.2 | 4.4 | 6.1 | 70 |
| CHANGES CONSUMER, 10,000 changes | 39 | 20 | 37 | 164 |
| SNAPSHOT | 10 | 10 | 10 | 39 |
| GET AT, 200 B | 0.19 | 0.57 | 0.24 | 47 |
| GET AT, 1 MiB | 1.8 | 4.1 | 2.4 | 56 |
| RANGE AT, 10 rows | 0.17 | 0.4 | 0.28 | 40 |
| RANGE AT, 10,000 rows | 20 | 22 | 21 | 109 |
| PUT, 200 B | 0.82 | 1.3 | 0.97 | 50 |
| PUT, 1 MiB | 9 | 12 | 7.5 | 56 |
| PUT IFEXISTS, 200 B | 0.82 | 1.5 | 1 | 43 |
| PUT IFEXISTS, 1 MiB | 7.8 | 10 | 7.2 | 59 |
| TXN, 1,000 PUTs | 5.8 | 8.1 | 6.1 | none |

### Bulk work

Seconds, lowest to highest of three runs.

| Work | 500,000 small rows | 100 rows of 1 MiB |
|---|---|---|
| `quorate import` | 7.7 to 8.3 | 2.5 to 3.0 |
| `quorate export` | 2.7 to 3.2 | 0.8 to 0.9 |
| Expiry of keys whose `TTL` ends in the same second | 5.4 to 6.0 | |

Import and export spend most of that time on JSON, on one core of the client. During the expiry, another client's `PUT` took 5 ms
at the median and 22 ms at most.

### Floods

Each flood runs once for 5 s, as *connections* x *pipeline depth*. Meanwhile other clients repeat a small `PUT`, `GET` and `RANGE` on
the flooded node, and a `PUT` on another node. Their columns give the median / maximum in milliseconds; none of them got an error.
Memory is the peak resident size. The flood's own errors are refusals for overload.

| Flood | Served/s | Errors/s | PUT | GET | RANGE | PUT, other node | Leader MiB | Gateway MiB | Elections |
|---|---|---|---|---|---|---|---|---|---|
| None | 0 | 0 | 3.7 / 24 | 1.2 / 8.3 | 1.3 / 9.9 | 3.7 / 26 | 256 | 299 | 0 |
| GET 1 MiB, 1 x 5,000 | 741 | 0 | 19 / 66 | 14 / 66 | 14 / 67 | 6.5 / 30 | 773 | 719 | 0 |
| GET 1 MiB, 32 x 128 | 755 | 0 | 19 / 116 | 14 / 109 | 14 / 106 | 5.9 / 141 | 555 | 579 | 0 |
| GET STALE 1 MiB, 32 x 128 | 2133 | 0 | 6.9 / 172 | 5.1 / 137 | 5.3 / 137 | 3.1 / 24 | 231 | 817 | 0 |
| GET 1 MiB, 32 never read | 0 | 0 | 3.1 / 74 | 1.2 / 66 | 1.2 / 66 | 3 / 81 | 577 | 433 | 0 |
| RANGE 3 MiB, 250 x 4 | 209 | 0 | 13 / 149 | 9.4 / 138 | 9.3 / 141 | 6.1 / 135 | 597 | 594 | 0 |
| RANGE STALE 3 MiB, 250 x 4 | 616 | 0 | 8.2 / 101 | 4.6 / 89 | 4.7 / 130 | 4.5 / 33 | 237 | 655 | 0 |
| RANGE 10,000 rows, 250 x 4 | 174 | 0 | 19 / 52 | 16 / 46 | 17 / 44 | 6 / 35 | 548 | 570 | 0 |
| HTTP RANGE 3 MiB, 500 x 1 | 243 | 0 | 9.4 / 146 | 7.2 / 134 | 7.2 / 134 | 4.4 / 142 | 555 | 713 | 0 |
| HTTP RANGE 3 MiB, 500 never read | 0 | 0 | 9.7 / 85 | 8.3 / 86 | 8.2 / 87 | 3.2 / 75 | 530 | 1390 | 0 |
| CHANGES 10,000, 1,000 x 1 | 107 | 0 | 2.4 / 20 | 0.97 / 22 | 0.98 / 22 | 2.2 / 16 | 248 | 1409 | 0 |
| CHANGES 10,000, 250 x 4 | 96 | 0 | 2.4 / 16 | 0.98 / 14 | 1 / 14 | 2.2 / 11 | 253 | 1476 | 0 |
| CHANGES 10,000, 250 never read | 0 | 0 | 2.9 / 22 | 1.1 / 21 | 1.1 / 21 | 2.6 / 20 | 246 | 2243 | 0 |
| PUT 200 B, 8 x 256 | 149051 | 0 | 14 / 30 | 8.3 / 31 | 8.4 / 32 | 3.6 / 24 | 746 | 609 | 0 |
| Distinct inline scopes, 8 x 256 | 3276 | 0 | 9.6 / 30 | 6 / 18 | 5.9 / 17 | 8.8 / 30 | 399 | 277 | 0 |
| Distinct 2 KB scopes, 8 x 256 | 167 | 0 | 11 / 25 | 6.4 / 18 | 6.5 / 17 | 11 / 24 | 416 | 322 | 0 |
| TXN 1,000 CHECKs, 32 x 32 | 929 | 0 | 8.1 / 74 | 6.3 / 120 | 6.4 / 62 | 4.3 / 34 | 494 | 894 | 0 |
| TXN 1,000 PUTs, 32 x 32 | 761 | 0 | 9.8 / 61 | 5.7 / 62 | 6.3 / 62 | 8.9 / 40 | 951 | 1250 | 0 |
| PUT 1 MiB, 64 x 8 | 129 | 1199 | 65 / 308 | 3.9 / 320 | 3.9 / 372 | 34 / 293 | 916 | 2041 | 0 |

### Inputs that exhaust a limit

This starts a cluster in a new directory. For each input, such as idle connections or wrong passwords, it runs `quorate bench` without
and with that input. It prints exits, elections, other clients' errors and p99, and each node's peak memory.

```sh
go run ./tests/interfacebench -executable ./quorate -dir D -groups a=3,b=3,c=3 -rate 40000 -connections 60000 -duration 5s inputs
```

`-open-files 1024 -connections 600` lowers the nodes' open file limit, and `-run` selects inputs.

Commit `7bf8ece` on a quiet 32-core machine, with the workload under `majority` and 100,000 bookings. Each input ran once or three times,
and up to eight shared a cluster. **No node exited, no election occurred, and other clients got no error.** The targets are twice the p99
without the input, and 4 GiB a node; both are met. Memory is the highest peak resident size of any node so far; no cap was set.

| Input | Clients | p99 without / with, ms | MiB |
|---|---|---|---|
| Idle HTTP connections | 18,000 | 12.0 / 10.4 | 949 |
| Idle RESP connections | 18,000 | 19.5 / 15.7, 11.5 / 19.2, 11.6 / 14.0 | 857 |
| Idle peer connections | 1,100 | 9.9 / 9.7 | 1,109 |
| Idle connections of one user | 18,000 | 10.4 / 12.7, 9.7 / 10.2, 10.4 / 17.4 | 986 |
| Incomplete HTTP headers | 18,000 | 10.0 / 15.0 | 1,701 |
| Incomplete small HTTP bodies | 18,000 | 13.3 / 13.7 | 1,641 |
| Incomplete 8 MiB HTTP bodies | 80 | 14.3 / 10.5 | 1,834 |
| Incomplete 8 MiB commands | 80 | 9.3 / 10.8 | 1,884 |
| 9 million operations, no rights | 4 | 12.5 / 11.1 | 858 |
| 9 million operations, write right | 4 | 9.7 / 9.2 | 927 |
| 8 MiB `ADMIN` arguments | 4 | 8.7 / 9.1 | 1,089 |
| Denied `ADMIN` | 8 | 10.1 / 12.2 | 1,365 |
| Wrong passwords, one name | 50 | 9.6 / 9.3 | 1,138 |
| Wrong passwords, the main user | 50 | 11.3 / 9.7 | 1,215 |
| Wrong passwords, random names | 50 | 9.3 / 9.2 | 1,300 |
| `ADMIN status` | 200 | 11.1 / 10.4 | 1,418 |
| Metrics scrapes | 200 | 11.5 / 9.9 | 885 |
| Idle feed consumers | 10,000 | 9.3 / 9.6 | 1,084 |
| Consumers of a busy table | 50 | 9.6 / 16.4, 9.2 / 17.9, 9.2 / 15.5 | 1,078 |
| 1,000 pipelined `ADD`s on 1 MiB | 10 | 9.2 / 13.7 | 1,187 |
| 5,000 distinct weak scopes | 5 | 10.2 / 10.0 | 1,298 |
| 39 held `AWAIT`s each, one replica paused | 4 | 8.4 / 9.0 | 927 |
| 1,000 held `AWAIT`s each, one replica paused | 100 | 9.7 / 8.7 | 1,581 |

With the 10,000 idle consumers their node used 1.07 cores, and 1.13 without them. Beside the 1,000 held `AWAIT`s, one 1 MiB `PUT`
took 1.0 s.

#### Through a router

With `-routers 1`, the main job, the probes and the input all go to one router. Only the peer connections go to nodes.

```sh
export QUORATE=./quorate NODE_CORES=11-15 ROUTER_CORES=16-18 JOB_CORES=19
taskset -c 20-21 go run ./tests/interfacebench -executable tests/interfacebench/pin-cores.sh -dir D -routers 1 -duration 3s inputs
```

Commit `bc7fac3`, one run of each input on one cluster, with 5,000 writes/s on 900 connections. Three data nodes and a witness, the router,
the main job and the input each had their own cores. Every server had `GOMAXPROCS=2`, which it inherits from the tool's two cores unless that
variable is set. Other work shared the disk and the remaining cores, so p99 varied from 3 to 36 ms
without an input, and a ratio near 2 says little. **No process exited, no election occurred, and other users got no error.**
The router stayed under its target of 500 MiB, at 429 MiB or less. **8 of 36 inputs miss the target of twice the p99**, in bold.
[Newer figures](../docs/operations/monitoring.md#stages) come from other machines.

| Input | Clients | p99 without / with, ms | Router cores | Router MiB |
|---|---|---|---|---|
| Idle HTTP connections | 18,000 | 14.2 / 23.6 | 0.85 | 212 |
| Idle RESP connections | 18,000 | 14.8 / 12.4 | 1.03 | 295 |
| Idle peer connections | 1,100 | 13.4 / 12.5 | 0.66 | 285 |
| Idle connections of one user | 18,000 | 21.0 / 23.0 | 1.27 | 230 |
| Incomplete HTTP headers | 18,000 | **11.9 / 260.1** | 1.51 | 417 |
| Incomplete small HTTP bodies | 18,000 | **14.5 / 47.1** | 1.03 | 264 |
| Incomplete 8 MiB HTTP bodies | 80 | 13.2 / 15.9 | 0.69 | 195 |
| Incomplete 8 MiB commands | 80 | 12.4 / 11.6 | 0.68 | 307 |
| 9 million operations, no rights | 4 | 10.9 / 11.8 | 0.63 | 143 |
| 9 million operations, write right | 4 | 11.9 / 10.2 | 0.64 | 156 |
| 8 MiB ADMIN arguments | 4 | 9.3 / 10.2 | 0.64 | 278 |
| Wrong passwords, one name | 50 | 20.5 / 11.4 | 0.63 | 155 |
| Wrong passwords, the main user | 50 | 10.8 / 11.6 | 0.64 | 160 |
| Wrong passwords, random names | 50 | 12.2 / 21.5 | 0.72 | 159 |
| Denied ADMIN | 8 | 8.7 / 12.3 | 0.97 | 163 |
| ADMIN status | 200 | 13.6 / 10.8 | 0.77 | 180 |
| Metrics scrapes | 200 | 11.0 / 15.7 | 0.92 | 170 |
| Many metrics scrapes | 18,000 | 9.7 / 18.4 | 1.10 | 316 |
| 39 held AWAITs each, one replica paused | 4 | 9.3 / 10.8 | 0.67 | 168 |
| Idle feed consumers | 10,000 | **13.1 / 98.3** | 0.69 | 352 |
| Consumers of a busy table | 50 | **14.8 / 32.0** | 1.04 | 233 |
| Slow readers of 2 KB rows | 100 | 21.2 / 12.2 | 0.82 | 317 |
| Slow readers of 1 MiB rows | 100 | **8.3 / 20.7** | 0.71 | 395 |
| Consumers that fetch one 1 MiB change | 2,000 | **4.7 / 45.1** | 1.99 | 351 |
| Consumers that wait for 1 MiB changes | 2,000 | 5.7 / 8.6 | 0.71 | 362 |
| Consumers of distinct 4 MiB pages | 2,000 | **5.0 / 42.0** | 1.99 | 346 |
| Slow consumers of 4 MiB pages | 500 | **6.0 / 55.8** | 1.99 | 317 |
| Pipelined LOSSES | 100 | 5.1 / 10.0 | 0.91 | 320 |
| Many ADMIN reports | 5,000 | 5.0 / 5.2 | 0.46 | 317 |
| 1 MB ADMIN arguments | 1,000 | 4.7 / 5.8 | 0.60 | 353 |
| 1 MB commands of 1,000 arguments | 1,000 | 3.5 / 2.9 | 0.43 | 225 |
| 1,000 pipelined ADDs on 1 MiB | 10 | 18.7 / 28.4 | 0.70 | 217 |
| 5,000 distinct weak scopes | 5 | 6.1 / 8.7 | 0.33 | 257 |
| 1,000 held AWAITs each, one replica paused | 100 | 6.1 / 8.1 | 0.36 | 375 |
| Overwrites of 3,000 waiting keys, one replica paused | 100 | 35.8 / 6.3 | 0.47 | 429 |

The router serves no `/v1`, so it closes the connections with 8 MiB bodies or 9 million operations after their header. Another user's first
login took up to 1.1 s beside the wrong passwords, and `/readyz` up to 2.2 s beside the 18,000 scrapers.

### Known gaps

- A reply above 16 KiB costs a second round trip to the leader, unless the connection has just had one of that size. HTTP always pays it.
- Small writes share the log with large ones, so a flood of large writes delays them by the disk's time for 8 MiB per flooded node.
- While 8 MiB of a user's large reads wait for uncommitted writes, that user's other large reads on the node wait too.
- A `RANGE` passes recently deleted rows until a compaction removes them: 30 to 100 ms for 500,000 rows.
- A `CHANGES` that waits for its turn holds up to 16 KiB. Only the number of connections bounds the sum.
- More incomplete HTTP requests than a router has descriptors replace each other, and delay its clients. Keep `--http` from untrusted networks.
- While a router is out of descriptors, a flood from the same address can close a connection before its login begins, or during the login of the flood's own user.
- One user's large `CHANGES` pages can saturate a router that has two cores.
- A router's move resends the `AWAIT`s that it holds, and their earlier attempts stay at the leader until their timeout.
- A connection's first 128 KiB of large commands are not paced.

## Overload

The leader's replies carry *credits*: each user of a node or [router](../docs/operations/deploy.md#router) may have about 200 ms of its own work in the cluster. That time shrinks while
requests queue for the sequencer, and once the leader's budget for unapplied writes, unreplicated log or compactions is half full. Suspended writes and reads that wait
for a slow reader use no credit. A user with more than 16 busy routers sends larger batches: 200 routers send one each 15 ms. Further requests wait in the process that holds the client's connection, and only that process refuses them.

| Connection | Sends | Under overload |
|---|---|---|
| Closed loop | One request at a time, or a pipeline of a fixed depth | Waits, in its socket or in the server. After 4.5 s in the server it gets `REFUSED overload` |
| Open loop | More requests whenever replies are late | Waits too, until its user's backlog holds a second of work and still grows. Then the excess gets `REFUSED overload` at once |
| Pool with a timeout | One request at a time, then closes, dials and resends | Gets `REFUSED overload` after a quarter of its timeout in the server |

A write with its own `ID` gets [`UNKNOWN`](../docs/reference/commands.md#errors) in place of `REFUSED`. The backlog of a stall or a leader change starts no refusals.

When at least 16 connections abandon an eighth of their user's backlog within a second, their unsent requests are dropped. If their resends are abandoned too,
the server takes the age of those for the timeout. The limit applies to all of that user's requests, and doubles every 4 s without such timeouts. So give
clients with very different timeouts different users. Otherwise a client that closes only its sending half is served.
TLS handshakes yield to established connections.

| Metric; a router's start with `quorate_router_` | Meaning |
|---|---|
| `quorate_backlog` | Requests that use or await credit; each 2 KiB or 8 operations count as one more |
| `quorate_paused_connections` | Closed loops that are not being read |
| `quorate_shedding` | 1 while any user's open loops are refused |

- While it sheds, a node reads at most 8,000 sockets a second per core, so with few cores any client can wait about 0.5 s to be read.
- A server that lacks the CPU time even to read its input cannot refuse it.
- A pipeline counts as an open loop if it connects while a backlog is over 1 s.
- [Memory shares](../docs/reference/limits.md#shared-limits) still apply to every client.

`tools/peerbench/scripts/run-overload.sh` offers twice the peak to three nodes of two cores each. Three runs of 5 s on a 32-core
AMD EPYC VM, after 4 s of the same load; the peak is a closed loop of 3,000 requests:

| Clients | Peak, writes/s | Goodput, of the peak | Time to an error, p99 in ms |
|---|---|---|---|
| 18,000, through three routers with their own cores | 114,000, 91,000, 85,000 | 95%, 113%, 115% | 108, 74, 87 |
| 1,000, direct | 68,000, 67,000, 59,000 | 91%, 115%, 118% | 215, 103, 516 |
| 18,000, direct | 80,000, 81,000, 62,000 | 93%, 115%, 87% | 721, 705, 795 |

The direct runs shared the VM with other work. This table predates the credits.

### Recovery with connection pools

```sh
go build -C tests/stockclients -o /tmp/overload ./overload
taskset -c 2-6 /tmp/overload -quorate ./quorate -node-cores 0 -router-cores 1 -verbose
```

200 go-redis pools of 10, with passwords and default retries, offer 70% of the capacity through a router on one core. Three data nodes share another,
and each transaction has 128 `PUT`s. The target is 95% of the load as goodput within 3 s, or 5 s with TLS.
These are three runs of each case at commit `3e382c9`, on 8-core VMs with up to two cores of steal, where the capacity was 2,600 to 6,100 a second. A cell has the
start of the first second that reaches 95%, counted from the end of the fault or the kill of the leader, and then the worst second from there to the tenth.

| Timeout | 2 s stall | Failover | 2 s at twice the capacity | With TLS: stall | Failover | Burst |
|---|---|---|---|---|---|---|
| 250 ms | 0–2 s, 30–99% | 0–1 s, 19–99% | 0–4 s, 9–19% | 2–6 s, 14–99% | 1–3 s, 17–99% | 1–5 s, 11–80% |
| 1 s | 0–4 s, 0–45% | 0–1 s, 64–99% | 0–2 s, 19–82% | 0–4 s, 47–99% | 0–1 s, 48–99% | 0–2 s, 0–80% |
| 3 s | 0 s, 56–84% | 1 s, 75–99% | 0 s, 41–61% | 0–1 s, 18–75% | 0–1 s, 32–99% | 0 s, 21–35% |

| Target | Measured |
|---|---|
| 95% within 3 s, or 5 s with TLS | 51 of 54 runs reached it, but **only 13 stayed there**: 10 failovers, 3 stalls and no burst. Without any fault (`-faults none`), eight of nine runs also had a second below 95%, and five below 65% |
| The same for 6,000 TLS connections with a 1 s timeout, after a 1 s stall | **Missed.** Of nine runs, three reached it within 5 s and one stayed there; three did not reach it in 10 s |
| A router under 500 MiB | 423 MiB at most |

The flags for 6,000 connections are `-pools 600 -operations 1 -preconnect -addresses 20 -fault-time 1s`. One core opens 1,030 to 1,340 TLS connections a second,
so reopening them takes 4.5 to 5.8 s of it. Give routers enough spare cores to reopen their connections, or clients a timeout that outlasts a failover.

### Isolation between users

The target is no error and at most twice the p99 for another user, beside each [input through a router](measurement-log.md#earlier-interfaces). On those VMs, with two
cores for the router, 27 of the 35 inputs ran three times and four once. Without an input, p99 varied from 4 to 103 ms. **Eight miss the target** in their median run:

| Input | p99 without / with, ms |
|---|---|
| Consumers of distinct 4 MiB pages | 5 / 40, 7 / 148, 14 / 78 |
| Consumers that wait for 1 MiB changes | 4 / 29, 9 / 42, 21 / 51 |
| 1,000 held `AWAIT`s each, one replica paused | 5 / 13, 6 / 27, 13 / 78 |
| 1,000 pipelined `ADD`s on 1 MiB | 4 / 23, 6 / 25, 11 / 47 |
| Consumers of a busy table | 4 / 9, 6 / 25, 10 / 56 |
| Many `ADMIN` reports | 14 / 35 |
| 1 MB `ADMIN` arguments | 4 / 7, 6 / 15, 22 / 48 |
| Slow consumers of 4 MiB pages | 6 / 12, 10 / 20, 15 / 44 |

- Incomplete HTTP headers gave 8 to 37 ms, against 31 to 65 ms in their controls, which shows neither a miss nor a pass.
- Beside 18,000 idle connections, the machine ran out of local ports. That failed some dials of other users, and ended four series early. A fifth ended when the router closed a new connection of another user.
- The sequencer takes turns by stream, not by user, so a user on many routers gets more of them.

## One store at three sizes

`BenchmarkStore` on a disk, with 3 GiB of memory and four threads of an overloaded machine, so times are rough. Keys have 128 random bits, and 30% of updates pick
uniformly among all rows. [The journal](store-at-scale.md) has the method.

| Rows loaded | 2 million | 11 million | 60 million | 2 billion [E] |
|---|---|---|---|---|
| Disk at the end | 1.9 GB | 5.2 GB | 23 GB | 1.2 to 1.6 TB |
| CPU per write, with compactions | 3.5 µs | 7.5 µs | 15 to 19 µs | 28 to 45 µs |
| Bytes written per write, since the start | 278 | 361 | 520 | 1,000 to 1,900 |
| File reads per write | 0.005 | 0.035 | 0.018 | 2.3 |
| Open the store | 2.5 s | 3.2 s | 9 to 12 s | 15 s or more |
| Row filter ready | 2.5 s | 12 s | 54 to 89 s | 30 to 50 minutes |

A key's 45 bytes were written 1.1, 2.2 and 2.4 times in the three levels. At 2 TB there are five, the last three at 2.4 to 6.5 each, and a value's 265 bytes are written
2 to 3.3 times [E]. Compactions begin to rewrite values after 200 flushes, which these runs did not reach; a model at 1/128 scale gives the CPU and the reads of the last column.

Opening mostly loads request IDs: 75 million in the largest run. A node serves before its row filter is ready, but `IFABSENT` then reads a disk.

## Cost of backups

Three runs of `tools/peerbench/scripts/run-recovery.sh` on [one machine](measurement-log.md#earlier-one-machine), at 40,000 writes/s for 10 s each. Alone, p99 was 12.5, 11.4 and 10.9 ms.

| Beside the load, on the same machine | Change of p99 | Target: under 20% |
|---|---|---|
| The archiver | +3%, −12%, −8% | Met |
| Repeated backups | +4%, +6%, +16% | Met |
| Repeated full exports | +22%, +20%, +16% | **Missed** in two runs |

A restore replayed 565,000, 623,000 and 530,000 entries/s.

## Simulator

Of 106,020 seeds at commit `b9189f4`, none fails: 105,347 pass every check, and 673 end in need of `recover` and skip some.

The table counts the paths that 480,000 seeds reached at the earlier commit `03ba470`.

| Path | Event | Times | Seeds |
|---|---|---:|---:|
| A write leader was elected | `leader_elected` | 1,791,668 | 480,000 |
| A failover fenced tables | `fence_created` | 301,456 | 225,555 |
| An acknowledged write was merged from an orphan log | `acknowledged_write_merged` | 359,919 | 74,819 |
| An acknowledged write was lost with its disks, and reported | `acknowledged_write_lost_with_its_disks` | 78,712 | 21,244 |
| A receipt named at most half of the data nodes | `receipt_without_majority` | 5,808,663 | 326,310 |
| An abort record was logged | `abort_logged` | 1,738,796 | 297,867 |
| The overlay spilled to disk | `overlay_spilled` | 3,044,848 | 240,574 |
| The leader accepted a batch's hints | `read_hints_used` | 7,667,881 | 293,578 |
| A pipelined command was overtaken | `gateway_resend_overtaken` | 1,341,333 | 217,754 |
| A waiting write was suspended | `write_suspended` | 346,059 | 152,440 |
| A node rejected its disk | `disk_rejected` | 172,837 | 117,710 |
| A node was rebuilt from a checkpoint | `rebuild_finished` | 176,971 | 108,755 |
| A checkpoint transfer resumed | `rebuild_resumed` | 35 | 33 |
| A crash interrupted a log operation | `log_operation_interrupted` | 89,485 | 65,600 |
| A leader resigned because its disk stalled | `resigned_stalled_disk` | 6,576 | 6,226 |
| The seed [ended in need of `recover`](../docs/reference/limits.md) | `ended_without_log_grant` | 437 | 437 |

## Fault suite

At commit 80ed72b, `--duration 5m --set request_id_retention=5s --seed 578759220` ran every scenario on one VM with 8 vCPUs, with nine data
nodes and a witness. **No promise was violated** in 947,000 replies, and no limit was exceeded. The longest gap was 400 ms when one node failed (limit 600 ms),
and 495 ms when a minority did (limit 1 s).

### Under heavy load

This run used only the scenarios in its table, and one user. The 30-minute command above, at commit cf44755 with seed
2403123930, ran nine data nodes, the witness and the clients on one shared
VM with 32 vCPUs. **No promise was violated** in 97 million replies, 167 scenarios and 141 epochs. The run left 15 GB on disk, and
the final scan and check took 3 minutes.

| | |
|---|---|
| Rate | 24,300 receipts/s of 40,000 writes/s offered. Of all write attempts, 24% were refused, 9% failed their condition and 5% lost their connection |
| Lost with destroyed disks, all reported | 2,241 receipts under `ASYNC`, 1,867 under `ANY 2 CLUSTER` and 686 under a rule of one group. None under a cluster majority |
| Resends more than a minute late | 179,250 |
| Porcupine | 264,585 of 2.9 million key groups; a shard's searches stop after 20 timeouts |

| Scenario | Runs | Median gap, ms | Longest gap, ms | Error replies |
|---|---|---|---|---|
| `bandwidth` | 8 | 50 | 490 | 959 |
| `delay` | 7 | 12 | 39 | 0 |
| `destroy-group` | 7 | 303 | 355 | 313 |
| `destroy-leader` | 7 | 247 | 447 | 283 |
| `destroy-minority` | 7 | 358 | 535 | 404 |
| `kill-all` | 7 | 4,174 | 26,935 | 201,475 |
| `kill-group` | 8 | 501 | 597 | 866 |
| `kill-leader` | 7 | 371 | 435 | 382 |
| `kill-minority` | 7 | 75 | 479 | 176 |
| `kill-successor` | 8 | 483 | 541 | 856 |
| `loss` | 7 | 45 | 89 | 0 |
| `old-disk` | 8 | 313 | 477 | 532 |
| `overlapping` | 8 | 984 | 13,470 | 4,432 |
| `partition-group` | 7 | 321 | 474 | 473 |
| `partition-leader` | 7 | 295 | 384 | 371 |
| `partition-one-way` | 8 | 43 | 143 | 11 |
| `pause-leader` | 7 | 374 | 466 | 270 |
| `pause-minority` | 7 | 36 | 473 | 25 |
| `replace-member` | 7 | 47 | 103 | 14 |
| `slow-disk` | 7 | 36 | 200 | 0 |
| `stop-leader` | 7 | 51 | 84 | 80 |
| `switchover` | 7 | 35 | 109 | 0 |
| `wipe-node` | 7 | 71 | 479 | 72 |

The gaps of `kill-all` and `overlapping` include restarts. In this run a node needed 2 to 7 s to load its request IDs, or 12 to 25 s
if it first waited for a compaction. Commit 4b2cbcd removes that wait. A 9-minute run with it (c20ad1e, seed 3255877264) violated no
promise in 27.8 million replies, and its longest gap in five `kill-all` scenarios was 6.2 s.

Shorter runs on two to six data nodes, with and without a witness, a relay and up to 30 ms between groups, also found no violation.

At commit d3c102d, with each node on its own VM and 20,000 writes/s offered, that check lost none of 1.29 million receipts (seed 330068523). The leader was one of the
two that stayed down. Writes stopped for 6.7 s, the restart included.

At commit c20ad1e, on [separate machines](measurement-log.md#earlier-separate-machines) with TLS, a run of 150 s violated no promise in 4.9 million replies, at 17,200
receipts/s (seed 1249676851). It had 2% packet loss with reordering, the leader's machine destroyed and replaced, power loss on all ten nodes
within one second, and a partitioned group. The longest write gap, 4.3 s, was the power loss with its restart.

## The published comparison of 0.4.0 with 0.3.0

0.3.0 alternated with 0.4.0 on one otherwise idle machine, with nine data nodes and a witness: `quorate bench run` against `quorate dev --no-proxy`. The first load has six routers,
and `--rate 40000 --burst 90000@8s+8s`; the others have two routers and `--keys 100000`. Peaks and distances between groups were not measured.
Every answer check passed. Requests failed only in the run marked ∞, which had 26% steal. In [another set](#cost-of-040) of the first load, both releases refused writes under heavy steal.

| Load | Measure | 0.4.0 | 0.3.0 |
|---|---|---|---|
| `strict`, 40,000 writes/s with 8 s at 90,000, 60,000 connections, 24 s | p50 | **7.0, 9.1, 8.1** | 28.9, 6.9, 6.9 |
| | p99 | 19, 27, 28 | ∞, 24, 38 |
| | Strict, % | 99.98, 98.97, 99.00 | 63.84, 99.27, 98.56 |
| | Busy cores | **15.3, 14.8, 15.5** | 13.2, 14.1, 14.3 |
| `strict`, 40,000 writes/s, 6,000 connections, 15 s | p50 | **6.1, 7.5, 7.1** | 5.8, 5.3, 6.3 |
| | p99 | **14.2, 17.7, 16.6** | 13.6, 11.9, 14.2 |
| `group_strict`, 10,000 writes/s, 1,000 connections, 6 s | p50 | **6.8, 6.6, 6.1** | 5.6, 5.3, 5.0 |
| | p99 | 12.0, 11.7, 10.6 | 23.3, 10.5, 10.2 |

In the simulator, with 30 ms between groups, a `group_strict` write takes up to 33.9 ms instead of under 7.5.

## The first build of 0.5.0

`docs/results.md` has the runs of 729b04b4 against bbe9588a. The commit has final errors, the pinned versions and requests that pass a slow read, but not the batched reads. Their gains were not
separated. The first run of 0.4.0 had 6.6% steal, and p99s of up to 1,147 ms in 100 ms intervals far from either fault. No run of 729b04b4 had an interval above 58 ms away from the leader's death. Each run had one election after the first, so no leader resigned needlessly at the full rate.

## With the value log as the only layout

`docs/results.md` has the runs of c40e1154 against bbe9588a. The earlier figures that they replace, each from three runs of the same job:

| Build | p50 | Worst window at the failover | CPU per write, µs | Steal, % |
|---|---|---|---|---|
| 729b04b4, blob files | 6.3, 5.6, 5.6 | 918, 467, 459 | 176, 173, 173 | 1.3, 0.4, 0.3 |
| f7245eaf, blob files | 12.3, 7.7, 5.6 | ∞ with 288,276 refusals, 1,540, 516 | 186, 168, 173 | 10.1, 6.2, 0.1 |
| f7245eaf, value log | 6.9, 5.7, 5.2 | 311, 254, 291 | 160, 161, 157 | 5.5, 0.2, 0.1 |

So all later work on the leader and the routers left the CPU per write of a 90 s run where the value log had put it. Runs of 5 to 10 s show 137 to 145 µs, before the store's background work starts.

The two layouts on three nodes of 700 MiB at 5a71f098, with 12 million rows and 60,000 writes/s across a switchover; and one store of 11 million rows in 480 MiB at 877f6f12:

| Measure | Value log | Blob files |
|---|---|---|
| p99; worst window | 15, 16, 17; 29, 41, 49 | 598, 225, 47; ∞ with 30,257 refusals, 1,114, 672 |
| CPU per write outside the generators, µs | 150, 156, 157 | 237, 241, 203 |
| One store: CPU per cold read, µs | 29.6, 28.2, 30.3 | 307, 341, 310 |
| Other CPU per write, µs; bytes written | 12.8, 10.8, 11.6; 575, 502, 502 | 27.5, 27.0, 26.7; 954, 859, 917 |
| Scan in key order, 1,000 rows/s | 176, 160, 156 | 570, 645, 598 |

At 29a3bb64 with the value log, one run of 28 s under each replica fault had worst windows of 31 (kill), 26 (pause), 34 (slow link), 31 (slow disk), 28 (bandwidth cap) and 27 ms (flapping).
In the slowest 1%, 6 to 7 ms were spent behind earlier requests of the same client.

## Tests that failed on a starved machine

- `TestEveryConsumerGetsExactlyItsChanges` needs 23 s of its 60 under the race detector, because a cache of one chunk decodes the log for each change. Its timeout is now per change.
- `TestExportNamesTheRefusedRenewalOfItsExpiredSnapshot` assumed that its snapshot had an age above 0 when the export renewed it. It now waits for that. Neither replacement has had a second review.
- `TestUnresponsiveGatewayCausesResendsWithSameID` failed in two runs under the race detector, at a load average of up to 230 and with 46% steal. Its clients resend after 400 ms, and its mock gateways did not recover within 20 s. That resembles F69. It passes by itself, and is unchanged.
- In the second of those runs, four concurrent cases of `TestOneDiskFaultAbandonsNoAcknowledgedWrite` did not reach a leader without a fence in time. Their nodes logged that the round trip was too long for the lease. I infer starvation, and the test is unchanged.
- `TestUndoneRevocationDeniesNoWaitingRead` did not wait until its `CHANGES` was blocked. By my reading, one that starts after the right has been granted again rightly keeps blocking. The test now waits; that has had no second review.

## First runs of the new features on 32 cores

Single runs at ff8ffa6c on tmpfs, with nine data nodes and six routers unless stated.

| Load | Target | Measured | Steal, % |
|---|---|---|---|
| `--workload documents` at 90,000 writes/s, 60,000 connections, 20 s | All served | **56,200/s served, 810,357 refusals.** 368 µs a write; `prefetch` took 31 ms on average | 2.2 |
| The same with `--hot-key-share 1` at 20,000/s, 10 s | 20,000/s | All served; p99 12 ms | 0.1 |
| Three data nodes, pipelined, three runs of 8 s | 500,000/s | **375,000, 351,000 and 361,000/s** | 1.5 to 3 |
| `import` of 2 million rows of 1 KB | 200,000/s | **179,000/s** | Not recorded |
| 2,000 feed consumers at 40,000 writes/s | p99 of 100 ms | **171 ms;** the writes' own p99 was 161 | Not recorded |

## The sweep of disk faults under the race detector

With about 50% steal, nearly every case of `TestOneDiskFaultAbandonsNoAcknowledgedWrite` timed out: 32 clusters of six nodes shared one process, and a node took up to 20 s to start.
A profile had 75% of the samples in the kernel's cross-CPU calls and spin locks. The sweep now runs six clusters at a time, with the same cases and timeouts. I did not find which mapping calls cause that. It did not end the failures: see [F604](bugs/f604-fence-stays-in-the-disk-fault-sweep.md).
`TestInterruptEndsACommandThatWaitsForStandardInput` assumed that `import` commits a transaction before it reads on, which the parallel import does not. It now waits for that commit. Neither change has had a second review.

## The published runs of 0.5.0

Two 32-core machines, on tmpfs. The six faults ran at 1395c07a, as five calls of `run-faults.sh` with `REPETITIONS=2`. No run is omitted, and none had an error or a failed check.

| Fault | Run | p50 | p99 | Worst window | Strict, % | Steal, % |
|---|---|---|---|---|---|---|
| Kill | 1 | 7.2 | 37.9 | 54.3 | 95.64 | 3.5 |
| Kill | 2 | 5.5 | 17.9 | 22.5 | 88.85 | 0.1 |
| Kill | 3 | 4.9 | 14.2 | 20.7 | 100 | 0.2 |
| Kill | 4 | 5 | 15.1 | 21.5 | 100 | 0.3 |
| Kill | 5 | 12.3 | 36.9 | 53.2 | 100 | 22.9 |
| Kill | 6 | 12.7 | 42.5 | 75.8 | 93.91 | 22.7 |
| Kill | 7 | 10.1 | 60.9 | 105.5 | 98.62 | 18.6 |
| Kill | 8 | 11 | 32 | 44 | 96.61 | 20.2 |
| Kill | 9 | 13.2 | 41.5 | 49.7 | 100 | 22.5 |
| Kill | 10 | 12.5 | 47.1 | 98.3 | 87.68 | 20.5 |
| Pause | 1 | 6 | 18.9 | 30.5 | 100 | 1.3 |
| Pause | 2 | 5.3 | 15.5 | 21.5 | 100 | 0.1 |
| Pause | 3 | 4.9 | 14.1 | 20 | 100 | 0.1 |
| Pause | 4 | 9.3 | 29.4 | 38.4 | 100 | 16.9 |
| Pause | 5 | 11.8 | 45.1 | 97.3 | 100 | 22.5 |
| Pause | 6 | 5.5 | 16.6 | 27.1 | 100 | 1.2 |
| Pause | 7 | 9 | 32.8 | 67.6 | 99.91 | 17.7 |
| Pause | 8 | 8.1 | 22.8 | 28.9 | 100 | 15.5 |
| Pause | 9 | 11.6 | 36.9 | 60.9 | 100 | 23.2 |
| Pause | 10 | 11.9 | 32 | 35.3 | 100 | 22.3 |
| Slow disk | 1 | 5.8 | 19.5 | 25.1 | 100 | 0.2 |
| Slow disk | 2 | 5.6 | 17.2 | 22.5 | 100 | 0.1 |
| Slow disk | 3 | 5.3 | 15.7 | 21.8 | 100 | 0.1 |
| Slow disk | 4 | 9.6 | 24.6 | 26.6 | 100 | 20.2 |
| Slow disk | 5 | 11.5 | 102.4 | 174.1 | 98.34 | 22.4 |
| Slow disk | 6 | 6 | 20.5 | 25.9 | 100 | 3.1 |
| Slow disk | 7 | 11.4 | 35.3 | 60.9 | 100 | 22.4 |
| Slow disk | 8 | 6.1 | 18.2 | 24.1 | 100 | 3.2 |
| Slow disk | 9 | 9.6 | 27.1 | 37.4 | 100 | 20.2 |
| Slow disk | 10 | 14.5 | 60.9 | 123.9 | 100 | 21.4 |
| Slow link | 1 | 5.6 | 15.6 | 21 | 100 | 0.5 |
| Slow link | 2 | 5.7 | 15.7 | 21.2 | 100 | 0.1 |
| Slow link | 3 | 24.3 | 85 | 120.8 | 99.43 | 25 |
| Slow link | 4 | 30.5 | 86 | 109.6 | 93.51 | 25.2 |
| Slow link | 5 | 12 | 34.8 | 43 | 99.97 | 19.4 |
| Slow link | 6 | 14.5 | 36.9 | 43 | 100 | 20.2 |
| Slow link | 7 | 5.7 | 16 | 19.5 | 100 | 0.7 |
| Slow link | 8 | 17.2 | 44.5 | 52.7 | 98.75 | 22.4 |
| Slow link | 9 | 6.9 | 24.3 | 36.4 | 99.93 | 5.4 |
| Slow link | 10 | 13.1 | 38.4 | 49.2 | 99.89 | 18.8 |
| Bandwidth cap | 1 | 5.7 | 16.6 | 23.8 | 100 | 0.2 |
| Bandwidth cap | 2 | 6 | 17.7 | 24.1 | 100 | 0.3 |
| Bandwidth cap | 3 | 17.9 | 49.7 | 71.7 | 98.63 | 25.1 |
| Bandwidth cap | 4 | 17.7 | 52.2 | 79.9 | 99.05 | 24.1 |
| Bandwidth cap | 5 | 13.6 | 45.6 | 95.2 | 100 | 22.5 |
| Bandwidth cap | 6 | 16 | 46.6 | 62.5 | 99.48 | 22.7 |
| Bandwidth cap | 7 | 13.2 | 47.6 | 84 | 100 | 19.9 |
| Bandwidth cap | 8 | 16.3 | 42.5 | 52.2 | 100 | 22.6 |
| Bandwidth cap | 9 | 5.7 | 16.4 | 23.6 | 100 | 0.1 |
| Bandwidth cap | 10 | 15.9 | 43.5 | 54.3 | 100 | 22.9 |
| Flapping | 1 | 5.5 | 15.6 | 20.5 | 100 | 0.2 |
| Flapping | 2 | 5.5 | 15.7 | 20.7 | 100 | 1.6 |
| Flapping | 3 | 18.9 | 72.7 | 118.8 | 98.11 | 25.5 |
| Flapping | 4 | 20.7 | 60.9 | 74.8 | 99.85 | 21.3 |
| Flapping | 5 | 13.2 | 36.9 | 56.8 | 100 | 21.4 |
| Flapping | 6 | 15.6 | 41.5 | 48.6 | 100 | 19.4 |
| Flapping | 7 | 13.7 | 39.4 | 50.7 | 100 | 21.9 |
| Flapping | 8 | 16.9 | 51.2 | 68.6 | 99.68 | 22.9 |
| Flapping | 9 | 9.9 | 30.7 | 37.4 | 100 | 14.5 |
| Flapping | 10 | 18.4 | 50.2 | 60.9 | 99.97 | 22.4 |

Five of the ten kills had under 97% strict receipts: four second kills on their cluster, and the first run of all. The cause was not examined.
At the same commit, TLS had worst windows of 68.6 and 51.2, 99.82 and 99.89% strict receipts, and 69 µs a write in the routers. Documents took 265 µs a write at 70,000/s and 288 at 90,000, with 83 and 75% strict receipts.

The 90 s runs alternated bbe9588a with fe894022. Their p99.9 was 508, 434 and 340, against 217, 236 and 197. The worst window of the first run of 0.4.0 began at 71.5 s.
The timeline has 100 ms intervals, so the worst 1 s p99 before the kill was not recorded; the worst interval is its upper bound.

| Measure | This release | 0.4.0 |
|---|---|---|
| p50 | 6.1, 6.3, 5.1 | 8.1, 7.7, 5.8 |
| p99, including the failover | 18.4, 18.9, 15.1 | 186, 156, 40 |
| Median of the 100 ms intervals' p99 | 15.6, 16.1, 13.1 | 17.2, 16.3, 13.2 |
| Highest p99 of any 100 ms in the first 50 s | **32, 40**, 26 | 65, 72, 36 |
| The same from the pause to 15 s after it | **32, 40**, 26 | 41, 26, 27 |
| Worst window; at the failover, except in 0.4.0's first run | 256, 279, 242 | 803, 680, 541 |
| Write gap | 188, 207, 180 | 185, 204, 227 |
| Strict receipts outside the faults, % | 100, 100, 100 | 99.99, 100, 100 |
| CPU per write outside the generators, µs; the target is 115 | **142, 146, 131** | 201, 186, 183 |
| Steal, % | 1.4, 0.3, 0 | 0.6, 2.2, 0 |

0.4.0 ran with `--skip-cluster-checks`, which omits the final scans of all rows.

## Figures of earlier builds

The first two sections are of development builds of 0.5.0. The others are of 0.3.0 unless they name another release, and † marks a still earlier build.

### Earlier: The main job on tmpfs

One machine, six routers, 90 s. A sync on tmpfs is free. A replica is paused from 15 to 19 s, and the leader is killed at 55 s. The releases alternated, each with its own generator.
No request failed, and every answer check passed.

```sh
quorate dev --dir /dev/shm/q --no-proxy --routers 6 --set log_retention=256MiB &
quorate bench --dir /dev/shm/q --connections 60000 --rate 90000 --duration 90s --warmup 3s --fault 'pause replica@15s+4s' --fault 'kill leader@55s+5s'
```

| Measure | This release | 0.4.0 |
|---|---|---|
| p50 | 5.3, 5.1, 4.7 | 11.6, 6.5, 6.0 |
| p99, including the failover | 15.6, 15.2, 14.2 | 447, 27, 45 |
| Highest p99 of any 100 ms from the pause to 15 s after it | 29, 27, **32** | 77, 28, 28 |
| Worst window, at the failover | 258, 238, 211 | 1,016, 336, 508 |
| Write gap | 209, 200, 171 | 201, 180, 266 |
| Strict receipts outside the faults, % | 100, 100, 99.99 | 90.17, 99.95, 100 |
| CPU per write outside the generators, µs; the target is 115 | **162, 161, 156** | 186, 181, 184 |
| Steal, % | 1.9, 1.1, 0.1 | 8.6, 0.8, 0.3 |

0.4.0 ran with `--skip-cluster-checks`, which omits the final scans of all rows.

### Earlier: Large data on three nodes

`run-large.sh`: three data nodes on one disk, four routers, and a switchover halfway through 30 or 50 s. The 18 million rows took 9 to 14 GB. [The journal](large-data-after-the-budget.md) has every run and the profiles.

| Rows | Memory, MiB | Writes/s | p99 | Refusals | Steal, % |
|---|---|---|---|---|---|
| 200,000 | 700 | 60,000 | 17, 15 | None | 0.9, 0.1 |
| 18 million | 700 | 60,000 | **207, 25** | None | 8.7, 0.1 |
| 18 million | 700 | 90,000 | **182, 332** | None; **11,834** | 0.3, 0.4 |
| 18 million | 1,500 | 90,000 | 21 | None | 0.2 |

With 700 MiB, the record index has room for only half of those rows. The journal has the costs of [one store](value-log.md).

### Earlier: Separate machines

The model sends the same traffic and syncs without a database. The first two sets alternated 0.2.0 with a build that predates the present admission, monitor and reads.

| Set | Measure | Quorate | 0.2.0 | Model |
|---|---|---|---|---|
| One starved replica, 150 s † | p99 | 45, 100, 110 | 168, 113, 152 | |
| | Strict, % | 5, 0.5, 8 | 1, 0.2, 45 | |
| Noisy, 300 s † | p99 | **393, 254**, with 106,449 and 19,380 refusals at the start | 120, 94 | 33 |
| | Strict, % | 96, 34 | 54, 28 | 95 |
| The present design, one starved replica, 70 s | p50; p99; worst window | 16; 47; 99, with no refusal | | |
| | Strict, % | 6 | | |

The targets, a strict share within 1 point of the model and twice its p99, are **missed** or not shown.

### Earlier: One machine

| Measure | Target | Quorate | 0.2.0 |
|---|---|---|---|
| 90 s with a paused replica: worst window | 30 | **∞, ∞, ∞** | 582, ∞, ∞ |
| The same: refusals, in 1,000 | 0 | **785, 315, 334** | 0, 422, 360 |
| The same: strict, % | 99.9 | **9, 42, 24** | 61, 15, 19 |
| The same: CPU per write, µs | 110 | **147, 152, 144** | 185, 178, 183 |
| Peak, direct, in 1,000/s | 300 | **99, 87, 90** | 113, 96, 103 |
| 256 puts in flight under `all`, in 1,000/s | | **37, 35, 38** | 52, 55, 56 |
| p99 at 100 writes/s, direct | 4 | **7.5, 6.5, 6.0** | 8.3, 8.3, 7.0 |

Both versions' 90 s runs waited mostly for the replicas' confirmations, although 15 s of syncs without a database had a p99 of 4.
On another VM, healthy runs of 18 s on earlier code had a p99 of 17, 15 and 15.

The worst window in 10 s under a replica's other faults †, with the CPU steal in brackets. The target of 30 was met **only with little steal, and never under the cap**. ∞ means refusals.

| Fault | Quorate | 0.2.0 |
|---|---|---|
| Kill | ∞ (38%), 24 (2%), 52 (13%) | ∞ (37%), 279 (24%), 34 (0%) |
| Slow disk | ∞ (31%), 28 (0%), 69 (4%) | ∞ (41%), ∞ (28%), 71 (0%) |
| Slow link | 106 (17%), 23 (0%), 91 (11%) | ∞ (30%), ∞ (33%), 27 (0%) |
| Bandwidth cap | 111 (17%), 50 (0%), 96 (9%) | ∞ (24%), 426 (23%), 166 (8%) |
| Flapping | 274 (17%), 23 (0%), 74 (9%) | 418 (16%), 631 (22%), ∞ (30%) |

Puts of 1 KB that all nine nodes sync †, in 1,000/s; medians of three. The target is three times Valkey.

| In flight | 256 | 2,048 | 16,384 |
|---|---|---|---|
| Quorate | **38** | 145 | 251 |
| Valkey 9.1 | 14 | 39 | 62 |

In earlier runs, PostgreSQL 18 peaked at 20, and etcd 3.4, which needs only a majority, at 26.

### Earlier: The monitor and the leader

![Latency, lag and the rule met while the leader's group is cut off](../docs/plots/network-split.svg)

| Situation | Target | One machine, 8,000 connections (`tools/flowcontrol/run-monitor.sh`) | Separate machines, with an earlier rule |
|---|---|---|---|
| Healthy: strict at 2,000; 40,000; 90,000 writes/s | 99.9% | 100 each; 100, **99.86**, 100; 100, 99.95, **99.52** | |
| Points lost against `monitor_policy=timeout` | 0.5 | At most 0.14 | 0.1 to **0.9** in replays |
| Stalls move between nodes | No hold | None | |
| A replica is paused, killed or delayed: skipped after | 25 | 20 to 25; once **30** in nine runs | 18 to **93** |
| Its link is capped | 25 | **26**, 25, **29** | |
| Timeouts per fault | 2,000 | 235 to 1,177 | |
| Lag swings: transitions a minute | 4 | 4 | 2 |
| A fault ends: strict after catch-up | 2 s; 15 s after repeated ones, or in 0.4.0 up to a minute after three in a minute | 1.0 s; 8 to 12 s | 0.7 to 1.0 s |
| The leader's link is 50 ms slower: handover | 5 s, no error | 2.7 s, no error | 3 s, no error |
| The leader gets a third; a fifth of its CPU | The same, for a quarter | 3 s, no error; 3 s, **11,000 to 29,000 errors** | |
| Handovers in 30 healthy minutes | None | None at 400 writes/s, on a shared machine | |

### Earlier: More data than memory

One run of the main job for 30 minutes on separate machines, with about 9 GB of rows and 900 MiB of memory per node, page cache included. Rows are steady, keys are UUIDs, and a tenth of them
are uniform over all rows. One node was wiped midway. [The journal](thirty-minutes.md) has the settings and the stages.

| Measure | Target | Measured |
|---|---|---|
| Success | 100% | **99.55%**. Refusals fell in three minutes, most of them while the wiped node caught up |
| p99 | 1.5 times the 47 with small data | **496**; the median was 34, half of it for cold reads |
| Store; memory | Under twice the rows, and level | 12 to 16 GB, with a level compaction debt; at most 690 MiB |
| Rebuild | 100 MB/s, and it catches up | 209 MB/s; streaming about 95 s after the wipe |

One store at three sizes, by `BenchmarkStore` with 3 GiB of memory and 15 million further writes; [E] is [extrapolated](store-steady-state.md):

| Rows loaded | 1.6 million | 9 million | 48 million | 2 billion [E] |
|---|---|---|---|---|
| Disk at the end | 5.5 GB | 7.2 GB | 21 GB | 1.0 to 1.3 TB |
| CPU per write, µs | 6.3 | 9.0 | 12.7 | 20 to 45 |
| Bytes written per write | 446 | 644 | 788 | 1,400 to 1,800 |
| File reads per write | 0.36 | 0.66 | 0.56 | 0.6 to 2 |
| Open; row filter ready | 1.9 s; 5 s | 3.7 s; 10 s | 10.4 s; 37 s | 15 s or more; 20 minutes |

[Long operations](long-operations.md) and [rebuilds](rebuild-convergence.md), with all nodes on four shared cores and about 1 GB each:

| Operation | Speed | p99 during it; the rebuild's target is 1.2× |
|---|---|---|
| Rebuild; across 30 ms (target 100 MB/s) | 162 to 203; 177 to 190 MB/s | 1.7×, **missed**; not measured |
| `verify`; backup; restart | 18 to 28; 13 to 22; 2 to 7 s | 0.8 to 1.5×; 1.0 to 1.6×; 0.7 to 1.3× |
| Table drop; mass expiry | 0.1 s; 30,000 rows/s | 1.4 to 2.8×; 1.0 to 2.5× |

### Earlier: Overload and isolation

With go-redis pools at 70% of capacity, and by `quorate bench interference --routers 1`, on five cores of a shared machine with CPU steal.

| Target | Measured |
|---|---|
| 95% goodput within 3 s of a stall, failover or burst; 5 s with TLS | Reached in 24 of 24 runs. **6 had a later second below it**, down to 84%, as had 1 of 6 without a fault |
| The same for 6,000 TLS connections on one router core | **Missed in 3 of 3**, with 18 cores for the clients: 53, 91 and 81% in the tenth second |
| A router under 500 MiB | 435 |
| No error for another user beside an input that exhausts a limit | None in 61 runs of 35 inputs |
| That user's p99 at most doubles | **Missed for 4 of 35**: pipelined `ADD`s 3.4 times, held `AWAIT`s 3.2, waits for 1 MiB changes 2.2, a busy table's consumers just over 2. 4 MiB pages: 1.2. These are medians of three runs; 22 inputs ran once |

### Earlier: Operations

At 40,000 writes/s.

| Measure | Target | Measured |
|---|---|---|
| Change of p99 beside the archiver; backups † | Under 20% | +3, −12, −8%; +4, +6, +16% |
| Beside full exports, without a limit on their rate † | Under 20% | **+22, +20**, +16% |
| Replay of an archive, 1,000/s † | 300 | 565, 623, 530 |
| Strict share after `scope advise`, against its prediction, at 1,000 writes/s | 0.5 points | 0.14 to 0.32 in six pairs; **up to 5.7** on a busy machine |
| Rolling upgrade, back and forward, on separate machines | No error; gap 100 | No error. In six handovers, a router's median gap was 63, 67, 93, **137, 258 and 285**, and the longest **587** |
| The same on one machine with about 20% steal | The same | **464,802 and 148,217 refusals; gaps of 369 and 190** |

### Earlier: Interfaces

Medians of one request at a time †, by `quorate bench interfaces` on three nodes of a shared machine. The command line includes the start of its process.

| Request | RESP | HTTP | Go client | Command line |
|---|---|---|---|---|
| `GET`, 200 B | 0.75 | 1.3 | 0.9 | 41 |
| `GET AT`, 200 B | 0.19 | 0.57 | 0.24 | 47 |
| `GET`, 1 MiB | 3.3 | 5.5 | 4 | 65 |
| `RANGE`, 10,000 rows | 19 | 27 | 26 | 106 |
| `CHANGES`, 10,000 | 30 | 24 | 42 | 151 |
| `PUT`, 200 B | 0.82 | 1.3 | 0.97 | 50 |
| `PUT`, 1 MiB | 9 | 12 | 7.5 | 56 |
| `TXN`, 1,000 puts | 5.8 | 8.1 | 6.1 | |

### Earlier: Correctness

| Check | Result |
|---|---|
| Development builds of 0.5.0: [a model-written check](checks-0.5.0-histories.md) of 54 histories, 25 with `value_log` | In 10.4 million commands under about 3,500 faults, no write was lost while a holder's disk survived, and none of 327,637 IDs with a final error committed. All 493 lost writes were listed. It found F392 to F394 |
| The same builds: 85,000 simulator seeds from 100,000,000 | One failed, through an error of the oracle |
| 0.4.0: 630,000 simulator seeds, 130,000 from 91,000,000 and 500,000 from 93,000,000 | **Four failed** (F292 to F295, which are fixed), and one more did through a fault of the oracle. 4,704 end in need of `recover`, and skip some checks |
| 0.4.0 at 377b15ed: a model-written check of 16 histories on real processes | No violation in 636,898 commands under 1,662 faults, of which 144 were power losses. 43 writes were lost with every disk that had confirmed them, and `LOSSES` covered each |
| 0.4.0 at 377b15ed: an upgrade from 0.3.0, a return and `upgrade finalize`, under load and kills | None of 26,019 acknowledged writes is lost |
| 0.3.0: the fault suite, every scenario | No violation in two runs, with 1.87 million replies. The longest write gap was 388 for one failed node, and 473 for a minority. Beside another benchmark, **618** exceeded the limit of 600 |
| Power loss of all separate machines, of which two stay down † | None of 1.29 million receipts lost; writes stopped for 6.7 s. Two absent data nodes now need `declare-lost` |
| 0.3.0: [an independent, model-written check](independent-check.md) | No violation in 1.13 million calls under 168 faults, after the last fix |

## A killed replica's late restore

Five of the ten kills above had under 97% strict receipts outside the fault. Two more kills at fe894022, on one cluster with 16 and 10% steal, had 100%. Their last degraded receipts came 2.6 and 3.9 s after the replica's restart,
and `run-faults.sh` counts only 4 s after it as part of the fault. So a restart and catch-up that take slightly longer would explain those five. [F750](bugs/f750-restart-loads-ids-on-one-core.md) has the cause.

## The release's figures: 0.5.0

Each part ran on a fresh VM with 32 AMD EPYC vCPUs and 128 GiB that ran nothing else, on tmpfs unless stated. The binaries are from `go build ./cmd/quorate`, and the scripts from `tools/peerbench/scripts`.
The releases alternated, the older one first, each with its own generator. Cells give every run in order, and times are in ms.

### Secondary loads

f0196f47 against bbe9588a (0.4.0). No request failed, and no check that ran. 0.4.0 ran with `--skip-cluster-checks`, as `run-routers.sh` does for both. One `peerbench` drove all runs of `put`.

```sh
run-routers.sh /dev/shm/q tls quorate
quorate dev --dir /dev/shm/q --no-proxy --groups a=1,b=1,c=1 --routers 6 --set log_retention=256MiB &
quorate bench --dir /dev/shm/q --keys 300000 --connections 600 --processes 6 --pipeline 16 --duration 8s
run-booking.sh /dev/shm/q PREFIX peak
run-once.sh quorate /var/tmp/w PREFIX -rule all -connections 4096 -pipeline-depth 64  # And valkey. The peak of run-matrix.sh has 16,384 in flight.
run-import.sh /dev/shm/q
quorate bench interfaces --cases '^(GET,|RANGE, 10|CHANGES, 10,|PUT,|TXN|PATCH,|QUERY)'
```

| Load | Measure | 0.5.0 | 0.4.0 |
|---|---|---|---|
| The main job with TLS and a login, 10 s, 300,000 keys, no fault | p50 | 5.8, 5.8, 6.1 | 40.4, 7.7, 7.0 |
| | p99 | 15.1, 14.8, 16.3 | 471, 18.7, 17.2 |
| | Worst window | 17.9, 18.2, 18.9 | 729, 21.8, 19.2 |
| | Strict, % | 100, 100, 100 | 86.24, 100, 100 |
| | CPU per write outside the generators, µs | 151, 152, 156 | 201, 165, 157 |
| | Of that, the routers; the leader | 67, 67, 69; 45, 45, 46 | 84, 83, 77; 41, 48, 45 |
| | Steal, % | 0.3, 0.5, 1.9 | 8.1, 1.2, 0.1 |
| The leader's ceiling: three nodes and six routers, 8 s | 1,000 writes/s; the target is 500 | **406, 396, 407** | 291, 288, 300 |
| | p50; p99 | 19.5, 20.0, 19.5; 50, 51, 49 | 26.9, 26.9, 26.1; 68, 66, 65 |
| | Strict, % | 99.99, 100, 100 | 100, 100, 100 |
| | CPU per write, µs | 52, 52, 51 | 69, 70, 70 |
| | Steal, % | 0.3, 0.8, 0.2 | 0.5, 2.7, 0.1 |
| The peak of nine nodes with direct clients, 10 s | 1,000 writes/s; the target is 330 | **219, 232, 237** | 169, 210, 213 |
| | p50; p99 | 35, 33, 33; 87, 80, 77 | 46, 37, 37; 117, 84, 82 |
| | Strict, % | 92.63, 99.56, 99.71 | 90.13, 99.62, 99.88 |
| | CPU per write, µs; busy cores | 103, 95, 93; 28.6, 28.2, 28.3 | 129, 103, 103; 26.6, 27.4, 27.7 |
| | Steal, % | 0.7, 0.2, 0.1 | 0.2, 0.1, 0.1 |
| Import of 2,000,000 rows of 1 KB into new keys, nine nodes | 1,000 rows/s; the target is 200 | 264, 271, 269 | 39, 45, 40 |
| | Rows with a degraded receipt | 0, 1,542, 514 | 0, 0, 0 |
| | CPU per row, µs: the importer; the busiest node | 17, 15, 15; 17, 16, 16 | 26, 22, 25; 19, 16, 20 |
| | Steal, % | 0.2, 0, 0 | 0, 0, 0 |

| `put` under `all`, 4,096 in flight, 10 s on one ext4 disk | 0.5.0 | 0.4.0 | Valkey 9.1.0 with `WAITAOF` |
|---|---|---|---|
| 1,000 writes/s | 171, 168, 165 | 165, 179, 157 | 77, 83, 61 |
| p50; p99 | 21, 21, 19; 64, 66, 64 | 20, 19, 19; 61, 54, 62 | 46, 43, 52; 125, 118, 126 |
| Server CPU per write, µs | 72, 73, 64 | 65, 64, 66 | 47, 44, 46 |
| Steal, cores | 0.74, 0.27, 0.01 | 0.03, 0.03, 0.02 | 0, 0, 0 |

The medians give **2.2 times** Valkey's rate, where the target is 4, and no gain over 0.4.0. The disk's rate was not recorded.

These are the medians of one request at a time in three runs of 0.5.0, with no steal. The command line includes the start of its process.

| Request | RESP | HTTP | Go client | Command line |
|---|---|---|---|---|
| `GET`, 200 B | 0.59, 0.57, 0.53 | 0.85, 0.83, 0.73 | 0.61, 0.55, 0.49 | 21, 19, 19 |
| `GET`, 1 MiB | 4.9, 5.1, 4.3 | 8.8, 7.0, 6.9 | 3.2, 3.0, 2.8 | 33, 30, 29 |
| `RANGE`, 10 rows | 0.65, 0.58, 0.61 | 1.04, 0.88, 0.87 | 0.67, 0.61, 0.64 | 20, 18, 19 |
| `RANGE`, 10,000 rows | 26, 21, 18 | 52, 30, 30 | 46, 25, 26 | 104, 71, 78 |
| `CHANGES`, 10,000 | 44, 38, 30 | 29, 23, 20 | 44, 42, 46 | 141, 113, 116 |
| `PUT`, 200 B | 1.04, 1.04, 1.17 | 1.29, 1.26, 1.41 | 1.05, 1.05, 1.14 | 21, 20, 20 |
| `PUT`, 1 MiB | 9.2, 6.1, 8.0 | 13.1, 9.5, 9.3 | 7.9, 6.7, 7.2 | 37, 34, 35 |
| `TXN`, 1,000 puts | 5.3, 5.2, 4.8 | 7.0, 7.6, 9.0 | 5.4, 5.3, 5.5 | |
| `PATCH`, 1 KiB | 1.07, 1.10, 1.07 | 1.38, 1.29, 1.28 | 1.09, 1.15, 1.09 | 22, 22, 20 |
| `PATCH`, 1 MiB | 13.2, 13.2, 12.8 | 13.2, 12.7, 13.4 | 12.9, 12.4, 13.1 | 40, 33, 34 |
| `QUERY`, 20 rows of 1 KiB | 0.90, 0.88, 0.83 | 1.29, 1.36, 1.23 | 1.00, 0.98, 0.87 | 23, 21, 18 |
| `QUERY`, 1,000 rows | 10.6, 9.6, 10.5 | 18.2, 13.3, 15.4 | 13.1, 11.0, 11.5 | 47, 45, 40 |

### The main job against 0.4.0

4d058ec8 against bbe9588a, on a VM with **7 to 29% steal**, so these runs describe a starved machine. 0.4.0 ran with `--skip-cluster-checks`. Every check that ran passed.

```sh
quorate dev --dir /dev/shm/q --no-proxy --routers 6 --set log_retention=256MiB &
quorate bench --dir /dev/shm/q --connections 60000 --rate 90000 --duration 90s --warmup 3s --quiet --json --output result.json \
    --fault 'pause replica@15s+4s' --fault 'kill leader@55s+5s' | jq -r --arg name main -f format-result.jq
jq -r -f format-timeline.jq result.json
```

| Measure | 0.5.0 | 0.4.0 |
|---|---|---|
| Steal, % | 7.3, 22.0, 18.8 | 29.3, 9.4, 16.0 |
| 1,000 writes/s served | 90, 90, 90 | 60.1, 87.8, 79.8 |
| Refusals; there was no other error | 0, 0, 0 | 2,932,340; 215,472; 998,975 |
| p50 | 6.7, 15.9, 17.7 | 483, 15.2, 40.4 |
| p99, including the failover | 47.6, 120, 533 | ∞, ∞, ∞ |
| p99.9 | 266, 455, 893 | ∞, ∞, ∞ |
| Median of the 100 ms intervals' p99 | 15.2, 35.8, 42.0 | ∞, 36.4, 94.2 |
| Highest p99 of any 100 ms in the first 50 s | 135, 344, 1,212 | ∞, 860, 1,425 |
| The same from the pause to 15 s after it | 135, 106, 1,212 | ∞, 65, 287 |
| Worst window from 1 s before the pause to 15 s after it | 112, 81, 1,131 | ∞, 48, 270 |
| Worst window before the leader's kill | 112, 307, 1,131 | ∞, 811, ∞ |
| Worst window of the whole run | 311, 582, 1,131 | ∞, ∞, ∞ |
| Write gap | 218, 216, 207 | 276, 201, 219 |
| Strict receipts outside the faults, % | 99.85, 97.86, 99.25 | 61.69, 95.53, 90.01 |
| CPU per write outside the generators, µs | 148, 146, 150 | 231, 188, 192 |

The worst window of 0.5.0's third run began at 18.3 s, just before the replica resumed, and that of its first run before the kill at 16.2 s, during the pause. Steal was recorded only for whole runs, so neither is diagnosed.

### The six faults

0a16eb6f, as three calls of `run-faults.sh /dev/shm/q PREFIX` with `REPETITIONS` 4, 3 and 3. No run had an error or a failed check; the script omits the final scans.

| Fault | Median window | Worst window of each run (steal, %) | Runs over 30 | Runs under 99.9% strict |
|---|---|---|---|---|
| Kill | 19.9 | 86 (20), 42.5 (11.9), 31.7 (14.8), 27.1 (4.3), 19.5 (0.3), 18.7 (0.1), 20.2 (0), 19.7 (0.1), 19.5 (0), 18.9 (0) | 3 | 4 |
| Pause | 21.6 | 65 (21.1), 31.5 (14.7), 22.3 (7.6), 22 (5.1), 19.2 (0.1), 20.7 (0.1), 22 (0), 21.2 (0.1), 19.7 (0), 19.2 (0) | 2 | 0 |
| Slow disk | 20.9 | 43.5 (16.9), 26.4 (14.5), 21.2 (1.6), 22.5 (5.1), 18.9 (0), 20.5 (0), 20.5 (0), 18.9 (0), 21.2 (0.1), 19.7 (0) | 1 | 0 |
| Slow link | 20.9 | 19.7 (1.7), 22.5 (2.6), 23 (1), 20.5 (0.2), 21.2 (0), 24.6 (0.1), 22 (0), 18.9 (0), 18.7 (0), 19.2 (0) | 0 | 0 |
| Bandwidth cap | 23.8 | 25.6 (1.6), 25.3 (4), 25.3 (0.4), 24.6 (0.2), 23.8 (0), 23.6 (0), 23.6 (0), 23.6 (0), 22.8 (0), 23.8 (0.1) | 0 | 0 |
| Flapping | 21.2 | 21.5 (4.9), 22 (1.2), 21.2 (0.4), 20.5 (0.3), 21.5 (0.1), 21.2 (0.1), 20.5 (0), 20.2 (0), 22 (0.1), 21 (0) | 0 | 0 |

Every median meets the target of 25. **6 of 60 runs missed the target of 30.** The 53 runs with under 10% steal had 18.7 to 27.1, and the other 7 had 26.4 to 86.
**The four kills of the first call had 66 to 97% strict receipts,** at 4 to 20% steal; the six on a quiet machine had 100%. A restart that outlasts the 4 s of recovery time would explain that, as [before](#a-killed-replicas-late-restore), but it was not examined.

| Fault | p50 of each run | p99 | Start of the worst window, s | Strict, % |
|---|---|---|---|---|
| Kill | 18.7, 7.7, 7.6, 5.7, 4.4, 4.3, 4.1, 4.2, 4.2, 3.8 | 67.6, 28.2, 24.6, 19.5, 12.4, 12.9, 11.6, 12.4, 12.8, 11.1 | 0.2, 6.5, 5.3, 6.3, 1.1, 1.1, 1.1, 1.1, 1.4, 1.1 | 83.5, 66.43, 96.92, 65.63, 100, 100, 100, 100, 100, 100 |
| Pause | 13.4, 7.9, 6, 6, 4.5, 4.5, 4.2, 4.4, 4.2, 4.2 | 44.5, 23.8, 17.7, 18.2, 13.1, 13.2, 12.5, 12.8, 11.9, 12.5 | 4.7, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| Slow disk | 9, 7.9, 5.2, 5.5, 4.5, 4.5, 4.4, 4.5, 4.5, 4.2 | 33.8, 22.5, 16, 15.9, 13.7, 13.3, 13.8, 13.2, 13.6, 12.2 | 7.9, 4.4, 5, 1.6, 1.5, 1.1, 1.1, 1.5, 1.1, 1.1 | 99.9, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| Slow link | 5.7, 6.2, 5.5, 5.4, 4.6, 5, 4.7, 4.5, 4.6, 4.4 | 15.7, 17.4, 15.4, 16, 12.9, 16, 12.3, 12.7, 12.9, 11.6 | 1.1, 1.2, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.6, 1.1 | 99.99, 100, 100, 99.98, 100, 99.98, 100, 100, 100, 100 |
| Bandwidth cap | 5.6, 5.9, 5.2, 5.1, 4.7, 4.7, 4.9, 4.5, 4.8, 4.8 | 15.7, 16.6, 14.6, 15, 13.8, 13.4, 14.6, 12.9, 13.8, 14.3 | 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1, 1.1 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |
| Flapping | 5.9, 5.7, 5.4, 5.1, 4.4, 5.1, 4.7, 4.5, 5.1, 4.5 | 16.6, 16.4, 16.1, 14.7, 12.4, 15.1, 14, 13.2, 15.6, 14 | 4.1, 4.6, 1.1, 1.1, 4.1, 1.6, 4.6, 4.1, 4.1, 3.1 | 100, 100, 100, 100, 100, 100, 100, 100, 100, 100 |

### The main job against 0.4.0 and the first version

The job of [the set above](#the-main-job-against-040), on another VM. fa5c2ac, bbe9588a and 1eebd3eb ran in that order, three times. Steal was heavy until the end of fa5c2ac's second run, and at most 0.1% in the last five runs.
fa5c2ac is the first working version. It has no routers, so its `quorate dev` had no `--routers`, and its clients connected to the nodes. Both older versions ran with `--skip-cluster-checks`. Every check that ran passed.

| Measure | 0.5.0 | 0.4.0 | fa5c2ac |
|---|---|---|---|
| Steal, % | 11.8, 0.1, 0.1 | 16.4, 0.1, 0.1 | 6.4, 11.9, 0 |
| 1,000 writes/s served | 90, 90, 90 | 84.5, 90, 90.1 | 29.6, 27.4, 42.8 |
| Requests that succeeded, % | 100, 100, 100 | 93.9, 100, 100 | 33.4, 30.9, 48.0 |
| Refusals | 0, 0, 0 | 541,978; 0; 0 | 5,930,554; 6,156,797; 4,637,236 |
| Other errors | None | None | 3,962 `UNKNOWN` and 16 `UNANSWERED` in the first run |
| p50 | 8.3, 4.7, 4.4 | 92.2, 6.5, 6.0 | ∞, ∞, ∞ |
| p99, including the failover | 73.7, 14.5, 13.4 | ∞, 182, 77.8 | ∞, ∞, ∞ |
| p99.9 | 352, 219, 166 | ∞, 496, 373 | ∞, ∞, ∞ |
| Median of the 100 ms intervals' p99 | 19.2, 12.4, 11.6 | 256, 14.1, 13.7 | ∞, ∞, ∞ |
| Highest p99 of any 100 ms in the first 50 s | 73.7, 25.3, 35.8 | ∞, 54.8, 32.0 | ∞, ∞, ∞ |
| The same from the pause to 15 s after it | 29.2, 25.3, 26.4 | 223, 28.2, 26.6 | ∞, ∞, ∞ |
| Worst window from 1 s before the pause to 15 s after it | 22.3, 20.0, 21.0 | 184, 23.8, 22.3 | ∞, ∞, ∞ |
| Worst window before the leader's kill | **55.8**, 20.0, 21.0 | ∞, 43.0, 26.4 | ∞, ∞, ∞ |
| Worst window of the whole run | 447, 252, 201 | ∞, 664, 557 | ∞, ∞, ∞ |
| Write gap | 184, 205, 170 | 236, 277, 238 | 1,921, 705, 661 |
| Strict receipts outside the faults, % | **99.53**, 99.95, 100 | 73.08, 99.92, 99.94 | 6.11, 5.88, 5.39 |
| CPU per served write outside the generators, µs; the target is 115 | **146, 149, 143** | 196, 185, 189 | 689, 661, 547 |

Each finite worst window of a whole run is at the failover. For 0.5.0 it is 2.4, 1.23 and 1.18 times the write gap, where the target is 1.3.
The window of 55.8 began at 11.5 s, before the pause. On a quiet machine, the windows of 0.4.0 and 0.5.0 at the pause differ by only 1 to 4; the gains are in the failover, the median and the CPU time.
