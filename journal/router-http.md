# HTTP through a router

**Problem.** A client without a Redis library had one node's HTTP address, and so saw each failure of that node.

**Decision.** The router runs a node's HTTP handler on its own service. Four things differed from a node.

| Question | Answer |
|---|---|
| The address | `--http`, which served only monitoring. If it is reachable from other machines and `--listen` is not, it admits no anonymous client, even with `--insecure`. An upgrade would otherwise open a database without users to the network |
| Memory | A router has 400 MiB, so each request waited in a gate until it was whole, and the connection then closed. That allows 1,000 requests a second of 16 KiB. Now only a connection's first request passes the gate, without its body if that is large or chunked. A valid login keeps the connection open. Any other ends within a second, so at most about 1,000 of them are in the server |
| Logins | `AUTH` has the leader confirm a known password. HTTP sends one with each request, so that would double its round trips, and the nodes check the request anyway. A request in progress keeps its login from becoming idle |
| Revoked rights | The router's state gives every user all rights, so the service's own check ends no waiting read. The router refuses such a read when a node reports the change, and the client's next attempt gets the denial |

A second listener for the API was the alternative. It would need no change of the gate, but another flag, port and takeover socket.

## In a takeover

The first version called `Shutdown` on the old server. That closed the idle connections and those in the gate, so a request that crossed the close got no reply. Most libraries do not repeat a `POST`.

| Option | Verdict |
|---|---|
| Pass each idle socket to the successor, as for RESP | Not built. `net/http` may have buffered a part of the next request, and exports no such state. A TLS connection would need the relay, for as long as the client keeps it |
| The old process proxies requests to the new one | Not built. The new one would see the wrong client address, in its limits and in the audit log |
| **The old process answers one more request of each connection, with `Connection: close`** | Chosen. It is HTTP's own way to move a client, needs no message between the processes, and works with TLS |

The old process closes only its copy of the listener, and its gate delivers the connections that it already has. The cost is that the process, with its memory, stays for up to 2 minutes if a client keeps an idle connection.
`quorate fault replace` waits for that too. SIGTERM ends the wait as it ends any router.
