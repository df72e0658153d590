# F404: with a wildcard client address, a router on the leader's machine had no mirror

**Found by** a model-written review of the fix for [F376](f376-local-router-without-a-mirror.md), and shown with three nodes and a router in a network namespace.

**How it showed.** The nodes had `client_address = "0.0.0.0:PORT"`, which the configuration allows. The leader mirrored none of the `ASYNC` writes of a router on its own machine in 30 s.

**Cause.** Since F376 the router compares the leader's client address with its machine's addresses, and a wildcard is none of them. The nodes had always given routers the wildcard, so a router that wanted the leader dialled its own machine.

| Option | Assessment |
|---|---|
| Count a wildcard as local | Routers on other machines would no longer report themselves, which F376 rejected |
| Also examine the connection, as before F376 | A router on a replica's machine reaches that replica, and takes it for the leader's machine. With TLS, no certificate has that address |
| **Give routers the host of the peer address in place of the wildcard** | Chosen. The node listens there, and `quorate certs` lists that host. Routers on other machines now dial the leader too |

**Test.** `TestRouterGetsThePeerHostInPlaceOfAWildcard`. The run on sockets passes with the fix, but is not among the tests, because it listens on every interface without authentication.
