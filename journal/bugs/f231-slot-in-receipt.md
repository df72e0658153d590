# F231: `confirmed_by` had a slot number in place of a name

**Found by** a model-written check of clients' histories, on real processes.

**How it showed.** A node was added while another got no control messages. Receipts through the latter had `confirmed_by a1,b1,c1,#4`.

**Cause.** The leader sends a set of slots, and the gateway named them by its own control state, which lacked the new member. HTTP even used the state from the request's arrival.

**Fix.** Each request batch already has its gateway's state version. While that precedes the last change of the members, the leader's reply batches carry the members' names. HTTP uses the latest state.
Release 0.3.0 cannot decode the names, so they are sent from cluster version 4 on.

**Rejected.** Holding the receipt until the state arrives would stop a node's writes for as long as its control messages stall. Omitting the slot could leave a list that does not meet the rule.

**Cost.** 64 bytes and the names in each reply batch to a gateway that is behind, and a flag in the reply format.

**Test.** `TestReceiptNamesAMemberThatItsGatewayDoesNotKnow` in `internal/engine`.
