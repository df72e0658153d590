# F250: a removed machine with damaged files still displaced the member that took its name

**Found by** a model-written test of the first fix for [F223](f223-removed-machine-takes-its-name-back.md), on real processes.

**How it showed.** As F223, if the removed machine's control file was truncated, or if its log was and its network came up 3 s late.

**Cause.** The check ran once before a repair. It needed readable control records, and an answer within 1 s. The repair then moved away the only record of the old address.

**Fix.** The origin keeps that address across repairs, and every membership that the node learns is compared with it. The probe before a repair is gone.

**Cost.** See F223.

**Test.** `TestRemovedMachineDoesNotReplaceTheMemberThatTookItsName` in `internal/node`.

[F259](f259-removed-machine-without-an-address.md) has since forbidden the reuse of a name at another address, which has replaced this fix and its tests.
