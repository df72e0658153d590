# F171: the manual omitted that a check of another table needs a majority

**Found by** a model-written test of the operator's tools.

**How it showed.** With a backlog between the groups, `TXN SCOPE async CHECK sailings … PUT bookings …` got `UNKNOWN`, while the same transaction on one table had its receipt in 20 ms.

**Cause.** That is the design: a fence covers only the written tables, so a merge could apply the write on an outdated check ([clocks](../clocks.md)). Only an old entry of the changelog said so.

**Fix.** The guide to scopes says it. The code stays, since such a write is only stronger than its client asked, and its reply is true. **Cost.** None.

**Test.** `TestDeposedLeaderWithStoppedClocksCommitsNoOutdatedCheck` in the simulator fails if such a transaction gets a table grant.
