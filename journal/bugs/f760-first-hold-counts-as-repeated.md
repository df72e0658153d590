# F760: a first hold counted as a repeated one

It was never released.

**Found by** a model-written review of the fix of [F733](f733-first-hold-ignores-the-stalls-interval.md).

**How it showed.** After two stalls of 300 ms, 2 s apart, the event spoke of a repeated fault. A new leader inherited that hold, and renewed it for 13 s at the next fault.

**Cause.** A hold counted as repeated if it exceeded 1 s, and F733 added the time between the stalls to the first one.

**Fix.** The step records the end of its repeated holds.

**Test.** `TestFirstHoldOfRecurringStallsIsNoRepeatedFault` (`internal/engine/monitor`).
