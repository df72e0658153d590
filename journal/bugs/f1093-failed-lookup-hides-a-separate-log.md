# F1093: a failed lookup of the log's link counted as its absence

**Found by** a model-written test that injected one `EIO` into `recover --in-place`. A survivor was left with two different origins, and did not start.

**Cause.** `HasSeparateLog` ignored the error of `readlink`, so only the data directory's copy of the origin changed. By reading, the same failure made a recovery write to a log that its directory does not own, or skip a committed move of the log.

**Fix.** These callers return the error, before they change anything.

**Test.** `TestFailedLookupOfTheLogIsNoAbsence`.
