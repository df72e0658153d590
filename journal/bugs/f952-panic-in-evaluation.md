# F952: a panic in an evaluation would have killed each successor

**Found by** a model-written review. No input that causes such a panic is known.

**How it would show.** Nothing recovered a panic in a patch, a condition or an index. Gateways resend the request, and a successor resumes expiry and builds, so one input would end every leader in turn.

**Fix.** These steps change nothing but their own results, so a panic ends only them. The leader logs its stack.

| Step | Result |
|---|---|
| The check of a patch or a condition at the front end | `ERR` |
| An edit, or the sequencer's evaluation of a write | `CONFLICT` with `reason=invalid_result`. It is logged under the request's ID, so no other attempt can commit |
| An expiry | The row and its entries stay, and the other rows expire. Later scans try it again |
| An index build | The build fails, and names the key |

A panic while the evaluation reads the overlay still ends the node: no request has caused it, and a successor has another overlay. The simulator fails a seed on any recovered panic of the leader.
The [design](../evaluation-memory.md#a-request-whose-leader-has-died) says why gateways still resend.

**Cost.** One deferred call for each write and each edit.

**Tests.** Those in `internal/engine/txn/panics_test.go`, and `TestPanicOfACheckIsAnError`.
