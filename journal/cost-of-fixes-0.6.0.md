# What the fixes of 0.6.0 cost

Most fixes are off the path of an ordinary write. Those that touch it are the memory reservation, the salt of a request's key, the record of recent deletes, and the check of `NOW`.

## The main job

d1c97d07 (0.5.0) alternated with 6cec4573 on an otherwise idle VM with 32 AMD EPYC vCPUs, with the data on tmpfs. Every request succeeded, and the checks of replies and read-back passed; the final scans were skipped.

```sh
quorate dev --dir /dev/shm/q --no-proxy --routers 6 --set log_retention=256MiB &
quorate bench --dir /dev/shm/q --connections 60000 --rate 90000 --duration 90s --warmup 3s --fault 'pause replica@15s+4s' --fault 'kill leader@55s+5s' --skip-cluster-checks
```

| Times in ms | 0.5.0 | With the fixes |
|---|---|---|
| Steal, % | 0.9, 0.2, 0.2 | 0.2, 0.1, 1.8 |
| p50 | 5.9, 4.9, 4.9 | 5.0, 4.8, 6.1 |
| p99 | 21.8, 15.2, 14.9 | 15.4, 14.7, 23.0 |
| Worst window at the replica's pause | 25.6, 20.0, 22.8 | 20.0, 20.2, 37.4 |
| Worst window at the leader's kill | 233, 236, 266 | 233, 254, 287 |
| Write gap there | 194, 193, 200 | 184, 213, 216 |
| Busy cores | 18.8, 16.8, 16.9 | 16.9, 16.4, 18.5 |
| The second leader's cores | 2.14, 1.91, 1.92 | 1.98, 1.83, 2.03 |

The medians of the busy cores are equal, and each side's worst run is the one with the most steal. Three runs cannot resolve a difference of 2%.

## The documents workload

The same machine type and cluster, with 9d4d47fb, `--workload documents --rate 60000 --duration 25s`, and no fault. Every request succeeded, and the same checks passed.

| Times in ms | 0.5.0 | With the fixes |
|---|---|---|
| Steal, % | 16.9, 0.3, 0.0 | 9.4, 0.1, 0.1 |
| p50 of writes | 12.9, 5.2, 4.1 | 6.9, 4.7, 4.4 |
| p99 of writes | 51.7, 16.0, 13.6 | 238, 14.2, 11.5 |
| The leader's cores | 6.08, 6.63, 6.28 | 6.58, 6.62, 6.45 |
| Busy cores | 18.8, 20.1, 17.6 | 18.6, 18.5, 18.6 |

The quiet runs are within each other's range. The p99 of 238 ms coincided with steal, but its cause was not examined.
