# Link faults on one machine

`quorate dev` must delay, limit and partition links without root, and on macOS too.

| Option | Verdict |
|---|---|
| netem and network namespaces | Needs root and Linux |
| Toxiproxy, one listener per directed pair | 31 nodes need 930 ports, and the range is 500. Its bandwidth limit is per connection, not per node |
| Faults inside the transport | Production code would carry them, and its stall detection would go untested |
| **One listener per node that reads the dialer's name from the handshake** | Chosen |

A partition is silent: existing connections stop flowing and new ones get no answer. Closing them would tell the nodes more than
a real network does. Connections carry messages in one direction, so a one-way partition blocks those dialled by one side.

Packet loss is only modelled, as the delay of TCP's recovery. The constants are Linux's minimum timeout and a guess for fast
retransmit; they were not calibrated against real loss.

Nodes exit when their standard input closes. `PR_SET_PDEATHSIG` is Linux only, and fires when the parent's thread exits. A paused
node cannot read, but it has its own process group, to which the kernel sends SIGHUP and SIGCONT once it is orphaned.

## A port that was free and then in use

One parallel test run failed with `address already in use` on a proxy's port, 10 ms after the check of that port had passed. The check
closed its listener and the proxy bound the port again. The likely cause, not reproduced, is that another test forked in between, and its
child held the socket until `exec`. The proxy now keeps the check's listener.
