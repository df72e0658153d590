# F20: an unread attempt outlived its ID

**Found by** a model-written checker of clients' histories.

**How it showed.** An `ADD` waited unread behind a full pipeline. Its resend committed, the ID was forgotten, and the first attempt then ran too. With the default retention, it took a resend
near the end of the retention and a full `request_id_memory`.

**Cause.** Input could wait unread for a quarter of the retention, and at least 15 s, and then got a fresh [contact](../request-age.md). Records outlast the retention by less than that.

**Fix.** A reader that blocks notes the gateway's contact, and the writes that may have waited behind it carry that one. So the leader measures their age from their arrival, by the log and not by the node's clock.
That applies to a write under a client's ID without `SINCE`; no other can run twice for its age. The contact moves with a connection in a router's takeover.

HTTP had the same fault, since a client may pipeline requests behind a blocked one. Go's server does not show what is buffered. So a connection closes once its requests have taken 15 s in total,
or a quarter of a shorter retention, and runs no request after twice that.

| Option | Why not |
|---|---|
| Keep records longer by that quarter | A fifth more memory at the peak rate, and several short stops of the node's clocks would still add up |
| A shorter limit by the node's clock | The same dependence on that clock, and it would also fail writes without an ID |

**Cost.** Such a write gets `UNKNOWN` after about 30 s unread, unless its outcome is known; before, the limit was 225 s. The estimate can be twice the true wait in a connection that stays full.
A bulk load avoids that with `SINCE`. A busy HTTP client reconnects more often.

**Tests.** `TestAttemptThatWaitsUnreadInAPipelineDoesNotOutliveItsID` in `tests/protocol`, and `TestNoHTTPRequestRunsAfterALongWaitInItsPipeline` in `internal/node`.
