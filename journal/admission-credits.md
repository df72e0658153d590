# Admission credits

## Problem

Each server inferred the cluster's state from its own replies, as [overload.md](overload.md) describes. The leader's debts reached admission only
as refusals, each server's minimum window of 2,048 added up over 200 routers, and all users shared one window. Open loops had no window at all,
so a leader change's backlog reached the successor at once, and only the longest stall was excused: 47,787 refusals in one run. A leader that its own
load starved of CPU handed over to an equal machine.

## Options

| Option | Verdict |
|---|---|
| A window of unsequenced requests | Not built. It misses the links and disks, and a signal for those would throttle `ASYNC` writes whenever a majority lags |
| A window that the leader raises and halves | Not built. Each stall of a disk would halve it, and delay the main job afterwards |
| The leader measures each user's rate on each stream | Not built. It sees compressed sizes, and would pay for each request |
| **The leader sends a time and a spare rate, and the gateway adds its own measured rate** | Chosen |

A user's window is `(rate + spare rate) × time`, plus a round trip. The time is 200 ms, and halves with each tenth of the leader's pressure. The spare
rate of 20,000 a second is divided by user, and then by stream. A request uses credit until it is answered or the commit index has passed it, so a
suspended write uses none. Eight operations cost as much as a request: before, a transaction of 128 cost about 2, and the minimum window held longer than a timeout of 250 ms.

## What failed in the model of `flow/overload`

| Version | Result | Change |
|---|---|---|
| Shedding scaled the whole window | Goodput of 68 to 71% on a path of 300 ms | The round trip's part stays: above 99% |
| A window was released after each second without a commit, and counted as service | 78,000 refusals after a stall of 4 s | Only a committed write ends that state |
| Every new peak of the backlog counted as growth | 35,000 refusals of a burst of 100 ms | Only peaks above half of the threshold count |

## Measurements

Pinned cores of a busy VM, alternated. Three nodes share four cores, and 1,000 connections offer twice the build's own peak.

| Build | Peak, 1,000 writes/s | Goodput, 1,000 writes/s | Refusal p99, ms |
|---|---|---|---|
| Before | 56, 90, 78 | 69, 103, 72 | 1,130, 406, 565 |
| Credits; shedding keeps 95% of the rate | 64, 90, 68, 95, 83 | 87, 110, 81, 85, 98 | 2,097, 438, 1,458, 582, 573 |
| **85%, and slower growth** | 92, 71, 69 | 113, 75, 59 | 207, 901, 1,245 |

The noise exceeds the differences. A burst of pools directly at nodes that share one core had fallen to 11% in one run before. With credits, its worst seconds were 92% and 97% in two runs.

## Counts

A *controller* is state that a measurement changes over time, and that changes a limit, a rate or a route. *Timing constants* are the uses of
`time.Microsecond` to `time.Hour` outside tests. Both are for `frontend`, `flow`, `gateway`, `router` and `engine/txn`, across the one commit.

| | Before | After |
|---|---|---|
| Controllers of admission | 9: rate, base latency, growth detector, shedding limit, extra latency, stall detector, classifier, timeout estimate, read budget | 8: the issuer replaces the base latency, and one window scale the limit and the extra latency |
| Timing constants | 151 (54, 31, 16, 37, 13) | 144 (54, 24, 16, 37, 13) |

The other controllers of those packages are unchanged, among them the gateway's slow start, pipeline window and work rates.

## Handover

A starved leader that still gets half as many cores as a candidate has is overloaded, and stays. This has a directed test, and was not run on separate machines.

## A burst after idle, and shedding that did not end

On one set of separate machines, two runs at 90,000 writes/s had 106,449 and 19,380 refusals in their first 10 s, where 23ab9a7 had none. The model had missed this because its
commit took no longer than the round trip, and its one stream had the whole spare rate. With a tenth of that rate and a commit delay, it shows two defects.

- The mean rate starts at 0. It limited the window, and made a backlog of 300 ms look like one of a second. The window and that threshold now follow a rise at once.
- The shedder held the rate at 85% of what it was when shedding began. If a commit takes more than 25 ms, the smallest service time, it never saw that the capacity had returned.

Each row adds one change. The model is deterministic. The last two columns offer 10,000/s to a capacity of 2,000, 5,000 or 7,000, which then returns to 20,000, with commits of 40, 80 and 150 ms.

| Change | Refused of a burst of 90,000, with commits of 150; 200 ms | Lowest goodput, % of capacity | Most refused of the next 100,000 |
|---|---|---|---|
| Before | 69,391; 69,798 | 26 | 93,490, and all nine still shedding |
| The window grows while the rate rises | 3,566; 6,801 | 76 | 46,943 |
| The window follows the last sample | 1,717; 16,603 | 78 | 27,505 |
| So does the threshold | 0; 0 | 81 | 19,297 |
| **Growth by 1.5 instead of 1.25, toward the highest rate so far** | 0; 0 | 84 | 3,144 |

Growth by 2 had the same goodput, and 8,138 refusals. Not starting to shed while the rate rises spared no refusal of the burst. Whether these defects caused the refusals on those machines is not proven.
