# An outage is one interval

**Problem.** The dashboard showed an outage as separate events: "writes are refused", a resignation, "reaches no majority", a new leader. Each had the time at which some node noticed it.
A model-run test in a browser found four ways in which they misled ([F319](bugs/f319-dashboard-events.md)). An outage had no end if its leader died, had no start if all nodes crashed, appeared when a paused leader resumed, and moved with a wrong clock.

| Option | Verdict |
|---|---|
| Infer the intervals from the gaps between samples | Not built. A crashed leader's last 2 to 4 s of samples are lost, so a failover of 0.3 s would read as 3 s |
| Each node records when it hears no leader | Only for the present moment, and unrecorded. A node that is cut off would report an outage that the cluster did not have |
| Each node finds the gaps between the times of applied frames | Not built. A leader that refuses writes still logs a probe every 100 ms |
| **Each leader records its own intervals, and its first starts at the last frame that it inherits** | Chosen |

The log is the only record of service that survives every fault, and an idle leader adds a frame every 100 ms with a time that a correct clock has shown. So one rule covers a handover, a failover, a split and a crash of all nodes.
While a leader serves, it opens an interval when it first has a cause to refuse all writes, and dates a stall from the last move of its index.

A leader that dies leaves its interval open. No other node changes that record: a query ends it where the next epoch's first interval starts, and joins the two. Had the successor continued the record instead, the result would depend on
whether it had received that in time. An election's event ends it too, because a leader of 0.4.0 records nothing.

## What failed

- A leader that resumes from a pause finds its index stalled, and reported an outage of the whole pause. One that has served now reports only under its lease.
- That rule first covered new leaders too. But they log probes before they serve, so a leader that never got its lease would have hidden the time before it from its successor.
- Overlapping intervals were first joined. A frame's time is up to a heartbeat old, so two quick failovers with writes between them could become one. Only an open interval is now continued.

## Accuracy

A start is up to about 0.15 s early: a probe's interval and a heartbeat's. A stall below 1.5 s within one epoch is no outage, and shows in the latency chart.
If a new leader logs a frame and loses its disk before any node has its record, the outage starts at that frame.

`tests/cli/event_times_test.go` bounds each time by moments that the test has observed before and after the fault, with a tolerance of one lease for the cluster's clock. A slow machine only widens those bounds.
