# F464: pools with a short timeout recover later at a starved node

**Open.** A regression between 29a3bb64 and 29655544, found by a model-written benchmark. No answer is wrong.

**How it shows.** `tests/knownbugs/check-overload direct 2000 250ms 3000 --extra-puts 127` stalls four nodes that share one core, under pools with a timeout of 250 ms. Alternated runs on four cores, which the generator also uses:

| Build | Machine | Recovery, s | Successes, % |
|---|---|---|---|
| 29a3bb64 | Quiet; shared | 3, 3, 1; 2, 3 | 80, 84, 79; 91, 79 |
| 29655544 | Quiet; shared | None, none, 5; 9, 7, 9 | 57, 76, 94; 62, 91, 89 |
| The same without the pacing of new connections | Shared | None, 5, none | 33, 89, 14 |

**Cause.** It is not known, and the commits in between were not bisected. The pacing is not the cause. [The poller's queue](../input-overload.md) has two suspects:

- After a round with a backlog, the poller waits for all runnable goroutines. Those include the new connections' readers, so a storm of dials may delay the established connections beyond 250 ms.
- The age limit that a timeout sets, about 60 ms here, now also covers the wait to be read. A process that shares its core may wait that long for the kernel's scheduler alone.

**Test.** The expected failure of `tests/knownbugs/run`, which it shares with [F69](f69-overload-sustains-itself.md).
