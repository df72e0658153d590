# Ten nodes on one machine

## Thread limit

With Go's default, each of ten nodes takes all 32 cores for its own. `booking`, 60,000 connections, 90,000 writes/s: p99 was
68, 76 and 56 ms with the default, and 40, 57, 35 and 32 ms with `GOMAXPROCS=6`. `quorate dev` now sets the limit.
