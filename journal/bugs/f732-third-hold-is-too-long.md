# F732: the third hold is longer than the limit on transitions needs

It is open, and causes no loss or wrong answer. 0.4.0 does not have it.

**Found by** [a model-written review](../checks-0.5.0-monitor.md) of `TestHoldDecaysAfterFault`, which had been given 11 s more.

**How it shows.** A replica is slow for 3 s, three times, 20 s apart. The scope is still degraded 20 s after the last fault. In 0.4.0 it was restored by then.

**Cause.** From the third fault on, a hold lasts 30 s. 0.4.0 held the third until a minute after the first restore, and later ones until a minute after the previous degrade.
That needs a history of two holds, and allows holds of almost a minute. It was not tried again.

**Tests.** `TestKnownBugF732HoldLastsTwentySecondsAfterTheThirdFault`, and `TestThirdHoldEndsOneFlapIntervalAfterItsStart` for the present rule (`internal/engine/monitor`).
