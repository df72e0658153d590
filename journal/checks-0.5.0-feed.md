# Checks of the change feed

These checks are model-written, by a model that had not written the shared index, the partitions or the spreading. That model then wrote [the groups of partitions](feed-partition-groups.md),
so **nobody independent has checked those.** The checks found no skipped, repeated or leaked change.

## By reading

| Promise | What was suspected | Why it holds |
|---|---|---|
| The shared cache gives no user another's table | `findTableID` returns nil, which selects all tables, for an unknown name | Each read checks the name against the same snapshot of the state first. A wait with a nil table only wakes too often |
| A blocked partition skips nothing | A wait that joins between `findUncheckedIndex` and the check has no chunks | `isIdleIn` requires chunks that start at its position, and otherwise wakes the consumer |
| The same | The applied position could be published before a table's last write | The store publishes the last writes first, and the feed reads in the opposite order |
| No cursor passes to a later table of the same name | A router's watch is found by the name | A node checks the earliest cursor of each command, and a consumer before the watch's start never joins |
| A late worker misses nothing | Its partition has no row yet | It takes the consumer's first cursor, and its write is conditional on the consumer's row |
| Overlapping chunks | Two backlog readers load different ranges | A run continues only with a chunk that holds the next index, and a page filters by its own cursor |

## On real processes

`BenchmarkFaults` in `tests/feed` runs three voters, two read replicas and two routers. 24 writers use `majority`, `async`, and two rules that wait and abort. One value in 51 has 20 kB.
282 consumers follow: the whole feed from the voters, a table from the read replicas, and four sets of 70 partitions through the routers, which are fast, limited to two changes, named, and named with pauses of up to 3 s.
The faults are kills and pauses of any node or router, partitions of the leader, and the rebuild of a read replica.
Each consumer must have exactly its part of the whole feed, in order. Each confirmed write must be there once, and no aborted or refused one.

| Seed | Faults | Changes | Waited or merged | Aborted or refused writes | Violations |
|---|---|---|---|---|---|
| 0 | 12 | 71,405 | 132 | 351 | 0 |
| 1 | 16 | 84,035 | 128 | 539 | 0 |
| 2 | 16 | 91,019 | 72 | 403 | 0 |

All three ran with the groups of partitions. The count does not say how many of those changes were merged.

`TestEndOfARightOrATableStopsEveryPartitionOfAGroup` revokes a right and replaces a table under 16 partitions behind a router. No later row reached them.

## Found

- Consumers that are catching up take the live turns for their last 4 to 8 s of log, so a live consumer with a large page waits behind their full pages. Groups of partitions now have their own turns. A live consumer of a whole busy table still waits.
- `BenchmarkConsumers -behind` decoded the backlog in the process of the measured clients. It measured that process's garbage collector: writes took 5 s.

## Not tried

Partitions from the archive, consumers across `recover`, a rebuild of a voter under the fault benchmark, and routers of 0.4.0.
