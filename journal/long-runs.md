# What long and repeated runs found

Each safeguard of 0.2.0 had passed its own tests and a few thousand seeds. These faults appeared only in 100,000 seeds, or with two copies of the
tests on one machine.

## Simulator

| Run | Failed | Cause | Change |
|---|---|---|---|
| 105,600 seeds at 78a4dc6 | 3 | `AWAIT` ignored the minimum rule of a trimmed entry (seed 18638) | [inherited-writes.md](inherited-writes.md) |
| | 1 | An ID was reused between the logging of its merge and its apply (70272) | The leader refuses it meanwhile |
| | 8 | The checker kept a dropped table's minimum rule, and did not model a resend whose tables share no default scope | The checker |
| | 11 | Gaps in orphan logs, and the checker's view of a replaced disk | [torn-appends.md](torn-appends.md) |
| 102,400 at 730e885 | 1 | Two clock steps outlasted a short retention (72127) | [request-age.md](request-age.md) |
| 102,400 at a3c5a29 | 4 | `OUTCOME` stated a step compiled for an earlier membership (16150). Shortening `confirmed_by`, below, exposed it | It states `ASYNC` until the write is safe |

## Real processes

| Symptom | Cause | Change |
|---|---|---|
| A 3 s stall of the leader's disks stopped writes for 1.4 to 1.7 s | The leader held requests until its own control disk had a change of grants | Requests do not wait for such versions. The simulated gap fell from 530 to 26 ms |
| 7 `ASYNC` receipts listed a majority | No base grant is usable just after a change of the membership | They list only the nodes that the rule needs |
| A node repaired its directory once a second for ever, in 2 of 24 runs | Pebble opened, its background work found damage, and the lock stayed held. The next open took that for damage | The abandoned database is closed |
| A data race | The control loop encoded a fence's lift while a retry wrote it | The merger proposes a copy |
| `TestRangeStopsAtItsStepLimit` failed in 19 of 24 runs | It assumed that a snapshot keeps tombstones visible through a compaction | The test stops compactions |

## Timeouts without slack

With two copies of the tests on 8 cores, 20 of 22 runs passed at 92a4ccb. In one, `init`'s reservation call exceeded its 1 s. In the other, the
README's first receipt was degraded. `TestIdleConnectionIsKept` reconnected once in the 24 earlier runs.

The reservation now has 4 s. The reconnection was the product's fault: a peer acknowledged every 250 ms and was replaced after 300 ms, so a
50 ms delay could cost a connection and its queued messages. It now acknowledges every 100 ms.

`TestMessagesArriveInOrder` then lost a message in one of six runs beside another copy. A receiver that was busy for 300 ms sent no
acknowledgement either, while its listener still completed the replacement's handshake. It now repeats its last acknowledgement.
That was a defect, but not this one: the test failed again in 1 of 12 runs, and in 4 of 30 processes that repeated it on 8 cores. Each time,
a TLS connection was silent for 300 ms and was replaced, perhaps during a TCP retransmission. A connection now gets another second if the
first attempt to replace it succeeds, which shows that the path works.

## Too many clusters in one process

`TestOneDiskFaultAbandonsNoAcknowledgedWrite` failed once under the race detector on 32 cores, where it ran 32 clusters of five nodes in one
process. Its output was cut before the assertion. On 8 cores:

| Clusters at once | Runs that failed | How |
|---|---|---|
| 8 | 0 of 9 | |
| 16 | 1 of 1 with the whole package | A read was refused during a third election that no fault had caused |
| 32 | 2 of 2 | Nodes took up to 20 s to start, and waits of 30 s ended |

None of these runs lost or misreported a write; the first failure was probably of the same kind. The detector's own code took 57% of the CPU. The package now runs at most six tests at once; their
timeouts, faults and assertions are unchanged. CI also repeats failed assertions at the end of its output.

The test still fails when the machine is starved. With 12 clusters on one core, threads waited up to 2 s, leases ended every few seconds, and subtests
timed out or had a read refused, with the code of 0.2.0 too. A profile has no hot spot; the largest part, 13%, is the test's own frequent scrubbing.

## A fence that lifted before a holder had reported

Seed 30047 at e0ec4e2 lost an `ANY 2` write. One holder lost the end of its log without a trace, and caught up. The other, which the fence
still awaited, returned as a new incarnation with the write. Coverage stops doubting a restarted reporter once no other holder can report,
and it counted a replaced node as unable to. So the fence lifted 3 ms before that node's offer arrived. A replaced node is now awaited until
its successor has reported, or it is removed or declared lost.

At `7bf8ece`, two copies of `go test ./...` ran side by side on 8 cores. One passed ten times in a row. The other passed eight of the nine runs
that it had finished by then; its failure was the replaced TLS connection above. After that fix, the test passed 1,788 times in the same 30 processes.

## Open

Of seeds 20,001 to 120,000 at `7bf8ece`, [four fail](measurement-log.md#earlier-correctness): 52877, 58500, 66944 and 84030. Their traces were read, but no cause
is confirmed. Any change of timing gives a seed another run, so they cannot be replayed on the earlier code to see whether they are new.

With `--probes`, a paused replica of 0.1.0 still gave a worst window of 2,851 ms, so the current generator's probes seem not to work against that
release. Those runs are published as plain clients.

## Runs that gave no result

- A fresh clone on two cores, beside a load average of 50 to 120, ended `tests/cluster` at Go's default timeout of 10 minutes. No assertion had failed. The README now uses CI's 20 minutes.
- Four runs meant to compare the final monitor with `monitor_policy=timeout` on separate machines never formed a cluster: they were started before the previous run had ended. That comparison is still missing.
