# F715: Ranges over large rows were outside the memory budget

**Found by** [a model-written check](../checks-0.5.0-dense-indexes.md), with 4,500 connections that put, read and scanned rows of 1 MiB on three nodes in control groups of 400 MiB.
The kernel killed one. No release had a budget.

**Cause.** A `RANGE` counts as a large request only once a first attempt has exceeded its small byte limit. That attempt reads and copies the first row, whatever its size, and reads the next.
So each of the 64 read workers could hold 3 MiB. A heap profile had 190 MB under `ReadRange`. The buffers also stayed in the value log's pool, which the reads of small rows kept alive.

**Fix.** A range needs a permit before it loads a row above 128 KiB, and the budget has one for each 48 MiB. From 3 GiB on, there are as many as workers.
With the permits alone, the pool still held up to 42 MB, so large buffers now have their own.

Not chosen: fewer workers would also slow the cold reads of small rows. Ending the first attempt at the pointer's size would bound the ranges only for each gateway.

**Test.** `TestRangeLoadsNoRowAboveItsLimit` in `kvstore`, since [the memory reservation](../memory-reservation.md) has replaced the permits. Only the heap profiles cover the second pool.
