# F1160: a degrade that ends with a change of the membership had no restore

**Found by** a model-written review, while looking for other causes of [F983](f983-incomplete-events.md).

**How it showed.** After the slow node was demoted or removed, the scope's last event remained its degrade. `scope alter` had the same effect.

**Cause.** The leader compiles the scope again, and the monitor starts the new one at its first step, without a transition.

**Fix.** The [reported step](f982-status-against-receipts.md) is kept by the scope's name. For a new compilation it returns to the first step that is predicted to be met in time, with an event.

**Cost.** None beyond that of F982.

**Test.** `TestEventsListAFailedBuildAndADemotion` in `tests/cluster`.
