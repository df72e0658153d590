# F357: an HTTP write to a fenced table stored a corrupt value

**Found by** a model-written review of the [split of the front end](../frontend-split.md). Its list of changed behavior said that HTTP now compresses in place,
so the review looked for a caller that uses a value again. No release had the bug.

**How it showed.** On three real nodes, `events` had `write_while_fenced` and was fenced. `POST /v1/put` without an `id`, with a value of 315 bytes, got a receipt under `MAJORITY`.
A `GET` then returned 315 other bytes: the value's Zstandard frame, followed by the tail of the value. Release 0.4.0 returned the value.

**Cause.** The handler first sends such a write under an ID of its own. A fenced table refuses that, and the handler sends it again without one. It copied the operations for the first attempt, but not the
bytes of their values, which the shared submission path now overwrote. The second attempt took the overwritten bytes for the client's value. The existing test had a value of one byte, which is never compressed.

**Fix.** `Access.PrepareCall` overwrites values only if its caller permits that, which RESP does for its pooled commands. `Access.Execute` never does.

**Rejected.** A deep copy in the handler would cost the same allocation, and leave the hazard to the next caller of `Execute`.

**Test.** `TestWriteWithoutAnIDKeepsItsValueOnAFencedTable`, and the same steps on real nodes.
