# F65: a node that missed an addition never learned of it

**Found by** a model-written test of the documented exceptions.

**How it showed.** A node was down while one member was added and another removed. It and the added member were then a majority, but formed no cluster.

**Cause.** The node asked only the members and the configured nodes that it knew, and all of them were down. It received the added member's messages, but ignored them until it had passed its disk check.
The simulator hid this: it handed such a node the sender's membership, as if its configuration file were current.

**Fix.** Each message carries its sender's incarnation, which is a membership version. A node that sees a later one from a node that it does not know sends it a stamp query,
whose answer holds the membership. Pushing the membership to each silent peer would have needed a new message.

**Cost.** One query per Raft tick, until the answer arrives. A member of 0.3.0 answers it too.

**Test.** `TestNodeJoinsMajorityWithMemberThatItNeverKnew`, which no longer offers the membership itself.
