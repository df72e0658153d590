# F791: a server that had stalled ran the requests of clients that had timed out

**Fixed** in 0.5.0, on Linux and for connections without TLS. Found by a model-written review of [F69](f69-overload-sustains-itself.md), which covers the rest. No answer was wrong.

**How it showed.** After a node had stalled for 1 s under pools with a timeout of 250 ms, about twice as many operations failed as now.

**Cause.** The node read each request together with its client's close, and took that for a half-close. So it counted no timeout, and dropped no request.

**Fix.** It [asks the kernel for the time between the two](../input-overload.md#timeouts-that-a-stalled-server-has-missed).

**Test.** `TestStalledServerTellsTimeoutsFromHalfCloses` in `respserver`.
