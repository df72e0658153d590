# F975: 500 consumers of one table fall behind

**Open, and not diagnosed.** It is what remains of [F312](f312-feed-consumers-scan-every-frame.md). It causes delay; no gap in a feed was reported.

**Found by** a model-written test of 0.5.0. It is one run, on a busy machine.

**How it shows.** Three nodes took 2,000 writes/s to one table, and 500 consumers each followed that whole table through one router. They got 31% of their changes, and their delay kept rising.

**Cause.** Unknown. Each consumer needs every change, so the load is a million delivered changes a second. [F312's fix](../feed-at-scale.md) spares a consumer the changes that it does not need, and here there are none.
Whether the router, the replicas or the load generator was the limit was not established, nor the highest rate at which such consumers keep up. No fix was tried.

**No test.** The symptom is a rate, which depends on the machine. No count of reads or bytes is known that would tell the bug from the cost of the deliveries themselves.
