# F605: `init` failed if a node stalled during its reservation

**Fixed** in 0.5.0. Found by a test that started its cluster on a starved machine.

A node that did not read a handshake within 3 s answered with that timeout as its error, which the caller took for a refusal. `init` also tried its reservation only once.
It then ended with "nothing was initialized", so nothing was damaged, but it is documented to wait for every node.

The node now closes such a connection without a reply, and `init` repeats the reservation until a node refuses it or its own timeout ends.
The last step, the bootstrap, is still sent once, because a lost reply does not say whether it ran. Its error names the remedy.

**Tests.** `TestHandshakeTimeoutIsNoRefusal` and `TestInitRepeatsAnUnansweredReservation`.
