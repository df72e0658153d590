# Ports in tests

The problem: `go test ./...` failed now and then with `address already in use`, each time in another test. Fixtures found a port by
listening on port 0 and closing, and local clusters probed one of 34 ranges. In both cases nothing held a node's port before it
started, or while it was down.

| Option | Verdict |
|---|---|
| Retry on the error | Not built: the addresses are in the membership, so a restart cannot choose others |
| Fixed ranges below the ephemeral ports, with a lock | What local clusters did. Other programs know nothing of the lock, and the ephemeral range is configurable |
| One loopback address per cluster | Not built: macOS has only 127.0.0.1 |
| Pass open listeners to the node | Not built: a dead node must refuse connections, and a held listener accepts them |
| **A socket that stays bound and never listens** | Chosen (`internal/base/loopback`). The kernel selects the port for no listener and no connection, while the node can bind it by number |

A program that binds the same port by number can still take it. The reservation binds the wildcard address because of the BSDs' rule
for `SO_REUSEADDR`; it is compiled for macOS, but was run only on Linux.

## Descriptors of the proxy

With nodes paused for minutes, `quorate dev` ran out of descriptors. Each link redials every 150 ms. Once the paused node's accept
backlog was full, the proxy's dial waited for the kernel's SYN retries, about two minutes, and nobody noticed that its client had left.
A dial timeout would turn a pause into a connection failure, after which a link drops its messages. The dial now ends when its client
disconnects.

With two of ten nodes paused for 150 s, and a sample every 5 s, the supervisor of 0.1.0 peaked at 19,871 of its 20,000 descriptors. It now
peaks at 1,021.
