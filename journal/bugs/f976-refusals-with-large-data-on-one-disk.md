# F976: three nodes on one disk refused a third of the writes to large data

**One sufficient cause is fixed.** It caused refusals, and no loss or wrong answer. The first run's command was not kept, so that it had this cause is an inference.

**Found by** a model-written test of 0.5.0, in one run.

**How it showed.** Three nodes shared one disk, each with `memory=700MiB` in a control group of 700 MiB. On 18 million rows they served 62% of 60,000 writes/s, through six routers, for 120 s with a switchover. With small data no write failed.

**Diagnosis.** `run-large.sh` with all three nodes on one disk, 18 million rows, six routers, 60,000 connections, 60,000 writes/s and a switchover. One run each, in this order, on the same data. The device's figures are for 5 s periods.

| Setting beside `memory=700MiB` | Served | p99, ms | Index of rows | Device: MB/s read; written; busy |
|---|---|---|---|---|
| Default request IDs, 80 s | All | 12.8 | 153 MB | 94 to 255; 169 to 397; 78 to 90% |
| The same, 70 s more | All | 11.9 | 153 MB | 136 to 322; 171 to 307; 82 to 93% |
| `block_cache=256MiB` and `request_id_retention=1m`, 40 s | **36%** | | 28 MB | 172 to 238; 55 to 299; 49 to 70% |

Two guesses were wrong: neither the device nor the request IDs of the default retention were the limit in these runs, although the device has little to spare.

**Cause.** `quorate dev` set `block_cache=256MiB` whatever the `memory`. That default is meant to shrink the cache of a large machine. In 700 MiB it left the indexes of rows a fifth of their space,
and a row without a slot costs several reads. The leader's `prefetch` took 68 ms instead of 0.08.

**Fix.** `dev` only lowers the cache. The same setting given by an operator still has that effect, which the manual states and the memory level `low` reports.

**Test.** `TestDefaultBlockCacheStaysWithinASmallMemoryBudget`.
