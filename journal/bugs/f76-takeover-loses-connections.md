# F76: a takeover or its shutdown lost connections and replies

**Found** by model-written tests of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| With a limit of 2,000 files, a takeover silently closed 815 of 1,400 TLS connections | The old process needs a second descriptor for each | It counts its open files before the offer and again at `Ready`, and refuses with the numbers. A successor refuses more connections than its own limit admits. Any connection that is not passed on is logged |
| SIGTERM to the old process cut every relayed connection after 5 s, and lost receipts | It assumed that the successor had been signalled too | After 500 ms it ends each stream's input. The successor answers what it has read, and gives a blocked `CHANGES` an empty page |
| SIGTERM to the new process lost 29 to 69 receipts if the relay was late | After a failed write of input, the relay closed the socket that held the replies | It discards the input, and passes the replies on |
| A takeover that had waited behind a slow one closed healthy connections | Its 15 s ran from the process's start | They run from `Ready`, as the predecessor's do |

Admitting half as many TLS clients would make every takeover possible. It was rejected, because a router that serves them today would refuse clients after the upgrade.

**Cost.** A router whose TLS connections exceed about half of its open file limit cannot be replaced until that limit is raised. The messages have three new fields, which 0.3.0 ignores: as a successor it still fails without serving.
As a predecessor it has none of these fixes.

**Tests.** `TestRelayPassesRepliesAfterTheSuccessorHasStoppedReading`, `TestSuccessorKeepsConnectionsAfterALongWaitForItsOffer`, and the cases `stopped relay` and `open file limit` of `TestRouterRestartsWithoutClosingAConnection`.
