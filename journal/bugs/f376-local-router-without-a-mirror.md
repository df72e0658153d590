# F376: some routers on the leader's machine had no mirror

**Found by** a model-written review of [F297](f297-incomplete-list.md), and shown with three nodes and a router on sockets.

**How it showed.** The leader mirrored none of the `ASYNC` writes of a router on its own machine in 30 s. The loss of that one machine would have left a gap in the list of lost writes.

**Cause.** The router compared the two ends of its connection to the leader, on the assumption that the kernel gives a local connection its destination's address. That fails in two ways:

- Linux connects to 127.0.1.1, which Debian gives the machine's own name, from 127.0.0.1. It also connects to a secondary address of an interface from the primary one.
- A router whose dial has failed or is slow has no such connection, and a replica relays its stream.

| Option | Assessment |
|---|---|
| Also accept a loopback destination | It leaves the secondary addresses and the relayed stream |
| Give every relayed stream a mirror | A router on another machine would no longer report itself, so the loss of the leader's group would leave a gap that it can fill |
| **Compare the leader's client address with the machine's addresses** | Chosen (`dial.IsLocal`). It needs no connection, and uses the last answer of DNS |

The check takes 29 µs with few interfaces, and each user's gateway repeats it at each dial. So it runs outside the router's loop.

**Tests.** `TestRouterThatReachesTheLeaderAtAnotherLocalAddressHasAMirror` in `internal/node`, and `TestRouterWithoutALinkToTheLeaderKnowsThatTheyShareAMachine` in `internal/router`.
