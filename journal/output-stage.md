# The output stage

**Problem.** On separate machines, about 2.3 of the loop's 6 to 7 µs for a write went to bytes and system calls: encoding frames and stripes, the replies' stage times, socket writes, and waking other goroutines.
[The investigation](leader-loop-on-separate-machines.md) has that table. None of it decides anything.

## Design

A pass only lists its output. The list runs after the pass, in order, outside the loop:

- `Host.Send`, and the wakeup of a worker.
- `host.RunOutput`, for work that computes messages: stripes, replies and their stage times. The loop appends a stream's events to a `stages.Journal`, and the timeline belongs to the stage.

An owner that finds the loop idle releases it, and runs the list itself. So a lightly loaded node has no further wakeup. An owner with another pass to make also runs the list first if its pass took under 0.2 ms, which is about what a wakeup takes.
After a longer pass it leaves the list to the stage's goroutine, and the two form a pipeline.
The state machines are unchanged in kind. The simulator runs `RunOutput` at once, since its delay is indistinguishable from the network's.

## The first comparison

The first version, in the commit "Run a pass's output after the pass, outside the loop", pipelined after every pass that had a successor. It also encoded frames in the stage, from where they returned to the loop as completions.

Two runs of one build on one machine differed by 40% in the sequencer's time, so an experimental build changed its variant every second, eight times each. Nine data machines of 8 AMD EPYC vCPUs without steal,
stripes, `monitor_policy=timeout`, Reno on the members' sockets, and 300,000 rows. Each setting is one run. Latencies are medians of the 100 ms intervals, in ms. The loop's time includes waking the stage.

| 90,000 writes/s | Loop, µs | Leader's CPU, µs | p50; p99 | With the leader on 3 cores: loop | CPU | p50; p99 | Strict, % |
|---|---|---|---|---|---|---|---|
| The list runs inside the loop, as before | 6.9 | 26.5 | 9.7; 21.0 | 5.6 | 21.2 | 10.4; 23.6 | 98.9 |
| The stage, with frames in the loop | 5.6 | 28.0 | 10.1; 21.5 | 4.0 | 21.0 | 10.6; 23.6 | 98.5 |
| The stage, with frames | 5.1 | 27.7 | 10.2; 22.0 | 3.7 | 18.6 | 9.9; 21.8 | 100.0 |
| That, and the stage writes every socket itself, instead of two | 5.1 | 26.2 | 10.0; 21.2 | 3.6 | 21.3 | 11.4; 24.8 | 98.0 |
| The stage, and a busy loop polls for 0.3 ms before it sleeps | 4.5 | 33.3 | 10.9; 22.9 | 3.2 | 22.5 | 11.3; 23.7 | 97.9 |
| That, with passes 0.3 ms apart | 3.8 | 32.3 | 11.3; 23.2 | 2.9 | 23.1 | 13.2; 27.1 | 98.9 |
| The stage, and a timer slack of 1 µs, so that Go steals a readied goroutine sooner | 5.1 | 27.2 | 10.4; 22.0 | 4.0 | 20.8 | 11.8; 25.2 | 98.9 |
| The stage, and time slices of 0.2 ms | 5.5 | 28.8 | 10.7; 21.9 | 4.0 | 21.5 | 13.0; 27.4 | 97.1 |

On eight cores every variant but one had 99.9% strict receipts or more. On three, the slots of a collection or a drain decide the strict share, so it ranks nothing.

| 220,000 writes/s, seven slots each | Loop, µs | p50; mean p99 | Strict, % |
|---|---|---|---|
| As before | 3.6 | 19.5; 86 | 75 |
| The stage, with frames | 3.4 | 20.5; 50 | 83 |
| With passes of 96 operations instead of 384 | 3.3 | 20.5; 43 | 70 |
| With polling | 3.0 | 27.1; 97 | 56 |

## The second comparison

Three pairs of whole runs then gave that version a median of 9.2, 13.2 and 10.8 ms, against 9.5, 11.8 and 9.5 for 0.5.0. So the wakeups cost more than the first comparison had shown. Another set of machines, with their default BBR, and twelve slots each:

| 90,000 writes/s | Loop, µs | Leader's CPU, µs | p50; p99 | With the leader on 3 cores: loop | CPU | p50; p99 | With 200 routers: loop | p50; p99 |
|---|---|---|---|---|---|---|---|---|
| The list runs inside the loop, as before | 7.8 | 30.6 | 12.2; 25.6 | 5.5 | 19.2 | 10.4; 23.3 | 9.6 | 25.9; 52.7 |
| The first version | 6.6 | 33.5 | 12.9; 26.6 | 3.7 | 20.4 | 11.0; 23.6 | 7.3 | 24.3; 49.2 |
| That, with frames in the loop | 6.6 | 32.2 | 12.3; 25.9 | 4.1 | 21.2 | 10.4; 22.4 | | |
| A pipeline only after a pass of 0.2 ms | 6.5 | 30.7 | 12.8; 26.6 | 4.2 | 18.3 | 10.1; 21.5 | | |
| **That, with frames in the loop** | 6.7 | 30.8 | 12.0; 25.3 | 4.7 | 17.6 | 9.8; 21.0 | 8.5 | 25.6; 58.4 |
| A pipeline only beside a backlog, with frames in the loop | 7.0 | 31.2 | 12.3; 25.9 | 4.8 | 18.1 | 10.1; 22.1 | 8.6 | 25.1; 51.2 |

## Decisions

- **The chosen variant takes a seventh off the loop, and adds no latency.** The first version took up to a third off, but added 0.5 to 0.7 ms to the median and up to a tenth to the leader's CPU time. It was better only with 200 routers.
  The commit "Encode frames in the loop again, and pipeline only the output of a long pass" removes it. At 220,000/s the stage gains little, because frames above 96 KiB had a worker already.
- **Polling and spaced passes lost.** They were the expected winners, and only they come near 3 µs. But they add a sixth to the leader's CPU and 0.6 to 3 ms to the median, so they would improve the figure and worsen the service. They were hooks in an experimental build, and were never committed.
- **The stage writes two messages of a list itself.** With eight, as in the second comparison, direct fan-out on one machine sent its copies one after another. That saved 5% of the CPU time, but the median was 5.5, 5.1 and 5.1 ms, against 4.8, 4.9 and 4.9 with two, and 4.5 to 5.3 for 0.5.0.
- **Passes keep 384 operations.** Shorter ones changed nothing measurable, and each pass visits every ready stream.
- **The sequencer loads the cache lines of 16 requests stage by stage,** with the overlay's newest writes, where it had a pipeline of four stages. A router's batch has about 16 requests, so that pipeline was mostly filling. The ceiling did not change, and the gain at 90,000 writes/s was not measured alone.

**Cost.** A failure or a stop discards the whole output of its pass, as the network might. A worker starts its task after the pass, unless it is active already.
