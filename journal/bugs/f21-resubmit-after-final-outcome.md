# F21: `--resubmit` committed a request after its `CANCEL` or `CONFLICT`

**Found by** model-written tests of the operator's tools and of histories.

**How it showed.** A client cancelled a lost booking. Once the ID was forgotten, `losses --resubmit` committed it. And `OUTCOME` of a lost write that its client had
resent went from `committed` to `lost`.

**Cause.** The resubmission sent `SINCE` only if no key was guarded. An unchanged key rules out a resend that committed, but a conflict and a cancellation change no key.
`OUTCOME` turned every `not_found` of a listed ID into `lost`.

**Fix.** A resubmission under a client's ID always has `SINCE`. That alone would end resubmission after 15 minutes, so the list records which IDs are unused:

1. The leader flags each ID that is reported while the fence stands. No attempt can have had an outcome by then.
   For a later report it looks the ID up, if the IDs since the lost write are still remembered. The first version did not, and simulator seed 31055514 then got `not_found` for a listed write.
2. Before it logs an attempt or a cancellation of a flagged ID, it logs a write that clears the flag. The attempt depends on that write, so it never commits alone.
3. It waives `SINCE` for the resubmission of a flagged ID. `OUTCOME` says `lost` only for a flagged or remembered one.

Every gap in this errs toward a skip with its reason: a report that is later than both the fence and the remembered IDs, a loss from before cluster version 4, an attempt that was refused after step 2.

| Not built | Why |
|---|---|
| Store the outcome itself in the list | A conflict or a cancellation is an entry without writes, and a weak resend would need a grant for the list's table |
| A job that copies outcomes into the list | It needs a period that fits the retention, and reads every listed ID each time |
| Keep all IDs until the loss is acknowledged | 144 million an hour at the design's rate |

**Cost.** While a loss is unacknowledged or a fence stands, each write under a client's ID reads one more row per list, which the row filter answers from memory.
The first resend of a lost write waits for a majority, whatever its scope. The flag needs cluster version 4.

**Tests.** `TestForgottenIDIsResubmittedOnlyIfItsClientHasNotUsedIt` (`internal/engine/txn`), and the model tests of `internal/node/lostwrites/model_test.go`.
