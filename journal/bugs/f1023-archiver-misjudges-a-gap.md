# F1023: the archiver decided about a gap from its `--addr` list alone

**Found by** a model-written test.

**How it showed.** The disk of the archiver's only node was replaced. The archiver exited with "no node retains the log", although both other nodes did. With a removed node in the list, it never exited at a real gap.

**Cause.** A gap meant that every listed address had trimmed the frames.

**Fix.** The reply of a trimmed node names it, and the data nodes in the leader's control state. The archiver asks those that have not answered so, and reports a gap only if all of them have trimmed the frames.
It reads from such a member until its own node has the next frame. Keeping the member for good would have moved the traffic to a node that the operator had not chosen.

**Cost.** While a data node is unreachable, the archiver warns and waits, since that node may have the log. A silent address in the list delays the decision by 30 s.
Nodes of release 0.5.0 name no members, so the list decides until one of its nodes is upgraded.

**Test.** `TestArchiverDecidesAGapByTheMembers`.
