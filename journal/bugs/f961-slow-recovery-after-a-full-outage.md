# F961: at the peak, requests fail for long after an outage of all members

**Open, and not diagnosed.** It causes refusals, and no loss or wrong answer.

**Found by** a model-written test of 0.5.0, with 60,000 connections and 90,000 writes/s.

**How it shows.** After a power loss of all members on separate machines, the leader accepted writes within 2 s of the nodes' start. Yet 1.75 million requests failed in the next 39 s, and 25,000 another 6 s later.
For 33 s of that, the routers logged `refusing requests that arrive faster than the cluster answers them`. That is one run. 95% of the writes should succeed within 5 s.

On one machine of 32 cores with the data on tmpfs, it lasted 17 s:

```sh
quorate dev --dir /dev/shm/q --no-proxy --routers 6 --set log_retention=256MiB &
quorate bench --dir /dev/shm/q --connections 60000 --rate 90000 --duration 70s --warmup 3s --skip-cluster-checks \
  --uuid-keys --steady-rows --cold-key-share 0.1 --keys 2000000 --fault "kill a1,a2,a3,b1,b2,b3,c1,c2,c3,w1@10s+15s"
```

**Cause.** Unknown. In the first run the leader's caches were cold, two nodes were rebuilding, and clients had reconnected and resent. The second shows that disks and rebuilds are not the only cause.
It may be [F69](f69-overload-sustains-itself.md). No fix was tried.

**No test.** It needs 32 quiet cores and about 30 GB of memory. In the simulator, handlers take no time, the store has no caches and clients do not reconnect, so none of the suspected causes exists there.
