# F295: the oracle rejected `not_found` for a write that was lost later

**Found by** simulator seed 93463926 at bbe9588a, checker `outcome`.

**How it showed.** An `OUTCOME` answered `not_found` 2 ms before the receipt of its write. The write was lost and listed later, and the oracle rejected the reply.

**Cause.** The oracle. It checks only the queries that follow the end of the gateways' reports. A run that needs `recover` never gets there, and leaves `reportsEndedAt` at 0, so every query counted.

**Fix.** No query counts in such a run.

**Test.** `TestOutcomeBeforeALostWriteMayBeNotFound`, which the former oracle rejects.
