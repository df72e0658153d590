# F78: `CHANGES` waited for a frozen node that has an older cursor

**Found** by a model-written test of the clients.

**Symptom.** A router's node had been rebuilt, so the router read an older cursor from another node. When that one was paused, the page came after 10.0 s, although a third node had the cursor.

**Cause.** Probes watch only the current node. The request to the node of the last search had a timeout and nothing else, and the request after a search had a minute. The Go client had the same code.

**Fix.** Both now use `cursor.Search.FetchPage`. While a fetch runs, it probes that node every 250 ms. If a probe takes as long, it asks all nodes, and moves to the first that answers.
Starting the search after a fixed delay, without the probe, would have moved every blocked `CHANGES` and restarted every slow page. A call never returns to a node that it has left, so it ends.

**Cost.** One small request every 250 ms for each such fetch that takes longer.

**Test.** `TestFetchLeavesOnlyASilentNode`.
