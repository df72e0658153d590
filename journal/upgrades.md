# Upgrades

## Problem

Upgrading a loaded 0.1.0 cluster stopped writes for 10 s without warning, and could not be undone. Both binaries called themselves 0.1.0, and a
node that met the other release only waited for "the other members". Eight sites branched on the text of an error, so not even a message could change.

## The cluster version

One integer in the control state selects every format. A release supports its own and the one before.

| Question | Options | Choice |
|---|---|---|
| How does `finalize` know that all members are upgraded? | Each process records its release through Raft; or the command asks every member | It asks. A record costs a Raft entry at every start, and closes no race: a delayed entry of an earlier process can still follow a downgrade |
| What if a node goes back between that question and the commit? | Block its start until Raft has recorded it; or let it stop | It stops, before it stores or publishes the state. Blocking would make every start depend on the controller |
| What if it cannot read the messages that would tell it? | A cluster version in each handshake; or in the calls of a node without a controller | The calls. A handshake misses connections that are already open |
| Where does `status` get the versions? | A call to each member; or the last handshake | The handshake. The dashboard polls, and one paused node would add 500 ms to each status |
| Routers are not members | Ignore them; or ask the nodes for their links | Ask. Any client can claim to be an old router, so `--yes` overrides it |
| The test build | A build tag; or a linker flag | It began as a tag, which recompiles nearly every package in CI. The flag only links again |

The simulator mixes releases in one process, so the control plane takes its release as a parameter. Only seeds from 20,000,000 on upgrade: in lower
ones it would have changed what the recorded seeds do.

## Reason codes

Batches and probes could carry a field, but RESP errors are one line of text, and routers and the Go client read those. A prefix would break programs
that match `REFUSED overload`. So the fields are a suffix. `Error()` omits it, or a message that quotes another error would inherit its reason. The earlier
search for "this attempt had no effect" anywhere in a message also matched a request ID with that text.

## SIGTERM of the leader

The first full-size run had `REFUSED the leader's reply was lost` among its errors. The node closed every connection before it handed over, the routers'
links included, so their requests in flight lost their replies. Links now close after the handover. Nine data nodes and two routers, 8,000 writes/s on 40
connections, five restarts of the leader per run, alternated, on a machine with a load average of 70 to 140 on 32 cores:

| Links close | Errors | Longest write gap, ms |
|---|---|---|
| First | 14, 27, 21 | 76, 78, 91 |
| Last | 0, 0, 0 | 99, 94, 93 |

With 400 connections, three nodes and tmpfs, neither order gave an error, and the gaps were 20 to 41 ms. In the last run above, the time from SIGTERM to
the successor's first write was 45 to 66 ms: 3 to 16 ms to drain, 12 to 25 ms for two Raft entries, and 26 to 32 ms until the epoch's start had committed.

A simulator case that times the handover under each scope then found a second cause. A leader that was handing over sent no commit notice, so writes under
`ON visible` waited for the drain's timeout: a gap of 154 ms, against 5 to 9 ms under the other scopes. It now sends notices, and only appends no probe.
The drain still waits for the slowest write of any scope, for at most 150 ms, so an `all` write behind a replica that has just restarted lengthens the gap.

## Ten nodes and six routers

`tools/peerbench/scripts/run-upgrade.sh` made 48 restarts and finalized in each run, and no history broke a promise. The machine's load average was 55 to 115 on
32 cores, so it could not carry 40,000 writes/s, and the times are noisy. The runs differ in several ways, so they are no comparison.

| Code | Data on | Writes/s | Connections | Errors of the main job | Longest write gap |
|---|---|---:|---:|---:|---:|
| Before both fixes | Disk | 10,000 | 12,000 | 179,266, with overload among them | 548 to 1,003 ms, by router |
| Links close last | Disk | 5,000 | 12,000 | 0 | 295 ms |
| Both fixes | tmpfs | 5,000 | 60,000 | 0 | 87 ms |

On disk, periods without any restart already had gaps of 80 to 120 ms in the checker's workload. That workload connects to the nodes directly, and a
connection that reaches a node while it stops or starts is refused.

## Separate machines

The main job at 40,000 writes/s with 60,000 connections and ten routers: 60 restarts and the finalization, in about two minutes. Both runs had a replica with over a core of steal.

| Run | Errors | Longest gap of a generator | History |
|---|---|---|---|
| `cadcd1a` | 0 | 230 to 273 ms | Not checked: the checker repeated whole batches of `AWAIT`s against a rate limit, and never finished |
| `3e382c9` | 0 | 197 to 248 ms | No violation in 320,000 replies |

The merged results said 106 and 33 ms, and I nearly reported the second. The generators' clocks differed by up to 200 ms, so their gaps did not overlap. `bench merge` now takes the shards' own gaps.

In the long gaps, about 150 ms passed between the last receipt and the resignation, which is the drain's timeout. The checker writes under every scope, so a write under `all` can wait for a slow replica.
Ending the drain sooner would abort those writes, so it now has [two stages](handover.md).

## A controller that stops at its own commit

In seed 41011120 at e2dbca0, the witness returned to the earlier release during a finalization, became the controller, committed that entry and stopped, as it must. The checker looked 300 ms later,
before the others had elected a controller and learned of the commit, and reported a stop without a finalization. It now waits for the cluster version as for every other step of a recovery.

## The shorter handover on separate machines

At 03128eb and 40,000 writes/s, 60 restarts and the finalization gave no error in 14 million replies, and the history checker found no violation. The gap still misses 100 ms in four of six handovers.
Each cell is the longest gap of a generator within 2 s of the handover, in ms:

| Handover | 1, to a2 | 2, to a1 | 3, to a2 | 4, to a1 | 5, to a2 | 6, to a1 |
|---|---|---|---|---|---|---|
| Lowest, median and highest of ten | 197, 285, 587 | 90, 137, 170 | 53, 63, 81 | 143, 258, 299 | 39, 67, 91 | 68, 93, 139 |

After the first, the new leader's lease renewals took 140 to 180 ms for two seconds, and it changed its fan-out twice. So the long gaps there follow the election. Whether the machine or the
backlog caused that is not known, and the fourth was not analysed.

An earlier run at 9977de6 ended after 47 restarts, because later ones took up to 13 s each, nearly all of it in stopping. Pebble's `Close` waits for running compactions, which now rewrite
values. A closing store now fails a compaction's next table. In the run above, which had less steal and finished sooner, restarts took 0.9 to 3.3 s. One local pair gave 2.4 s before and 1.0 s after,
and eight pairs, probably without a running compaction, showed no gain. So the cause is likely, but not proved.

Two runs of `run-upgrade.sh` at 40,000 writes/s on one machine also finalized without a violation, but failed its limits: gaps of 369 and 190 ms, and 464,802 and 148,217 refusals for overload.
The machine had 18 and 22% steal. In the first, the overload began before any restart. No control without an upgrade was run.
