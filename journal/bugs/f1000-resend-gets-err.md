# F1000: the resend of a committed write got `ERR` under long minimum rules

**Found by** a model-written test, on real processes.

**How it showed.** A transaction on 36 tables committed, and each table then got its own minimum rule. The resend, and `AWAIT`, got `ERR invalid scope: text of 3093 bytes exceeds the limit of 2048`, although `ERR` promises no effect.

**Cause.** To wait for every minimum, the leader joins the rules' texts, and compiles the result as it does a client's scope.

**Fix.** Beyond that limit it waits for `ALL CLUSTER ON visible`, which implies every rule. While a node is down, such a resend then gets `UNKNOWN`.

**Test.** `TestRaisedFloorFitsTheLimitOfAScopesText` in `internal/engine/commit`.
