# F225: a node that caught up during `CHANGES` said that the new table was dropped

**Found by** a model-written test of the change feed, on real processes. It is a gap in the fix for [F120](f120-false-drop.md).

**How it showed.** A node or router was paused or cut off while a table was dropped and created again. It got a `CHANGES` with a valid cursor of the new table, and caught up. The reply was the final `ERR table "t" was dropped`, in 12 of 12 runs.

**Cause.** Each new control state ends the commands whose table it lacks. The command had selected its table in the outdated state, and nothing confirmed that denial.

**Fix.** A node confirms its state before it reports a drop that has ended a `CHANGES`, and checks again. If a later table has the name, the reply is `REFUSED` with `reason=behind`, and the next command lets the cursor decide.
A router's state now has each table's replacement position for that.

Before `upgrade finalize` no cursor tells the two tables apart, so the drop still ends the command ([F123](f123-routed-block-misses-drop.md)).

**Cost.** Up to one round trip before the error.

**Test.** `TestNodeThatCatchesUpDuringChangesCallsNoLaterTableDropped` in `tests/outdated`.
