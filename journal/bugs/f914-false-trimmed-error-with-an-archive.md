# F914: routers and the Go client reported a cursor as lost that other nodes served

**Found by** a model-written test with a stopped archiver and a rebuilt node.

**How it showed.** `ERR ... no longer retained`, which tells the user to reload the tables, in 22 of 60 commands, while two nodes had every change.

**Cause.** The search for a node probes with `LIMIT 1`, which the rebuilt node answered from the archive. Its full page then reached the gap between the archive and its log, and was discarded. The search returned that one node's error as final.

**Fix.** A page that has advanced ends at a gap, a failing archive or damage, and the next command gets the error. The search then starts at the gap, which also serves a cursor whose range no single node has.
And a node whose page fails that way counts as lacking the cursor, and the search continues. That covers a node of release 0.5.0, and a log that is trimmed between the probe and the page.

**Tests.** `TestPageEndsAtTheGapBetweenTheArchiveAndTheLog` in `internal/frontend/feed`, and `TestFetchPassesOverANodeThatServesOnlyTheProbe` in its package `cursor`.
