# F286: a write that a node removed from a revoked link's batch got no reply

**Found by** a model-written test of the fix for [F271](f271-revoked-link-loses-receipt.md), on real processes. It is a regression of that fix.

**How it showed.** A password changed while a router was paused for over 10 s. The router then sent a write before it had learned of that. Of 20 such writes, 5 had no reply after 90 s.

**Cause.** The node removed the write from its batch, and kept the link for an earlier request. The router waits for a write's reply for as long as the leader answers the link's batches.

**Fix.** The node removes only reads, which the router ends itself. Any other request ends the link.

**Cost.** In that case the link's waiting writes get `UNKNOWN`, as before F271.

**Test.** `TestRevokedLinkThatAwaitsResponsesEndsAtAWrite` in `internal/frontend/respserver`. In the original script every write has a reply.
