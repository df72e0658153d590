# F1190: the sweep of stale expiry keys filled the disk

**Found by** a model-written test of the fix of [F964](f964-stale-expiry-keys-fill-the-disk.md), before its release. **Partly open:** see the last section.

**How it showed.** 0.5.0 left 250 to 500 MiB of stale expiry keys on a disk of 500 or 800 MiB, with 80 to 170 MiB free. After the upgrade the store grew through the reserve to the last byte within 40 s, and writes stayed refused.
That happened in 4 of 6 runs that restarted directly after the load, and in 3 of 3 with five writes with a TTL a second. Restarted with 0.5.0, the node accepted writes in all 4 runs.

**Cause.** A deletion marker is as large as its key, and frees it only in a compaction. The cursor deleted a backlog at full speed, also while that compaction failed for lack of space.
Markers cannot make it fit: each shortens the output by what it takes from the free space.

**Fix.** Once a compaction has run out of space, stale keys take the cursor's credit too, and the first cycle gets none without writes. That ends when the disk has room for a copy of L0.
In the three runs with writes, the store now stops growing and accepts writes after a few refusals. A full disk whose compactions fit is still cleaned: 440 MiB fell to under 60 in 25 s.

**Tried and rejected.**

- Pacing whenever L0 exceeds the free space, with or without a check that the cursor's keys are in L0. That also stopped the cleaning of a full disk, whose compactions would have fitted.
- Ending each flushed file at the cursor, so that no file spans the markers and the newest keys. Eight runs showed no clear gain.

**Cost.** While a compaction lacks space, a backlog of stale keys stays.

**Test.** `TestWritesPaceTheSweepWhileACompactionLacksSpace` in `kvstore`.

## Open

The first markers can start a compaction of most of the index. If that does not fit, the stale keys stay until space is added. Pebble may also repeat the compaction, and each attempt makes the node refuse writes for a moment;
in one of 6 such runs the last two samples, 5 s apart, had 1 MiB free. This is the open part of [F54](f54-full-disk-stays-full.md), with its expected failure. Before the upgrade, leave as much free space as the stale keys take.
