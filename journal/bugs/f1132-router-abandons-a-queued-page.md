# F1132: a router abandoned a page that waited for its turn at a node

**Found by** a model-written test of the fix of [F913](f913-silent-connection-stops-a-feed.md). No release had it.

**How it showed.** 300 consumers read a backlog of large pages at a node, so each waited about 28 s for its turn. Those at a router then got only `REFUSED no leader`, after 15 s each. With release 0.5.0 they got their pages.

**Cause.** The router took 5 s of silence for a lost connection. Its repetition went to the end of the node's queue, and timed out too.

**Fix.** The short timeout remains for the commands that consumers share, whose silence no consumer can notice. A consumer's own fetch has the minute of any other relayed command, and ends earlier if its client leaves.

**Cost.** A client without a timeout waits a minute if only its own fetch is lost.

**Test.** `TestRouterAwaitsASlowPageOfOneConsumer` in `tests/protocol`.
