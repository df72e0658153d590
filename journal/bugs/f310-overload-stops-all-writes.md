# F310: five times a router's capacity stopped all its writes

**Fixed** in 0.5.0. Found by a model-written stress test of 0.4.0. No answer was wrong.

**How it showed.** 4,000 open loops offered five times the capacity of a router on one core. It committed nothing for 11 s, reached 1 GiB, and had not recovered 36 s after the burst.

**Cause.** Only the backlog of admitted requests could start refusals, so a router that was itself the bottleneck never refused in time. Each connection with more than 8 KiB of input got a goroutine, and thousands of
those starved the goroutines that forward requests and write replies. Each refusal allocated a command, copied the request and passed through the loop.

**Fix.** See [overload of the server's own CPU](../input-overload.md).

**Tests.** `TestServerWithoutCPUTimeKeepsItsGoodputAndRecovers`, `TestRefusalsKeepTheirOrderAndNameTheirIDs` and `TestInputThatAccumulatedIsReadWhole` in `respserver`.
