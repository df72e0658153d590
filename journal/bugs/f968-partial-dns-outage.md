# F968: a partial outage of DNS stopped a failover

**Found by** a model-written review of the assumptions about libraries, and shown on real processes.

**How it showed.** Peers had names with both address families. Queries for IPv4 failed, those for IPv6 succeeded, and the leader was killed. No write committed until DNS was repaired, although a total outage costs nothing ([F307](f307-failover-needs-dns.md)).

**Cause.** Go's resolver returns a partial answer without an error, which replaced the last complete one. The nodes listened only on IPv4.

**Fix.** If an answer lacks a family that the last one had, the process asks for that family alone, and keeps its addresses unless the resolver says that there are none. `Resolver.StrictErrors` would not do: it applies only to Go's own resolver, and would also fail a first lookup that has a usable answer.

**Test.** `TestFamilyKeepsItsLastAnswerUntilItsOwnQuerySucceeds` in `internal/base/dial`.
