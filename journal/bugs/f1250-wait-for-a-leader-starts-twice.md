# F1250: a request could wait 9 s for a leader

**Found by** a model-written review of the admission control, for [F961](f961-slow-recovery-after-a-full-outage.md).

**How it showed.** A request that had waited for credit got its error up to 9 s after it arrived. The manual says 4.5 s, which precedes the timeout of stock clients.

**Cause.** The wait for credit and that in the gateway's queue each had their own 4.5 s. In an outage, each request that expired in the gateway made room for one that had waited almost as long for credit.

**Fix.** The gateway's timeout runs from the request's arrival.

**Cost.** In an overload, a request that has waited long for credit has less time in the gateway's windows.

**Test.** `TestLeaderTimeoutIncludesTheWaitForCredit` in `internal/gateway`.
