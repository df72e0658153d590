# F972: an import overloaded an idle cluster, and stopped

**Found by** a model-written test.

**How it showed.** With `memory=1GiB` and an array index, an import of 30,000 rows with 100 elements each exited with `REFUSED overload` by line 2,500.

**Cause.** The entries of sixteen concurrent transactions filled the leader's overlay. The client never retries an overload, and the import treated the refusal as final.

**Fix.** The import retries a transaction that an overload has refused, with its reads and with new TTLs. Refused transactions retry one at a time, after 20 ms to 1 s. They stay in the window meanwhile, so the concurrency falls as far as the refusals require. Independent retries were rejected: each makes the leader compute all its index changes again, and sixteen would keep the overlay full for other clients.

**Costs.** An overload that never ends stops the import after 2 minutes, instead of at once.

**Limits.** A transaction whose outcome is unknown is still cancelled, which stops the import, also if an overload has caused that.

**Tests.** `backoff_test.go` in `internal/cli/jsonl`.
