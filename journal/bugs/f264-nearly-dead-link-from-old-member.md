# F264: F256 was worse for members of 0.3.0 under an upgraded controller

**Found by** a model-written test of the fix for [F256](f256-nearly-dead-link-to-controller.md), on real processes. It mirrors [F260](f260-nearly-dead-link-from-old-controller.md).

**How it showed.** Two of five data nodes of 0.3.0 had 200 bytes/s toward the controller. After the leader was killed, no write succeeded for over 20 s. With all nodes on 0.3.0 it took 1.3 to 4.8 s.

**Cause.** The controller counted the bytes of an incomplete message as hearing the member, and a member of 0.3.0 relays only if that is denied.

**Fix.** Those bytes do not count on a link that the controller has measured as nearly dead. Three runs then took 3.7, 4.5 and 5.2 s, and one with every node upgraded 0.2 s.

**Cost.** None measured.

**Test.** `TestIncompleteMessageOnANearlyDeadLinkDoesNotCountAsHeard` in `internal/control`.
