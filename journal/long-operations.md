# Operations that scale with the data, under load

## Method

Three data nodes and the generator on four cores of a shared machine, 2 million bookings, 8,000 writes/s. Each operation ran during a 10 s measurement that followed one
without it. Every write succeeded. The p99 without any operation ranged from 8 to 46 ms, so only a repeated rise means anything. The data fits the page cache.

| Operation | Duration | Progress | p99 in ms without and with it, every run |
|---|---|---|---|
| `verify` | 18 to 28 s | Percent per node | 46, 36; 30, 26; 28, 25; 14, 22 |
| Backup, 0.7 to 0.9 GB | 13 to 22 s | Bytes | 22, 26; 12, 16; 16, 17; 12, 19 |
| Restart of a replica, until `streaming` | 1.6 to 7.5 s | `status`, once the store is open | 34, 24; 11, 14; 16, 21; 18, 24 |
| Wipe of a replica, until `streaming` | 6.3 and 8.5 s | `status`, with the time left | 30, 51; 20, 34 |
| Drop of 0.6 or 1 million rows | 0.1 s | None for the disk space | 18, 49; 15, 27; 14, 20; 28, 59 |
| Mass expiry, unpaced | About 50,000 rows/s | None | 21, 47; 12, 51 |
| Mass expiry, paced | 600,000 rows in 18 to 21 s, half of that time without load | `status` | 25, 24; 8, 19; 18, 40 |
| Repeated ranges over those deleted rows | 0.05 to 0.6 s each | | 12, 25; 8, 20; 18, 33 |

## Changes

**Mass expiry** was the worst, and had no limit but its own commits. While clients write, a scan now deletes 250 rows, plus one for each TTL written since the previous
scan, and pauses for three times its duration. A share that rises with the backlog was rejected: a high, steady TTL rate would then keep expired rows readable for minutes.
The cost is that a mass expiry under load takes longer. It still doubled the p99 in two of three runs.

**The row filter's** first scan uses one key range per four processors. `BenchmarkFilterAfterRestart`, 40 million random keys, empty page cache, `-cpu 16`, load average near 100:

| Million rows/s, alternating | Run 1 | Run 2 | Run 3 | 2 billion rows, extrapolated |
|---|---|---|---|---|
| One range | 1.3 | 1.6 | 1.7 | 20 to 25 minutes |
| Four ranges | 2.2 | 3.3 | 3.6 | 9 to 15 minutes |

So it does not take hours. The filter is still not stored: that needs a new format, and a stale one gives wrong answers.

## What remains

- The p99 rose after every drop. The next drain empties the whole row cache, which may be the cause; no profile confirms it.
- The ranges ran while compactions removed the tombstones, and their baseline is that of the expiry. The two effects were not separated.
- Nodes share processors here, so each operation takes them from the leader too. These runs do not show what separate machines would.
