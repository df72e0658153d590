# F79: a full page on a slow link counted as a silent leader

**Found** by a model-written test of slow links.

**Symptom.** Through a node limited to 700 KB/s, a `RANGE` of 4 MiB got `REFUSED no leader` after 4.5 s on every attempt. Another client of that node got 15 `UNKNOWN` and 77 `REFUSED`.

**Cause.** The gateway took only a complete reply batch as a sign of life. The page needed 6 s, and the answers to all probes waited behind it.

**Fix.** The transport reports a message whose bytes have been arriving for 100 ms or more, and the gateway then restarts its timer of silence.
Counting every received byte would be wrong: the channel also carries the routers' replies, which would hide a stream that gets none. Shortening pages would need an estimate of the link's rate, and does nothing for one large row.

**Cost.** The node's other replies still wait behind the page: in two runs of the case above, another client got `REFUSED overload` for 46 of 693 and 45 of 691 writes, after 4.5 s in the node's queue.
A reading of the clock for each read of a peer's socket.

**Tests.** `TestArrivingReplyIsNoSilence`, `TestOnlyASlowMessageReportsProgress`.

**The Go client** had the same fault: `ReplyTimeout` counted until a reply was complete, so `quorate changes` failed on a client link of 400 KB/s.
Each read of the socket now restarts it, and so does each 16 KiB of the oldest command that the socket accepts. `TestReplyThatKeepsArrivingMayExceedReplyTimeout` shows the first.
