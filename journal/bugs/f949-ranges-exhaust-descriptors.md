# F949: Plain ranges ended one leader after another with `too many open files`

**Found by** a model-written test.

**How it showed.** With an open file limit of 1,024 and about 400 store files, short ranges on 520 connections made the leader exit, and then its successor.

**Cause.** Each of 64 read workers held up to four descriptors of the value log beyond its share. Each of Pebble's iterators kept open the tables that Pebble's cache had evicted. Any `EMFILE` of the store or the log was fatal.

**Fix.** The value log's reads take their descriptors from its share, and a batch waits only for its first. A table beyond Pebble's share is opened for each read. The store and the log repeat an open for up to 30 s while no descriptor is free.

I first fixed only the value log and added the repetition, as the finding suggested. The leader then exited after those 30 s: the iterators held all descriptors, and each waited for one more.

With the limit of running nodes lowered to 3 for 3 s, eight times under load, none exited. Two of three did at 0.5.0.

**Cost.** The value log keeps up to 320 fewer files open, and Pebble up to 64.

**Tests.** `TestConcurrentReadsStayWithinMaxOpenFiles` in `valuelog`, and `TestScansHoldNoMoreTablesOpenThanTheirShare` and `TestStoreOutlastsALackOfDescriptors` in `kvstore`.
