# F535: a group of read replicas waited a minute for its own pin

**Found by** simulator seed 700,000,233. Four read replicas stayed behind on a healed cluster.

**Cause.** The root of their tree had installed a checkpoint, and a peer had pinned the log for it. Both then fell behind every other log. The peer waited for the root's next copy.
The root started none, because a peer retained its next entry, and the leader could not make that peer its source without a cycle. Only the pin's timeout of one minute ended that.

**Fix.** The leader's directive tells a replica that it waits for a peer's copy, and that replica releases its pins. Making it a root instead would have sent a second copy across the long link whenever a group's logs ended at different indexes.

**Test.** `TestHolderThatAwaitsAPeerReleasesItsPin`. With only this change, the seed is identical up to the release of the pin, and passes.
