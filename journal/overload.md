# Refusing overload

## Problem

At twice the sustainable load, requests queued for seconds and ended in aborts. The targets are prompt refusals, 90% of the peak
goodput, bounded memory and no election. A burst, the backlog after a stall and a slow link must cause no refusal.

## First design: detect a rising delay

Until a99f7d0, three detectors (in the gateway, its pipeline window and the monitor) looked for a queue whose lowest delay kept rising, and
then refused while the delay was 100 ms above its base. Two earlier findings survive only without their full figures:

- With 512 calls in flight per gateway, scheduling delay alone cut goodput to a third (276fae7).
- When one window without a rise ended the search, seconds of delay became the accepted base, because the leader sequences
  unevenly (fecd943).

Ten processes on one 32-core VM, `booking`, one run per row. The peak is a closed loop of 8,000 requests. Twice that is offered for
15 s, and goodput covers the last 10 s. No run had an election.

| Setting | Peak | Goodput | Refusal p50 / p99 (s) | Leader (GiB) |
|---|---|---|---|---|
| Generators and nodes share all cores | 137,000 | 72,000 (52%) | 0.39 / 1.9 | 1.7 |
| Nodes on 20 cores, generators on 12 | 146,000 | 97,000 (66%) | 0.31 / 1.1 | 2.1 |
| The same, refusing before compression, with 1,024 calls per gateway instead of 4,096 | 166,000 | 127,000 (77%) | 0.19 / 1.4 | 2.1 |
| The same, with the leader on two cores and without clients, and the other nodes on 20 | 129,000 | 122,000 (95%) | 0.19 / 1.2 | 1.5 |

The first row mostly measures the generators, which grow from 2 to over 7 cores. In the second, a profile showed 23% of the nodes'
20 cores in Zstandard: the gateway compressed every value and refused two thirds of them afterwards. Now the reader skips
compression while the gateway is refusing. The two changes of the third row were not measured apart. They do not affect the peak, so
its rise shows the noise between runs.

The guess that 9 × 4,096 calls in flight explained the delay of 0.3 to 0.4 s was mostly wrong: admitted writes still take 0.27 to
0.31 s. Two likely causes were not isolated. Detection takes four windows, which leaves a second of backlog. And admission is on or
off, with feedback that arrives one queue delay late. A limit on the calls in flight that follows the completion rate was not tried.

## Second design: classify the connections, and limit the backlog

The targets became refusals within 100 ms at p99, and no refusal of a closed loop. The first design missed both: with three nodes on six
cores, refusals took 745 ms at p99, and 200 connections of depth 1,000 had 9% refused.

- **Delay cannot tell the loops apart.** A deep closed loop raises it just as an open one does. Only the count of waiting requests keeps
  growing in one and not in the other.
- **A refusal is only as quick as an admitted request,** because it waits behind its connection's earlier replies. So the backlog must be
  limited continuously, at about 25 ms of service, and not switched on and off.
- **Once refusals have begun, a closed loop spins** and looks like an open one in any total. So each connection is classified, by whether it
  exceeds the depth that it first showed. Rejected without building: classifying by think time, which fails on busy connections; and holding
  all refusals briefly to see whether arrivals stop, which spends the latency budget.
- **It runs in `frontend`,** so a router refuses for its own clients, and the cluster never sees those requests.

### What failed on the way

All on a VM that other work kept busy, one run each.

| Version | Result | Change |
|---|---|---|
| Limit = current rate × 25 ms | Goodput 19% of the peak. Refusals saturated the cores, so latency exceeded 25 ms with no queue, and the limit shrank to nothing | Use the highest rate: 53% |
| The poller read 512 connections a round | The backlog stayed in the sockets, and arrived as pipelines. Refusal p99 4.5 s | 4,096 a round: 360 ms |
| A read of 8 requests was a pipeline | After one late read, 83 of a node's 333 open-loop connections were paused, not refused | 32 |
| A router's memory budget refused first | That looked like service, so the router never began to shed | Count it as growth |
| Routers left a node that lost a race of probes | An idle standby always won. Several moves a second, each resending up to 40,000 commands. Goodput 0 | A congested router stays: goodput 106%, refusal p99 61 ms |
| Only pipelines were paused | 60,000 single writes of random bytes made the floor unreachable: 308,000 refusals and 10,600 aborts in 4 s | Hold them in the server. With 500 ms of work in the cluster, 128,000 refusals; with 200 ms, none |
| Clients that timed out reconnected and resent their backlog | That looked like a deep closed loop, was paused, and timed out again. Goodput 0 in two of three runs through routers | Such connections are open loops, and heavy overload is detected sooner |

### Results

The figures at 7b5a438 are in [the manual](../docs/operations/monitoring.md#overload). Through routers the targets are about met. (Many of those errors are
`UNKNOWN`, because the routers were under 15 s old, when any write may be a resend.) On nodes whose own cores read and refuse, they are not:

| 18,000 direct clients, three runs each | Goodput | Refusal p50, ms | Refusal p99, ms |
|---|---|---|---|
| First design, on a VM with heavy steal | 130%, 98%, 94% | 93, 102, 106 | 475, 508, 532 |
| Second design, fixed target of 25 ms, the same VM, two runs | 29%, 71% | 91, 25 | 397, 248 |
| Second design, target raised while the rate is low, a quiet VM | 68%, 64%, 67% | 57, 55, 60 | 332, 377, 479 |

So there the first design had the better goodput. A profile shows why: 70% of the CPU time goes to the clients' sockets, 25 µs per request,
against 78 µs for a whole write. At twice the peak that leaves about half of it, unless requests wait long enough to share system calls,
which is what the first design's delay did by accident. The two slow runs with 1,000 clients were not examined.

A leader on one core without clients, behind nodes with eight each, gave 112%, 83% and 65% with refusal p99 of 75, 557 and 137 ms (first design:
77%, 122%, 72% and 696, 565, 557 ms; heavy steal). That shape no longer exists: a starved leader now hands over. Its one core then has half
of the clients, several times what it can read. Goodput was 0 to 17% in five runs, since its clients time out and resend through the other
node. Clients with a timeout of 700 ms, shorter than the detection, had the same effect through routers. Neither is solved.

## A read budget for direct clients

Since 0.5.0, [the poller's queue](input-overload.md) replaces this budget.

The second design read every request on arrival, so a node with 6,000 clients paid a read and a write for each refusal. No cheaper refusal
can fix that: the cost is the kernel's. Two requests share the calls only if one waits for the other, and each client sends 9 a second.
So 90% and 100 ms cannot both hold on two cores, and goodput comes first. While a node sheds, its poller reads a bounded number of sockets
per second and core. Level-triggered epoll serves them in turn, so the wait is bounded, and a node with spare cores has none.

Twice each build's own peak for 5 s, after 4 s of it. Other work kept the VM busy, and the peak varied from 58,000 to 100,000 between runs,
so these figures are rough. Builds were mostly alternated. Every run with the script's settings is listed.

| Clients | Build | Goodput, 1,000 writes/s | Of its peak, % | Refusal p99, ms |
|---|---|---|---|---|
| 18,000 | First design (44ae66e) | 62, 44, 39, 45, 53, 50 | 122, 99, 79, 97, 109, 93 | 606, 647, 614, 655, 565, 606 |
| | No budget | 55, 52, 54, 43 | 88, 64, 90, 70 | 406, 240, 459, 483 |
| | 13,000 reads | 58 | 77 | 471 |
| | 10,000 | 66, 49, 49, 59, 62 | 85, 73, 82, 89, 83 | 606, 705, 598, 508, 885 |
| | **8,000** | 69, 58, 74, 92, 54 | 102, 88, 93, 115, 87 | 729, 737, 721, 705, 795 |
| | 7,000 | 110, 82 | 152, 95 | 942, 827 |
| 1,000 | First design | 55, 49, 84 | 121, 113, 140 | 6,423, 4,391, 6,685 |
| | No budget | 59, 62, 100, 78 | 86, 94, 118, 78 | 811, 573, 203, 803 |
| | 13,000 | 58 | 100 | 737 |
| | 10,000 | 81, 71, 101 | 139, 107, 120 | 143, 463, 168 |
| | **8,000** | 78, 62, 77, 69 | 108, 91, 115, 118 | 410, 215, 103, 516 |

8,000 is the highest budget tried whose median exceeds 90%. Against the first design, it gives 18,000 clients about 40% more goodput, and
refuses about 120 ms later at p99. The first design's percentages flatter it, since its peak, and so the offered load, is a third lower.

- The script confines nodes to two cores after `dev` has given them 21 threads. So the budget counts the cores of the affinity mask. With
  `GOMAXPROCS=2`, one run each, 18,000 clients got 61% and 942 ms without a budget, 104% and 582 ms with 10,000, and 117% and 762 ms from
  the first design. 1,000 clients got 102% and 145 ms with 10,000.
- In 10 of 12 logs examined, leadership moved once, to a node with as few cores. Where the reason was read, it was a handover. That may
  explain the slow runs with 1,000 clients, but fast runs have it too, and it was not isolated.

## Checks that failed after a collapse

Two collapses through routers had ended with failures of `read_back` and `capacity_conservation`. Clients with a failover timeout of 700 ms
reproduced both at 9a6dbe0, and the second at 31431b0. The first guess was that the checks had merely timed out. That held for only one:

- `read_back` had no violation. It gave up when a router, still full of abandoned connections, answered `ERR max number of clients reached`.
- `capacity_conservation` reported 637 and 720 sailings with a wrong sum. But the routers were still committing the unanswered writes of closed
  connections, and the check scanned the bookings first and the sailings later. A second scan found other differences: 22 units on
  sailing 0, then 4. A test with late commits and a correct mock fails the old check in the same way.

The check now scans the sailings before and after the bookings, and repeats until no version has changed. A wrong sum of an unchanged sailing is
a violation at once. `bench` reports a check that cannot finish as `INCOMPLETE`, and retries a full connection limit.

With that check, and every acknowledged key read back instead of a sample, eight collapses (goodput 0 to 9%) had no violation of any check:

| Collapses, half at each commit | Resends | Keys read back |
|---|---|---|
| Six with all nodes on one core, 6,000 clients, 20,000 requests/s, a timeout of 400 ms | 3.0 million | 89,000 |
| Two in the script's shape, at two and three times the peak; the routers were restarted during the checks | 2.0 million | 341,000 |

A ninth, without that restart, was cut off after 100 s with its scan unfinished. That remains a defect: after such a collapse, routers work
through abandoned requests for a minute or more, and new clients time out meanwhile.

## Pools that time out, slow readers and handshakes

A go-redis pool sends one request per connection, so it was a closed loop, and waited in one queue for all users without an age limit. But waiting
does not slow it: it closes, dials and resends. Once the queue was longer than the timeout, every reply went to a closed connection. After a stall of
1 s the window opened too, on the theory that the writes waited for a scope, and a router sent every resend into the paused node.

| Option | Result |
|---|---|
| Only drop the requests of closed connections | Not enough: the oldest live request is about to time out, and the window alone was at least 2,048 requests |
| A fixed age limit below 250 ms | Not built. It refuses 60,000 clients without a timeout, whose wait at the peak is longer |
| LIFO for requests | Not built. It starves those clients, and each timeout still costs a TLS handshake |
| The short limit only for connections that opened after a timeout | Not built. Each old connection would first waste one request |
| A controller for each user | Not built. With a user for each pool, the minimum windows add up to no limit |
| **One window, a queue for each user, and an age limit from the abandoned requests** | Chosen. A quarter of the timeout goes to the queue, and a quarter to the window |

A held request is refused when its turn comes, not when it reaches the limit, so that a library's resends still cover a short failover. End of input
does not tell a closed connection from a half-closed one, as with `nc`. The first version judged by the time since the last command alone,
and refused a shell pipeline whose input ended 100 ms later, during a failover. Now the user's clients must also be timing out, which takes 16
connections. The benchmark was not repeated with that condition.

**Slow readers.** Reads that waited for their own client filled the window for everyone. They now retire from the backlog. That left a second
cause with 1 MiB rows: a reply that the output budget refuses is small, so its connection never became congested, and the rows were fetched
and discarded at full speed. Another user's p50 / p99 stayed at 41 / 87 ms through a router, and the p99 at 34 ms at a node. With a pause of 2 s after
a refusal, and a router's read window, they are 2.0 / 4.3 ms and 6.7 ms. The two changes were not measured apart.

**Handshakes** are served newest first, because the oldest live one is about to time out. A turn lasts longer by a multiple of the time that
`runtime.Gosched` takes. One run each, with a 2 s stall and one router core:

| Version | 1,000 connections, 250 ms, 2,900 transactions/s | 6,000 connections, 1 s, 17,500 writes/s: goodput in % for 5 s, with a dial timeout of 5 s; of 1 s |
|---|---|---|
| 0.2.0 | | 0, 6, 56, 67, 75; not run |
| Multiple of 16, up to 50 ms | 250 handshakes a second, which starved the pools: 95% after 3.8 s | |
| Multiple of 2, up to 20 ms | 95% in the first second | 115, 86, 160, 106, 106; and 5, 4, 8, 49, 52 |
| **The turn before the first read, up to 8 ms in all** | | 108, 135, 81, 94, 92; and 8, 9, 35, 28, 43 |

The last case is not solved, and the last version's gain is within the noise. Its 6,000 failed dials a second took the generator's five cores to
80%, and a quarter of the router's core in `accept` and `close` alone.

The benchmark's first defaults, 1,000 connections and 64 operations, were too easy: 0.2.0 recovered without TLS. With passwords it also survives
a stall, because each new connection's login waits for the leader and sends nothing; `-anonymous` removes that.

Goodput in each second after the fault, in % of the load, with a timeout of 250 ms and one run each.

| Case | 0.2.0 | Now |
|---|---|---|
| Stall, no users | 0 for all 10 s | 9, 97, 101, 98, 100, 98, 102, 100, 100, 99 |
| Stall, passwords | 96, 100, 100, 99, 100, 99, 100, 100, 99, 99 | 83, 99, 100, 97, 99, 103, 100, 99, 100, 100 |
| Stall, passwords and TLS | 0, 0, 0, 0, 0, 0, 62, 92, 109, 100 | 29, 100, 111, 109, 101, 99, 100, 99, 100, 100 |
| Burst, passwords (0.2.0 measured a capacity of 4,700, against 3,000) | 0, 99, 24, 44, 14, 7, 19, 0, 0, 5 | 116, 100, 100, 99, 99, 100, 99, 100, 86, 113 |
| Stall, at a node | | 0, 89, 98, 101, 101, 100, 96, 101, 101, 94 |
| Burst, at a node | | 87, 103, 97, 98, 103, 98, 98, 104, 65, 22 |

The dip in the ninth second after a burst recurs, with 0.2.0 too. It may be a flush of the store on the nodes' one core, but was not examined.
An earlier matrix, with 1,000 connections and 64 operations, had such dips too. In a run before that, which shared its cores with compilers, three bursts
at 250 ms did not reach a steady 95% within 8 s, and the router moved between nodes about once a second.

## A process that exits is no timeout

One exit of a process with 16 or more busy connections set the age limit, and 40 to 86% of the requests of that user's other clients were then
refused for up to 30 s. No single close tells an exit from a timeout: a closed loop's requests also start, and so time out, together.

| Option | Result |
|---|---|
| End the limit when the backlog is empty | Not built. It still refuses the clients that wait at the moment of the exit |
| Compare the spread of the closes with that of the ages | Not built. An exit during a stall has equal ages too |
| Require a second mass abandonment | Not built. A rolling restart has several |
| **Count only a new connection's first request, sent within 1 s of a mass abandonment** | Chosen. That is the cycle which the limit must end |

It adds no threshold, and takes one more timeout to detect. The slowest of the 18 cases without TLS went from 1 s to 2 s, in one run each.
A process that is killed before any reply, directly after another, still looks like a pool.

The test with 64 connections had replaced one with a single connection, which contradicted serving a half-close. A model-written review found it correct
but not the strictest possible: it lacked a single reset, which is unambiguous, and the boundary at 16. Both now have tests.

## The cost of a dial

On one router core of a busy VM, with TLS and passwords, 6,000 open connections, 1 s timeouts and a 1 s stall, which ends nearly all of them:

| Work | CPU time |
|---|---|
| A write | 43 to 48 µs |
| A connection, with handshake and login | 0.65 to 0.9 ms; 1.1 ms in one run |
| A dial that times out before its turn, estimated from profiles | About 115 µs before, and 35 to 40 µs now |

The guess that handshakes were the bottleneck was wrong: they had 17% of the core, and failed dials about 40%. The keys are ECDSA P-256 already.
go-redis sets no session cache, so it does not resume, and resumption would keep the key exchange, the largest part. `HELLO` took 2 to 4% of the core.

A waiting connection now has no goroutine, and in a router it is a bare descriptor. A short listen backlog would make failed dials free, but lets
one address lock out the others, and was not built. Goodput in each second, in %, one run each, at 21,000 to 23,000 as the capacity:

| Turns per core | Failed dials | One source address | 20 source addresses |
|---|---|---|---|
| 2, up to 8 ms each | Expensive | 0, 18, 18, 5, 23, 35, 17, 27, 27, 62 | 8, 49, 48, 47, 60, 29, 65, 73, 34, 86 |
| 16, of 1 ms, without yielding | Expensive | 0, 0, 1, 7, 8, 20, 17, 6, 31, 49 | |
| 32, until the next `Gosched` returns | Expensive | 0, 1, 3, 10, 24, 87, 60, 91, 46, 93 | |
| 4, the same | Cheap | 25, 66, 42, 50, 73, 78, 106, 103, 94, 109 | |
| 16, the same | Cheap | 11, 62, 32, 34, 68, 74, 65, 91, 115, 88 | |
| 32, the same | Cheap | 0, 38, 23, 28, 74, 78, 75, 93, 70, 114 | |
| 128, the same | Cheap | 8, 15, 38, 41, 36, 27, 70, 52, 151, 137 | |
| 4, up to 8 ms | Cheap | 0, 28, 35, 5, 47, 86, 49, 28, 63, 80 | 0, 26, 63, 58, 64, 84, 88, 68, 69, 68 |
| **2, up to 8 ms** | **Cheap** | 3, 40, 48, 24, 101, 95, 42, 82, 107, 105 | 0, 21, 58, 42, 113, 82, 92, 71, 64, 63 |

The pacing stayed, because no variant met the target, and longer batches delay everyone during a flood. The load leaves 30% of the core,
4,000 failed dials a second take over half of that, and 6,000 connections need at least 4 s of all of it. With one source address, 29% of the
generator's time was the kernel's search for a free port.

Once the VM was quiet, the measured capacity rose to 47,000 to 88,000, but connections only to about 1,600 a second. At 70% of that capacity,
the builds do not differ clearly, except in memory. The generator's own load was not recorded in these runs.

| Build | Capacity | Goodput in each second, % | Router, MiB |
|---|---|---|---|
| Expensive | 88,000 | 45, 59, 61, 106, 88, 95, 91, 81, 72, 73 | 299 |
| Expensive | 85,000 | 70, 86, 97, 53, 75, 64, 69, 72, 72, 66 | 304 |
| Cheap | 47,000 | 100, 141, 136, 113, 103, 101, 96, 103, 100, 99 | 213 |
| Cheap | 86,000 | 73, 82, 81, 53, 87, 72, 76, 71, 70, 62 | 241 |
| Cheap | 73,000 | 91, 82, 99, 98, 88, 61, 83, 87, 84, 81 | 226 |
| Cheap, a stall of 2 s | 67,000 | 65, 74, 74, 65, 46, 82, 71, 71, 74, 83 | 265 |
| Cheap, a dial timeout of 5 s | 73,000 | 50, 91, 80, 64, 63, 60, 56, 57, 28, 69 | 239 |
| Cheap, two router cores | 96,000 | 39, 25, 101, 100, 86, 64, 18, 78, 86, 23 | 253 |

With the capacity fixed at 21,000, the last two settings recovered at once, without an error.

**The later dips.** In a profile of one, at 81%, the three nodes spent 150 ms of their shared core in store flushes, which coincide because they
hold the same data. At a node, goodput collapses when the load is based on a capacity of 2,800, with the previous estimator too. Then 37% of
the nodes' time is in reading the clients, since a transaction is parsed before it is refused, and 18% in replies and `accept`. That is not solved.

## Redials, socket buffers and logins

After the 1 s stall, handshakes had 16% of the router's core, and the pools waited for them. One run each, on pinned cores of a shared VM, at 31,500 writes/s
unless stated:

| Turns per core | Connections per second when idle | Goodput in each second, % | Errors |
|---|---|---|---|
| 2, at 28,000 to 35,000 writes/s, four runs | 1,200 to 1,460 | Steady after 2, 7 and 9 s, and never | 8,200 to 23,200 |
| 16 for everyone, up to 8 ms each | 1,880 | 12, 47, 58, 60, 56, 103, 146, 128, 135, 133 | 3,800 |
| 64, the same | 1,770 | 0 or 1 throughout | 87,500 |
| 16 until `Gosched` returns, only for an address whose connection has just timed out (7be7cd8) | 1,400 | 12, 54, 63, 66, 71, 86, 77, 106, 102, 126 | 11,300 |
| 48, the same | 1,370 | 4, 32, 63, 66, 96, 88, 82, 92, 119, 97 | 9,400 |

The gain is within the noise, and with 2,000 connections and a timeout of 250 ms, two of three runs did not recover, against one of three without those turns. So they were
removed. Reopening 6,000 connections takes 4.3 s of the whole core, and the load alone keeps it 70 to 95% busy.

A slow reader's socket took up to 4 MiB of replies before the server noticed it. `TCP_NOTSENT_LOWAT` of 128 KiB ends that: another user's p99 in the first 10 s
was 2.4 ms against 2.0 alone, where it had been 70 against 3.6. That build also had a window for each user.

A first login was closed beside 18,000 connections, probably because its password hash outlasted the 100 ms for which a new connection is safe from its own address.
A connection that has begun to log in now competes only with others that have.

## Logins after a stall, and large replies beside another user

Pinned cores of a VM with a load average of 50 to 150 on 32 cores, and files in memory. Another user's p99 varied from 7 to 88 ms without any input, and
controls without a fault had seconds at 82% of the load. So counts are the better evidence here.

| Bottleneck | Change | Before | After |
|---|---|---|---|
| Each login probed the leader. Beyond 64 at once the node refused the probe, and the login passed unconfirmed | Logins share the next probe | Errors with a 250 ms timeout, alternated: stall 8,107 and 4,828; burst 16,154 and 15,852 | 4,337 and 3,305; 11,670 and 5,835 |
| Slow readers of 1 MiB rows: each user of each router had 8 MiB of replies in the leader's and the router's loops | 1 MiB for reads | p99 of 2.2 to 4.4 times, four runs | 0.7 to 1.6 times, four runs |
| 4 MiB pages: the reply reader doubled its arena, the flush copied the page, and the backlog cloned it. The router collected five times a second | Exact allocations, no copy, pooled chunks | 25 collections in a run of 5 s; 340 to 381 MiB | 17 in 6 s; 250 to 301 MiB. p99 is still 2.1 to 4.6 times |
| Incomplete 15 KB headers: a buffer grew by a quarter at a time | Three steps | 10 collections in 5 s; 412 to 424 MiB | 6 in 6 s; 376 to 392 MiB. p99 is still 4 to 11 times |

What remains of the last is the collection itself: with 16,000 waiting goroutines one takes 110 to 160 ms. Fewer waiting connections would leave health checks in
a full listen backlog, and a gate without goroutines cannot read TLS. Neither was built.

The first login beside 18,000 connections of one user was closed again. All logins of an address had one owner, so the flood's own logins replaced the slowest. Each
known user's logins now have their own.

With 6,000 TLS connections, a profile of the collapse had 23% of the router's samples in handshakes, and 22% in accepting and closing failed dials. No pacing was tried,
because the noise exceeded the differences of the earlier variants.

## Handshake policies, and the dips that are no relapse

Nine 8-core VMs that ran nothing else, with up to two cores of steal. One core had the router, one the nodes, and six the pools. Each machine ran every variant in
another order. With 6,000 TLS connections, 1 s timeouts and a 1 s stall, these are medians of nine runs:

| Handshakes | Goodput in the first / next 5 s, % | Errors | Runs that were steady within 5 s |
|---|---|---|---|
| **A turn of up to 8 ms, so at least 250 a second (unchanged)** | 76 / 94 | 17,400 | 1 |
| Up to 16 ms, and yielding twice as long | 41 / 82 | 26,200 | 0 |
| Up to 32 ms, and four times as long | 72 / 94 | 35,900 | 2 |
| 8 ms, with a listen backlog of 64, and `accept` only for a turn | 92 / 93 | 21,500 | 0 |

An earlier sweep, with five cores for the pools and four to six runs each, also tried turns without yielding. Twice and four times the turns gave 32% and 24% in the first
5 s, against 38% unchanged and 87% with the short backlog.

**What one core allows.** It opened 1,030 to 1,340 connections a second without load, so 6,000 take 4.5 to 5.8 s of it, or 15 to 19 s of the 30% that the load leaves.
Meanwhile about 5,000 dials a second fail, and take 15% of the core. So no order of the work reaches 95% within 5 s, unless few connections carry the load. But turns fall on
the pools at random: with 1,300 connections open, about 60 of the 600 pools had none. A lower floor only turns more dials into errors.

- The key exchange is about 60% of a handshake: two thirds of that X25519, and one third ML-KEM. Dropping ML-KEM would save a sixth of a connection, and weaken every client.
- The pools' process took up to all of its cores in the first two seconds, with scheduling delays of 200 to 700 ms. Part of the first seconds' loss is therefore the generator's.
- The short backlog helps, because a dropped SYN costs neither side a key share. It was not kept: one address can fill that backlog and lock out the others, and with a backlog
  of 16 the benchmark's runs did not finish. A socket filter that drops only the SYNs of addresses with a long queue would keep the gain, and was not built.

**The dips after a burst** were taken for a relapse, caused by the age limit that doubles every 4 s. But with a timeout of 250 ms and no fault at all, six of nine controls
had a second below 65%. The nodes' one core stalls for longer than the timeout, probably in their store flushes, and each such stall is a new overload.

| Nine runs each, without TLS | Worst of seconds 6 to 10, median, % | Runs without a later second below 95% |
|---|---|---|
| Burst | 30 | 1 |
| Burst, with an age limit that never doubles | 66 | 1 |

Keeping the limit makes a dip shallower, and prevents none. It was not kept, because the limit also bounds the window: one that is below a scope's latency would
throttle its user for good.

## Incomplete HTTP requests

Each connection that replaced another left 18 KB of buffers. They are now recycled, and a router collected every 3.4 s instead of every 1.6 s, in one run
each. Most of the remaining garbage is from the 1 MiB writes of the benchmark's probe. A collection still takes 110 to 170 ms with 18,000 goroutines.

The router also collected twice in a row: its schedule called `runtime.GC` during a collection that the runtime had started, and that call waits and then runs another.

## 6,000 TLS connections with enough cores for the clients

The last misses were blamed in part on the pools' three cores. At a43014b, with 18 cores for them, one for the router and one for the nodes, no run recovered within 10 s either.
Tests ran on other cores and the same disk. The miss is therefore the product's, and the socket filter above is the next design to try.

| Capacity | Goodput in each second after a 1 s stall, % |
|---|---|
| 55,229 | 50 81 66 63 53 59 61 47 62 53 |
| 38,328 | 112 119 105 107 89 81 92 101 99 91 |
| 37,718 | 33 83 79 73 57 58 85 80 81 81 |
