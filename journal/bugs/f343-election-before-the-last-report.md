# F343: a failover recorded a possible loss that one more report would have ruled out

**Found by** `TestPowerLossThatTearsManyLogsRecordsAPossibleLossOfWeakWrites`, which failed after an unrelated change of the control messages. It had passed by its seed: it failed in 18 of 60 runs with seeds 1 to 30.

**How it showed.** A power loss tore the last append on four of nine nodes, and all restarted. `LOSSES` then named a possible loss on the tables that had only `MAJORITY` writes, although [that needs a torn majority](f118-several-torn-appends.md). No write was lost.

**Cause.** The controller elected a leader as soon as the reports covered every grant. A node whose report was about to arrive counted as unaccounted, and made a majority with the four torn logs.

**Fix.** The controller waits out its grace period for the missing reports if the election would record a possible loss for a log grant, as it does for a fence.

**Cost.** Such a failover takes up to that period longer if a node stays down.

**Test.** The same test, now for each scenario seed. Seeds 1 to 100 pass.
