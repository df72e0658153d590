# F565: a test of a digest's progress depended on the timing of compactions

**Found by** a run of `kvstore`'s tests under the race detector. It is an error of the test.

**Cause.** The estimate divides two sizes of Pebble's tables. With the value log, the test's 8,000 rows are about 100 KB of pointers instead of 8 MB of rows.
They lie in 18 to 60 files that are still being compacted, and a file counts with its index and footer. Six stores gave 0.28 to 0.51 for the middle key, against a limit of 0.3. That the small files are the cause is my inference.

**Fix.** The test compacts the rows first, and keeps its limit. The same six stores then gave 0.44 to 0.55.
