# F875: `status` does not name `recover` after half of the data nodes lose the only current log

**Fixed.** The outage is by design, but the operator was not told how to end it.

**Found by** [the recorded histories of 0a16eb6f](../checks-0.5.0-promises.md#the-release-candidate), and reproduced once on real processes.

**How it shows.** On four data nodes and a witness, pause a1 and a2 until `status` lists the grant `ALL OF HALF THE DATA NODES`. Kill b1 and b2, start them empty, and resume a1 and a2.
`status` shows every data node as `reachable`, and says only that the epoch "has no write leader yet". If there is a fence, its text still says that a restart of the nodes loses nothing.

**Cause.** `State.AcceptsJoin` refuses the second empty node, because its disk may only be unmounted. The control state therefore still counts that disk as intact,
and `FindIrreplaceableNodes`, on which the warning that names `recover` depends, returns no node. The refused node logs nothing. A grant of a single node has its own warning, so two data nodes are not affected.

**Fix.** While there is no leader, `status` names the holders of a log grant of half of the data nodes, and says to run `recover` if all of their disks are lost. The fence's text is unchanged.

**Test.** `TestStatusWithoutALeaderNamesTheHalfThatHoldsTheLog`.
