# F359: the oracle accepted `reason=cancelled` for any write with an ID

**Found by** a model-written review of the oracle's changes for the [final errors](../final-errors.md). It was a fault of the simulator alone.

**Cause.** The oracle checks that a cancellation has a cause. That used to be a `CANCEL`, and now may also be a failed write with the same ID. But a write that gets `ABORTED` with `reason=cancelled`
has failed too, so it counted as its own cause.

**How it showed.** A leader that called one in 256 new IDs cancelled passed seeds 1 to 200. With the fix, 14 of them fail.

**Fix.** A write that has found the ID cancelled on its only attempt is no cause. One that its gateway has resent may be: the reply to its refusal can be lost.

**Test.** The mutation `cancellation_has_a_cause` is that leader.
