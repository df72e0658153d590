# The write gap of a planned handover

## Problem

A [rolling upgrade](upgrades.md) on separate machines stopped writes for 197 to 273 ms, against a target of 100. The leader stopped sequencing, and then waited up to 150 ms
until every request had its reply. So one write under `all`, one long `DEGRADE ON` timeout or one `AWAIT` behind a slow replica stopped every client.

## Options

Only two things must end on the old leader. A successor aborts an undecided write under a [revocable scope](inherited-writes.md). And a read that waits for a write cannot always be
resent in its connection's order. A receipt can come from the successor.

| Option | Result |
|---|---|
| A shorter drain | Not built. It aborts writes that would have committed |
| **Drain the revocable writes first, and sequence the others meanwhile. Then wait only until the log has committed** | Chosen. The second stage needs a majority, whatever the scopes |
| Return each new revocable write to its gateway meanwhile, as a deferral | Built first, in one line. The gateway resends at once, so each such write crossed the link once per round trip |
| **Leave it unanswered, with the rest of its session** | Chosen. The gateway resends it in the next epoch, like a batch that was never sequenced |
| Drain the revocable scopes one at a time, slowest first | Not built. So `group_strict`, which is revocable too, still pauses while an `all` write waits |
| Treat the stopping leader as a suspect in the next epoch | Not built. It confirms the epoch's first entry, which ends the suspicion |
| **The stopping leader confirms for 100 ms more** | It used to exit as the epoch started, so the resent `strict` writes waited for their 20 ms timeout, and those under `all` for its restart. Not measured by itself |
| **A router sends before it has the new leader's status** | Four round trips for the link instead of five. They overlap the epoch's start, which takes about as many. Not measured by itself |
| Serve before the earlier grants are closed | Not built. It is unsafe with an open table grant, which the measured workload has |
| Let gateways resend while those grants close | Not built. It saves one round trip, but a router would lack the position for `SINCE` |

## Simulator

Round trips of 3 ms and syncs of 1 ms, on average. One `strict` write and one other write each millisecond (`go test ./internal/verify/sim -v -run 'HandoversGap|FewRoundTrips'`).

| One replica | Other writes | Longest gap of `strict` before, ms | After |
|---|---|---:|---:|
| Healthy | `all` | | 39 |
| Disk 30 ms slower | None | 56 | 55 |
| | `all` | 88 | 56 |
| | A timeout of 1 s | 117 | 57 |
| | `ALL CLUSTER ON visible` | 187 | 56 to 57 |
| Dead | `all` | 193 | 56 to 57 |

| Stage | ms |
|---|---:|
| The log commits, and `BeginEpoch` does | 10 |
| Seals, reports and `SetLeader` | 10 |
| The epoch's first entry, and the close of the earlier grants | 14 |
| First reply, resend and commit | The rest |
| `strict` waits for a slow replica that the new leader does not know yet | 20 |

## Processes

Ten nodes, a router, the fault proxy and both generators on three cores of a shared machine, with 3 ms between groups and 1 ms added to each disk write. 1,500 writes/s, the checker's
300 requests/s, and repeated SIGTERMs of the leader for 24 s. Runs alternated. None had an error of the main job or a violation.

| | Longest gap before, ms | After | Fifth longest before | After |
|---|---|---|---|---|
| Healthy | 106, 144, 119 | 140, 101, 111 | 85, 95, 105 | 95, 88, 83 |
| One replica 100 ms slower | 260, 349, 272 | 171, 134, 240 | 163, 227, 191 | 121, 100, 108 |

So a healthy cluster gains nothing, and this arrangement misses the target. In one healthy run, the second stage took 8 to 21 ms, `BeginEpoch` 8 to 13, the election 18 to 28, its
arrival at the new leader's engine 7 to 16, and the epoch's start 20 to 32. That is about twice the simulator's times. A whole upgrade on those cores, at 1,000 writes/s and without added delay,
had gaps of 100 and 135 ms at its two generators, and of 84 and 108 ms outside any handover.
