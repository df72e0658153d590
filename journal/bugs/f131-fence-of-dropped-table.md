# F131: the fence of a dropped table never expired

**Found by** the model-written fix of [F110](f110-resend-after-table-drop.md), from reading.

**How it showed.** A table with `declare_lost_after` got an `ASYNC` write and was dropped, and then its leader failed for good. The fence stood until `declare-lost`, and so did the refusals of F110.

**Cause.** The timeout came from the definitions of the fence's tables. None was left, which counted as no timeout.

**Fix.** A drop keeps the table's timeout in the control state, until a later such drop finds that no grant lists the table. At first it applied only if the fence had no other `ASYNC` table: see [F172](f172-dropped-timeout-ignored.md).
Expiring such a fence at once would give up the writes' request IDs also for tables that never allowed it.

**Cost.** The field `DroppedTimeouts`, from cluster version 4 on.

**Test.** `TestFenceOfADroppedTableExpiresAfterItsTimeout` in the simulator.
