# F366: a new client wrote to the cluster that its host name no longer named

**Found by** a model-written review of the fix for [F307](f307-failover-needs-dns.md), and shown with the tests' name server. That fix had introduced it.

**How it showed.** A process had used a host name. The record then changed, as after a restore into new machines, while the former cluster still ran. The process created a new `Client`, and the resolver took 300 ms.
The client's `PUT` went to the former cluster, whose ID it then kept for good.

**Cause.** The last answer of DNS belongs to the process, and a dial uses it after 50 ms, which an uncached lookup often exceeds. That is harmless only if the handshake rejects another cluster, and a new client accepts any.

**Fix.** Until it has a cluster ID, a client waits for the lookup up to half of `DialTimeout`. The other half remains for a connection to the last answer.

| Rejected option | Against |
|---|---|
| A new client never uses the last answer | A program that creates a client for each job would stop during an outage of DNS |
| It waits until the lookup has failed | A silent resolver fails after 10 s or more, which exceeds `DialTimeout` |

**What remains.** While DNS fails, or is slower than that, nothing can show that the record has changed. `Options.ClusterID` excludes the former cluster in that case too. [F936](f936-new-client-pins-a-former-cluster.md) later closed this.

**Test.** `TestNewClientFollowsAChangedRecordOfASlowResolver` in `client`.
