# F187: one client's refusals made a handover fail other clients' writes

**Found by** a model-written test of the second fix of [F25](f25-held-attempt.md).

**How it showed.** While one client got 20 refusals a second, a switchover gave `UNKNOWN` to 57 to 134 first attempts of others.

**Cause.** A successor knew only the time of its predecessor's last refusal, and had to take it for a resend of every older write.

**Fix.** The members also keep the hashes of the last 64 refused requests, for 10 s. The one time stands only for the others.

**Cost.** Up to 512 bytes in a query that records refusals, and up to about 850 in each promise for 10 s after a failover.
If over 64 requests fail between a write's arrival and a failover, it still gets `UNKNOWN`.

**Test.** `TestFormerLeadersRefusalsExcludeNoOtherRequestWhileTheyAreListed` in the simulator shows both sides of that limit.
