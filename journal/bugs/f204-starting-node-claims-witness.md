# F204: a starting data node answered HTTP with "this node is a witness"

**Found by** a model-written test of reads, during ordinary restarts. The reply also lacked the reason code `closing`, as did that of a request which a stopping node left unanswered.

**Cause.** The HTTP handler took any missing backend for a witness, but a data node has none until its files are open.

**Fix.** A data node gives the same explanation as over RESP, with `closing`. "This node is stopping" has that code too.

**Test.** `TestDataNodeWithoutOpenFilesGivesItsReasonOverHTTP` in `internal/node`. No test covers the stopping node's code.
