# F222: a starting node's `UNKNOWN` for a write of over 4 KiB named no ID

**Found by** a model-written checker of clients' histories.

**How it showed.** While a node restarted, 96 of 132 such replies over RESP had no `id=`, and 94 of 94 over HTTP had no `id`.

**Cause.** The fix of F81 covered a server that has not joined. Without a server, and for every early refusal over HTTP, the node read only 4 KiB, because no input budget covers those clients.

**Fix.** Over RESP it reads the whole first command, beyond 4 KiB for at most eight connections at a time. If that takes over a second, it closes the connection without a reply.
Over HTTP it scans the body for the ID in constant memory, at the pace of other bodies. A large write without an ID now gets `REFUSED`.

**Cost.** Up to eight buffers of one command each; not measured. A body that a running node has dropped for its input budget or connection limit still yields no ID.

**Tests.** `TestRefusalWithoutAServerNamesTheIDAfterALargeValue` in `internal/frontend/respserver`, and `resend_test.go` in `internal/frontend/httpapi`.
