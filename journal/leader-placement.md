# Which node leads

[A later design](failing-leader.md) has replaced the rule for a leader that lacks CPU time.

**Problem.** With 120 ms of delay on the leader's link, every write took 245 ms until an operator acted. And 4 of 14 failovers moved
leadership to another group, which changes what `ORIGIN_GROUP` means.

## Finding a better leader

The leader's own figures cannot tell a slow leader from a slow cluster, so another node has to measure too.

| Option | Result |
|---|---|
| Every node pings every other all the time | Not built: 650 messages a second at 4 Hz, in a cluster that is idle and healthy |
| **A survey, only while the leader's heartbeats are slow** | Free in a healthy cluster. With distant groups it runs for 2.5 s in every 12 |
| The heartbeat's delay as the measure of CPU too | It found a leader that was stopped for 75 ms of every 100, as under a quota. It missed one that shared a core with two busy loops and refused a third of its writes: the median delay was 6 ms, because the kernel favors a thread that mostly sleeps |
| **The threads' time on the run queue,** beside it | That leader waited 7.6 times as long as it ran, and a replica 0.17 times |
| Any one faster candidate suffices | Three needless handovers in 30 minutes, all while other work held the machine at a load of 90 to 145: 46 to 91 ms against 11 to 31 for the chosen one of eight |
| **Half of the candidates must be faster** | Chosen. The 30 minutes were not repeated with it |

Rough times on ten processes of a busy machine, one run each:

| Fault of the leader | Successor serves after | Errors |
|---|---|---|
| 50 ms of link delay, 20,000 writes/s | 2.7 s | None |
| Stopped for 75 ms of every 100, 20,000/s | 3.0 s | None |
| A third of one core, where it used 1.9, 40,000/s | 2.5 s | Refusals for overload until then |

In three other runs of the last fault nothing happened within 7 s. The one that was traced had surveyed just before, because the whole machine was short of
CPU. A wait that has grown by half now starts the next survey at once.

## Staying in the group

Handing back to the old group after each failover would cost a second gap. So the group is part of a candidate's rank, which counts
above a longer log, but below fitness and coverage. The command carries the ranks, so that every member derives the same leader. The controller waits up to 25 ms
for a node of a better group, and only for one that answered its last Raft heartbeat, so the loss of a whole group costs no wait.

## Floors

**Problem.** Staying in the group went too far. With a2 stopped and a1 killed, a3 led alone, and refused every `group_strict` write until a switchover,
which `preferred_group` undid.

One rank now serves elections and handovers: unmet floors, the preferred group, the last leader's group. An election cannot be enough, since it may have to take
the longest log, and nodes fail later. So the leader compares itself with the others at each heartbeat.

| Question | Choice | Rejected, and not built |
|---|---|---|
| Which floors? | Those in use cause a handover. Unused named scopes only rank | All named scopes: `group_strict` always exists, so in groups of two each restart would move the leader for nobody. The price is that a scope's first write can be refused |
| How does a failover know the scopes that clients send? | The leader records them in the control state, without their timeouts | Heartbeats: a restart forgets them, and `switchover` and `status` need them too |
| Conflicting floors | Counts, with the catalog's before any scope text | Moving only if no floor is lost: any user's text could pin the leader |
| Flapping replicas | A node counts against the leader after 700 ms of lagging, and for a successor after 700 ms of keeping up | A survey: 2 s more of refusals |
| Leaders that each lack the links to their own group | Each process backs off from 2 s to a minute | |

On ten processes at 2,000 `group_strict` writes/s, with a2 and a3 killed, b1 served 1.5 s after a1 had been elected beside the dying a3. 2,257 writes
failed (one run). A quarter of the simulator's seeds end by cutting off most of the leader's group where the topology allows it, and require `group_strict` to commit.

At first the scope of every request counted. A model-written review found that `AWAIT`, which needs no right at all, could thus move the leader out of the preferred
group while a node was down. Only a request that writes counts now.

## A slow disk

The first version ignored the leader's disk, since a majority does not need it. But `ASYNC` does: with `slow-disk` at 400 ms, those writes took 1.2 s. The last
append's duration is now part of a node's delay. The log's worker measures it, because the engine's own figure includes the wait for a busy loop, and would turn
overload into a handover. The leader is judged by its lowest median during the survey: its window is shorter than the others', so it sees a shared stall first.

The first run on real processes did not hand over in 6 s. That leader was itself a successor, and on the loaded machine never fast enough to end its
minute of backoff. A delay that becomes much worse now starts a survey regardless. One run each, at 2,000 writes/s and a load of 100 on 32 cores:

| Fault of the leader | Successor serves after | Errors |
|---|---|---|
| 50 ms of link delay | About 3 s | None |
| `slow-disk` of 400 ms, `async` writes | 3.1 s | 830 writes, around the last second before the handover |

The simulator shows such errors to be refusals: the monitor finds `ASYNC` unreachable once the leader's disk lags by a second.

## Returning to a group that keeps failing

Seven pauses of the preferred group's leader caused seven failovers. Every member now counts the elections that leave that group, so the failing node's own
restarts reset nothing. The first return is prompt, and later ones wait for 1 to 16 minutes. In the simulator, seven pauses 18 s apart cause three failovers.
The return no longer waits for a successor's minute of backoff, which a noisy machine started without any slow leader.

## A handover that fenced tables

A model-written check killed a leader's two group peers and the controller, with slow disks on all members. In one of three runs the leader
handed over for its floor before the command that closes its `MAJORITY ORIGIN_GROUP` grant had committed. The two dead nodes met that rule
by themselves, so the successor fenced the table, and `strict` writes stopped too. The seeds missed it, because a fence is a legal result.

| Option | Verdict |
|---|---|
| Close the grants during the drain | Not built. No write is sequenced meanwhile, so a slow control plane would stop all writes |
| Let a resignation close the table grants | Not built. It is sound only if the whole log is safe, and needs a field in the lease messages and in a Raft command |
| **Begin no automatic handover, and refuse a switchover, until the healthy nodes cover the table grants** | Chosen. The leader narrows them by itself, and serves until then |

A leader that stops or loses its disk cannot wait, so that can still fence a table, as its crash would.

## Handovers on machines with steal

One set of separate machines with up to 3 cores of steal, 90,000 writes/s for 25 s, alternated, with no injected fault:

| Router | p50, ms | p99, ms | Strict, % | Leader changes |
|---|---|---|---|---|
| Through a replica | 29, 24, 23 | 106, 147, 88 | 85, 92, 94 | 1, 2, 1 |
| As the gateway | 19, 21, 33 | 221, 211, 393 | 57, 86, 45 | 1, 3, 2 |
| A model without a database, rotating relays | 12 | 30 | 98 | |

In later runs, leaders that waited for a CPU for 75 to 88% of their running time handed over to replicas that waited 3 to 20%, and several of those then
waited as long. A 60 s run at `f740561` had four such handovers, and 623,148 refusals after the last. A really starved leader waited 760%, so
the limit is now 200%. With `auto_handover=false` on quiet machines, the first router gave p50 / p99 of 15 / 40 ms, and the gateway 13 / 37, 14 / 48 and 13 / 38 on the three routes.

That limit alone kept a leader that should have gone. Its machine lost 1.6 cores to steal beside 3.6 busy ones, and it gave a p50 of 39 ms and, after a replica's restart, refusals.
Its successor gave 10 ms. A wait on the run queue comes with the load and follows the leadership, but the share of steal stays with the machine.

| Leader's steal, as a share of its busy time | 0 to 6% | 11, 18% | 29, 44, 47% |
|---|---|---|---|
| p50 of a run, ms | 13 to 27 | 22, 22 | 37, 39, 40 |

So steal counts eightfold, which puts the limit at 25%, and the leader must be starved throughout the survey. Of three such handovers in six short runs, two left a machine that
still had a core of steal as a replica. The third followed a burst during the preload, and gained nothing.

## Steal counts like any other wait

On sets where every machine is noisy, the eightfold weight gave up to three handovers in 5 minutes. Steal moves between machines, and 2 s of it predict little. Leading also adds a
wait near 90%, so the real limit was 14%. In 30 simulated minutes of steal with a mean of 20% of the busy time, redrawn every 10 s, it caused six handovers, and none without the weight.

The weight is gone: a leader is starved if it gets a third of the CPU that it asks for. The price is that a leader with a lasting steal of 25% of its busy time, up to about twice that time, stays. At 29 to 47% the p50 was 37 to 40 ms against 13 to 27; the cost in p99 was not measured. It stays until its delay
is much worse than the others' or an operator switches over. A longer probe for steal alone would have been a further timer, and was not built.

## A probe that began too early

One of four starved leaders handed over after 5.3 s, and the others after 3.0. A longer delay can start the probe before the first CPU window of the fault has ended. The probe then counted
the healthy window before it, and a second one was needed: after 15 s in the directed test. Only the windows that end during a probe count now.

## Threads that exit

A leader at 400 writes/s, on four cores shared with a second cluster and other work, handed over with a wait of 464% to a candidate on the same cores that reported 0%. The sum of the threads' statistics
falls when a thread exits, as each batch thread does, and that read as no wait. The growth is now summed per thread, without the batch threads, which wait by design.
That this caused the handover is likely, and not shown. A further run of 30 minutes at 4f62f38 had none.

## On a quiet machine

`tools/flowcontrol/run-monitor.sh` at 603113d, 40,000 writes/s from 8,000 connections through four routers, three runs each:

| Fault of the leader | Successor after, s | Errors |
|---|---|---|
| 50 ms of link delay | 2.7, 2.7, 2.7 | None |
| 30 to 35% of the CPU that it used before (`BUSY_LOOPS=1`) | 3.0, 2.9, 3.0 | None |
| 16 to 20% | 3.0, 3.1, 3.0 | 11,015; 29,236; 14,641 |

The target's quarter lies between the last two rows. The errors' kind was not recorded; in earlier runs they were refusals for overload. A shorter probe would avoid some, and would
let short starvation cause handovers. At 2,000 writes/s, 15 switchovers caused no degraded receipt and no error.
