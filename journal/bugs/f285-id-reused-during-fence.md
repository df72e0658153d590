# F285: the simulator rejected `not_found` for a lost write whose ID was reused during the fence

**Found by** simulator seed 91028767. The checker was wrong, and the product is unchanged.

**How it showed.** A lost write was listed while its fence stood. A client then sent other operations under the same ID, to a table without a fence. Later the ID was forgotten, and `OUTCOME` said `not_found`.

**Cause.** The leader clears an ID's unused flag before it logs any attempt ([F21](f21-resubmit-after-final-outcome.md)). It must: otherwise `OUTCOME` could go from `committed` to `lost`.
`mayLackIDFlag` allowed for a cleared flag only after the lift, as if a fence refused every write with the ID. It refuses only those to its tables.

**Fix.** The checker also accepts a flag that was cleared during the fence, if a write with that ID and other operations was sent before. A resend or a `CANCEL` during the fence still excuses nothing.

**Cost.** None in the product.

**Test.** `TestForgottenIDIsLostUnlessItWasReusedDuringTheFence` in the simulator. The old checker rejects its history. It also requires `lost` for a forgotten ID whose resend the fence has refused.
