# F969, second part: a large catalog slows a failover

**Open.** It causes a longer write gap, and no loss or wrong answer. [The first part](f969-large-catalog-stops-archiver.md) is fixed.

**Found by** a model-written test of 0.5.0.

**How it shows.** With 479,000 rights, a failover took 1.5 to 2 s against 0.2 s, and lease renewals took up to 416 ms. Slower cores might keep no leader at all; that was not observed.

**Cause.** The control record holds the whole state. After each change of it, `beginWrite` encodes the state as JSON, and for each write it copies that into the record. Both run on the control loop, which also renews the lease,
and a failover has several such writes in a row. With 20,000 rights, a state of 0.39 MB, the loops of two survivors allocated 15 MB in one failover, against 0.19 MB without rights.

**Tried.** No fix. Encoding on the disk's worker would free the loop, but each step of a failover would still wait for it. Storing the catalog apart from the rest of the state would avoid both, and is a new format.

**Test.** `TestKnownBugF969FailoverEncodesTheCatalogOnTheControlLoop` in `internal/control` counts those bytes, without the workers'.
