# F981: HTTP answered 403 for names that its certificate covered

**Found by** model-written tests, on a router. A node had the same code.

**Cause.** The guard against DNS rebinding compared the `Host` header literally with the certificate's names, which it had read once. So a wildcard never matched, nor did a name that a reload had added.

**Fix.** It asks the present certificate, with `VerifyHostname`.

**Test.** `TestHostIsAllowedIfThePresentCertificateCoversIt` in `internal/frontend/httpapi`.
