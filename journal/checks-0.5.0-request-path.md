# Checks of 0.5.0: waiting requests, and batched reads

A model that had written neither [change](slow-requests.md) to [the request path](batched-reads.md) reviewed and tested both.
It found no wrong answer, and two faults, both fixed:

| Bug | Fault |
|---|---|
| [F408](bugs/f408-drain-behind-pins.md) | Beside long reads, the store's writes stalled behind the pins of compactions |
| [F409](bugs/f409-oracle-mirror-of-an-await.md) | The oracle failed a correct run in which only the mirror of an `AWAIT` survived |

## The simulator

Temporary counters showed what the random seeds reach. A second build also delayed 4% of the read jobs' starts and ends by 1 ms to 2.5 s. Both asserted that the gateway knows each
batch that starts or ends waiting, and that its sums return to zero.

| Seeds that reach it | Of 300 unchanged | Of 1,500 with slow reads |
|---|---|---|
| A waiting batch ends before an earlier one | 175 | 1,104 |
| A session is blocked | 62 | 320 |
| A stream closes with waiting batches | 123 | 959 |
| Rows wait for the previous job | 215 | 1,023 |
| A job has rows of several batches | 234 | 1,134 |
| A shared job starts with an abandoned request | 0 | 3 |

Three of 6,500 seeds with slow reads failed. One was F409. In the others, the injected delay of 1.9 and 2.5 s hit the expirer's own read, and the oracle allows an expiry 1.5 s.

`cases_slow_read_faults_test.go` adds a crash, a switchover, lost replies, lost requests and a refusal while one pipeline waits and another passes it.

## Mutations by hand

Eleven were tried: of the deferrals' acknowledgement, the replies to an old gateway, abandoned and split batches, each result of a shared job, and the gateway's sums.
Nine failed a test or some of 250 seeds. Two survived, and now have tests: the gateway's limit on waiting bytes, and the release of an answered read's row.

The fixtures that now call `AdvanceReads` keep their assertions. `TestKeysAreSpreadOverTheReplicasThatAnswer` reads 1,024 keys instead of 320, with the same tolerance and an exact count.

## Real processes

Three nodes ran under the race detector, with a patched store: 70% of the reads from memory missed, and 3% of the row jobs took up to 200 ms, a few up to 2.5 s.
Twenty-four connections sent pipelines of up to 150 increments and reads, and checked each value against their own earlier commands. Reads of a large value caused deferrals.

| Cluster version | Paths | Leaders killed or stopped | Successful replies |
|---|---|---|---|
| 4 | A router of 0.4.0, one of 0.5.0, and a node | 3 | 276,000 |
| 5 | A router of 0.5.0, and two nodes | 5 | 525,000 |

No value was out of order, no race was reported, and the replicas were identical.

## Not tested

The node of a router's link charges a waiting batch with the byte limits of all its reads, while the gateway counts only the waiting ones. By the code, about 450 full batches
that wait together would exhaust the user's share, and that user's links would stay unread for up to 2 s.
