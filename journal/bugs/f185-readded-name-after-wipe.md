# F185: F162 remained for a node that started empty

**Found by** a model-written test of the fix of [F162](f162-readded-after-restart.md).

**How it showed.** A node was removed. Another was wiped, started with a file that still listed it, and later led. It kept dialling the old address after the name was added at a new one.

**Cause.** [F108](f108-name-at-another-address.md) and F162 inferred from the states that a process had seen whether its file or the replicated address was the newer. A node that is wiped, or starts after the addition, has seen no such state.

**Fix.** The inference is deleted. If the file's `peer_address` differs from the replicated one, links and calls dial the file's address, and the replicated one once that has failed or been silent for 150 ms.
While they are equal there is no second attempt, so a partition of a `dial_address` proxy is not bypassed.
Observing the removals in a wiped node's first state was rejected: it would not cover a start after the addition.

**Cost.** Until the file is updated, a connection to such a name takes up to 150 ms longer. Nodes dial a moved member's old address while its new one does not answer.
Links check the cluster ID there, and since [F220](f220-probe-of-another-cluster.md) so do calls.

**Tests.** `TestRemovedNameIsAddedAtAnotherAddress` in `internal/node`, and `TestFallbackAddressServesIfTheFirstIsClosedSilentOrOfAnotherNode` in `internal/transport`.

[F259](f259-removed-machine-without-an-address.md) has since forbidden the reuse of a name at another address, which has replaced this fix and its tests.
