# F936: a new Go client took a former cluster from the process's last answer of DNS

**Found by** a model-written review of the bug records. This is what [F366](f366-new-client-uses-an-outdated-answer.md) had left.

**How it showed.** With the tests' name server: one `Client` used a host name, and DNS then failed or fell silent. A second `Client` of that process sent its `PUT` to the earlier address, in both cases. Had the record moved to a restored cluster, the write would have gone to the former one, and the client would have kept that cluster's ID for good.

**Cause.** The last answer belongs to the process, and any dial used it once the lookup had failed or taken too long. Only a client that knows its cluster's ID can reject an outdated address.

**Fix.** Until it has an ID, a `Client` uses only addresses that DNS has returned since its creation. It thus behaves like a process that has just started.

F366 had rejected this, because a program that creates a client for each job stops during an outage of DNS. But that program is the one that would write to the wrong cluster, and `Options.ClusterID` keeps it running.
A plain "always wait for the lookup" would fail with a resolver that is slower than `DialTimeout`, since each dial would discard the answer that the previous one had caused.

**Cost.** Without `ClusterID`, a new `Client` gets `REFUSED` while DNS is down.

**Tests.** `TestNewClientUsesAnEarlierAnswerOnlyWithAClusterID` and `TestSecondClientWaitsForAResolverThatIsSlowerThanDialTimeout` in `client`. The former replaces `TestNewClientUsesTheLastAnswerOfASilentResolver`, which asserted the faulty behaviour.
