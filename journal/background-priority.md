# Long work beside another user's requests

## Problem

Eight of 31 inputs more than doubled another user's p99 through a router, although profiles showed them adding only 10 to 25% of a core to each process.
Execution traces showed single runs of a goroutine of 5 to 30 ms for one 4 MiB page, and Go polls the network only when a thread is idle.
