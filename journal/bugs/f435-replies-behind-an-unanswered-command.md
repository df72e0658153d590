# F435: a node did not count the replies behind an unanswered command

**Found by** running three nodes in control groups of 400 MiB under 600 connections that pipelined `GET`s of 1 MB and read nothing. The kernel killed the nodes.

**Cause.** Small replies, here refusals, wait in their connection's pipeline until the earlier commands are answered. Only routers charged them to the output budget,
on the assumption that a node has the memory for many full pipelines. One takes about 5 MB. A heap profile had 130 MB of them for 200 connections, and was still growing.

**Fix.** Nodes charge them as routers do, and a command of collected refusals is charged for its final size. Charging them only from the memory level `low` on was tried first.
By then 100 MB were already uncounted, and the leader was killed again.

**Test.** `TestRepliesBehindAnUnansweredCommandCountOnANode` in `respserver`.
