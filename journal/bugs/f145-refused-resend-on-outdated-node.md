# F145: a node that had missed a grant refused the resend of a committed write

**Found by** a model-written test of the clients.

**How it showed.** A user got a right while one node was cut off, and committed a write with an ID. The resend through that node got `REFUSED no leader`, which says that no attempt has taken effect.

**Cause.** The fix of [F30](f30-false-denials.md) turns an unconfirmed denial into a refusal. That error is returned before the command becomes a call, so it missed the step that makes a refusal under an ID `UNKNOWN`.

**Fix.** RESP and HTTP apply that step to every error of a parsed request, `CANCEL` included. It has no cost.

**Test.** `TestNodeThatMissedAGrantDeniesNoCommittedWrite` in `tests/outdated`.
