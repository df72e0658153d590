# F1070: Incomplete HTTP headers killed a node, without a login

**Found by** a model-written review of the fix for [F948](f948-idle-http-connections-exhaust-memory.md), and shown by a model-written test.

**How it showed.** 5,000 connections each sent 3,200 short header fields, and no empty line. That killed a node of 400 MiB, even with the first version of the fix below.

**Cause.** `net/http` builds the map of a header as it arrives, at about 20 times its size. Nothing counted that.

**Fix.** Input beyond 512 bytes is charged to a pool before the parser gets it, until the handler sees a header of few fields. Under TLS only complete records count, so a slow upload holds nothing.

The first version charged a connection only when it read again, and replaced the oldest at once. Each connection then parsed 4 KiB for free, and the flood's garbage outran the collector on 16 threads.
Now a read waits, and a holder keeps its charge for 0.5 s. Counting lines would be exact, but needs a wrapper above TLS, which hides the connection's type from `net/http`.

**Cost.** A request whose first read exceeds 512 bytes takes the pool's mutex twice. During such a flood from its own address, it can wait, and lose its connection after 5 s.

**Tests.** `TestIncompleteLongHeadersReplaceEachOther` and `TestOnlyCompleteRecordsOfDataCount` in `clientlistener`.
