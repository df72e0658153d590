# F269: a read behind a waiting write failed with the message of a network failure

**Found by** a model's reading of the command line, and reproduced on real processes.

**How it showed.** With one replica paused, a write waited under `ALL CLUSTER ABORT ON (timeout=40s)`. After 18 s, `quorate get` and `range` of its key
printed only `REFUSED the connection ... ended: read tcp ...: i/o timeout`, although the node was responsive.

**Cause.** The Go client passed on the socket's error for its own `ReplyTimeout`.

**Fix.** The error names the timeout and both of its causes. The command line's reference states its timeouts.

**Cost.** None. The read still fails: the client cannot tell a waiting command from a silent node, and the command line has no flag for the timeout.

**Test.** `TestErrorOfAnUnansweredReadNamesTheReplyTimeout` in `client`.
