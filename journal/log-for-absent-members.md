# The log for an absent member

## Problem

At 90,000 writes/s the log grows by 36 MB/s, so its default 4 GiB lasted two minutes, and [a reboot cost a rebuild](bugs/f962-log-not-kept-for-an-absent-member.md). Fifteen minutes are 32 GB, on disks that have over 2 TB free.
Keeping them must never fill a disk or cost a write.

## Which entries

| Option | Verdict |
|---|---|
| A larger default | Every disk pays for it always, and deleted rows stay longer in a healthy cluster |
| A flag, "a member is absent": keep whatever fits | No state to lose, but a member that never returns keeps every disk at its limit for ever |
| Only the lowest index of all members | One member that has been gone for a week hides the reboot of another |
| The indexes in the control state | They would survive restarts, but cost a control write for each change |
| **Each member's index, in one directive per second** | Chosen. A node ignores an index below the start of its log, so a member that must rebuild anyway keeps nothing |

The index is at most the commit index, since a former leader returns with entries that it must truncate.

A new leader reports only the members that it has heard. My first plan had it repeat what it knew as a replica. But each replica got the last index of a failed leader at another moment, so the new leader's
can be below what another has trimmed to, and that one would release everything. Now each keeps its own, and a restarted node assumes that an unreported member needs its whole log.
The price is that a member that stays away makes a restarted node grow its log to the limit once more, unless the leader has heard that member.

Every node keeps the log, and not two as [for a rebuild](rebuild-convergence.md). A group of three needs three sources, and which peers will run at its return is unknown.

## How much

Beyond `log_retention`, the log takes at most as much as it leaves free above twice the reserve of its own disk. The rule has no state and needs no coordination: N nodes on one disk leave 1/(N+1) of its spare space,
and the log shrinks within a second when the store grows. A rebuild's rule, three quarters of the space at the start, would let two nodes fill a shared disk.
With the default reserve, that margin is the level at which a store begins to save space. Four times the reserve, the first choice, was 40% of a small disk.

`max_log_retention` bounds what does not depend on free space. Its default of 256 GiB is two hours at the peak, about the duration of a rebuild at 2 TB. That is 4,096 segments, with no open descriptor, and 8 KiB of index each.
A log of 4,099 small segments opened in 0.8 s on a busy machine; recovery reads two blocks of each, whatever its size. A repair and a move of the log read all of it.

Five nodes on one tmpfs of 4 GiB, of which one stayed away under 9 MB/s, released the log at 265 to 362 MB each, with the first margin. No write failed.

At a limit the whole backlog goes, since a part of it serves nobody. All nodes reach that moment together, and the allocator renames every released file, with a sync, before it prepares the next segment.
So `Trim` now releases at most 512 MiB beyond what was appended, and nothing while that much awaits deletion. That stall was found by reading, and not measured.

## A `log_retention` that is set

0.5.0 documents it as the bound of the log's size and of the life of deleted rows in it. So a value that is set alone is also the maximum, and nothing changes for that cluster.
Treating it as a minimum would have helped those who had raised it, but broken that promise for those who had lowered it. They can set both.

## Result

`run-absence.sh`: nine nodes and six routers on tmpfs and 22 cores, 90,000 writes/s from 60,000 connections, with c1, c2 and c3 killed. One run each, in which no request failed.

| Code | Absence | `log_retention` | Rebuilds | From the restart until `strict` | p99 of the run; worst 1 s window, ms |
|---|---|---|---|---|---|
| Before | 20 s, or 0.7 GB | 1 GiB | None | 9 s | 28.7; 59 |
| After | 55 s, or 2.0 GB | 256 MiB, with `max_log_retention=16GiB` | None | 22 s | 25.6; 53 |
| After, with three data nodes, of which one was killed | 150 s, or 4.9 GB | The defaults: 4 GiB and 256 GiB | None | 58 s | 8.0; 19.2 |

I had expected the catch-up to be too slow. It is not: each of the three took 133 MB/s from a peer of its own, which is [the pacer's](catch-up-pacing.md) limit of 3.7 times the live rate, and their stores kept up.
So the pacer is unchanged. By that rate, five minutes of absence need about two, and fifteen about six. Neither was run at this rate, since nine such logs do not fit on the machine.
On a real disk the store may apply more slowly than that; `strict` needs only the log. A source whose link has a standing queue slows to 1.5 times the live rate. The catch-up then takes twice the absence, but a higher floor would delay the confirmations of half of the live nodes.
