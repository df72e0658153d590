# F102: a replica that was far behind never refused a polling `CHANGES`

**Found by** a model-written test of the clients. A replica on a link of 1 MB/s gave only empty pages for 20 s, about a minute behind.

**Cause.** The node compared itself with the leader only if the cursor had not moved, and any other table's write moves it.

**Fix.** Every empty page checks the lag. If the cursor has moved, the node asks the leader at most twice a second, so polling a quiet table of a busy cluster
still takes no round trip each time. A page with changes is served as before.

**Cost.** Those two requests a second.

**Test.** `TestPollingConsumerIsRefusedByANodeThatStaysBehind` in `internal/frontend/feed`.
