# F123: a `CHANGES` that blocked in a router passed to a later table

**Found by** a model-written test of the [fix of F103](f103-revocation-as-drop.md), which caused it. It needs cluster version 3, and a router that is paused during the drop.

**Cause.** The router left every drop to its node, on which no command was blocked at that moment.

**Fix.** It reports the drop itself if it sees another table of that name, which no revocation can cause.

**Cost.** None.

**Test.** `TestRoutedConsumerDoesNotPassToALaterTable` in `internal/frontend/respserver`.
