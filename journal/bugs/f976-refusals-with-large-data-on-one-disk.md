# F976: three nodes on one disk refuse a third of the writes to large data

**Open, and not diagnosed.** It causes refusals, and no loss or wrong answer.

**Found by** a model-written test of 0.5.0. It is one run.

**How it shows.** Three nodes shared one disk, each with `memory=700MiB` in a control group of 700 MiB. On 18 million rows they served 62% of 60,000 writes/s, through six routers, for 120 s with a switchover. With small data no write failed.

**Cause.** Unknown. [`run-large.sh`](../large-maintenance.md#three-nodes-in-700-mib-again) had no refusal on as many rows at 150,000 writes/s. But its third node used tmpfs outside a memory limit, and each run lasted 20 s,
which [leaves out most of the cleaner's work](../thirty-minutes.md). So the device may simply have been the limit. Its rate was not recorded; a run that records it is the next step. No fix was tried.

**No test.** It needs 18 million rows, memory limits and a real device, and no mechanism is known to assert.
