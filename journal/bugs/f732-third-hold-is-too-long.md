# F732: the third hold is longer than the limit on transitions needs

It was never released.

**Found by** [a model-written review](../checks-0.5.0-monitor.md) of `TestHoldDecaysAfterFault`, which had been given 11 s more.

**How it showed.** A replica is slow for 3 s, three times, 20 s apart. The scope was still degraded 20 s after the last fault. In 0.4.0 it was restored by then.

**Cause.** From the third fault on, a hold lasted 30 s, whenever the earlier ones had been.

**Fix.** [The restore is planned from the scope's last four transitions](../scope-holds.md#the-third-design-a-limit-for-the-scope), as 0.4.0 did for each replica.

**Test.** `TestHoldDecaysAfterFault` (`internal/engine/monitor`), as in 0.4.0.
