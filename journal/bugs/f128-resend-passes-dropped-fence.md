# F128: the Go client's resend passed the fence of a dropped table

**Found by** a model-written test of the fix of F110 and F26.

**How it showed.** A table was dropped just before a failover and created again. A call under the same ID lost one connection, and its resend committed: one ID had two receipts.

**Cause.** The resend has a `SINCE` that is true only of its own call. The client omits it where a fence may hide an earlier call, but assumed that every fence refuses `ADD` and conditions, and compared names. `LOSSES` lists a dropped table by its ID.

**Fix.** Every such resend checks the fences, and an earlier one with a dropped table covers all tables.

**Cost.** One `OUTCOME` before the resend of an `ADD` or a condition under the ID of a caller, as for other writes.

**Test.** `TestResendUnderACallersIDPassesNoEarlierFence` (`client`).
