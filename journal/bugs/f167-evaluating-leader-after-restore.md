# F167: an `ORIGIN_GROUP` receipt named a leader that had not evaluated it

**Found by** a model-written test of the fix of [F39](f39-former-leader.md), which caused it. No release has it.

**How it showed.** In a cluster that was restored onto other nodes, `AWAIT` under `ALL ORIGIN_GROUP` for an old write named the old cluster's leader.

**Cause.** The former name of a write's leader replaced the slot in every receipt of that epoch. For `ASYNC` and `ORIGIN_GROUP`, that slot is the present leader's.

**Fix.** Those rules use the present name. **Cost.** None. **Test.** `TestReceiptNamesItsLeaderAfterTheSlotIsReused`.
