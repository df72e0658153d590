# F387: the mirror's copy of large values stopped ASYNC writes on slow links

**Found by** the model-written cases of F34, F38 and F52, which pass on release 0.4.0. No release had this bug.

**How it showed.** Each case sends `ASYNC` writes to the leader's own node, faster than a link of 0.2 to 1 MB/s replicates them. Since [the mirror](f297-incomplete-list.md), the first megabyte got `UNKNOWN` after 2 s. `ASYNC` exists for that situation.

**Causes.**

1. The mirror got the values unless the fan-out had judged the leader's link to be the limit. It never does if the replicas' links are slow, and it needs time otherwise.
   Each resend carried the values again, to the next node, and so was late too.
2. The values shared a connection with the replies to the mirror's own clients. I saw this only after fixing the first cause: a small write through the mirror's node then had no reply for 15 s.

| Option | Verdict |
|---|---|
| Never send more than a few KiB of values | Rejected: on healthy links, lost writes could no longer be resubmitted |
| Abridge only the resends | Rejected: every large write would wait 250 ms, and add its value to a queue |
| Send no values for 10 s after a late answer | Rejected: a pause of 200 ms would cost all small values too |
| Send at most 16 KiB of values per message in that time | Built. F34 and F52 passed, and F38 showed the second cause |
| **That, and a second connection for messages with more** | Chosen. All three pass. The abridged resend also passes the late message to the same node, which matters with one candidate |

**Cost.** On a link that stays slow, one message in 10 s carries large values, and its receipts wait 250 ms. For 10 s after any late answer, a lost write may be listed without a large value. The connection opens with its first message.

**The simulator's limited link** had one queue for each channel, although its comment said each connection. It now has one for each connection, also for a rebuild's four.

**Tests.** `cases_slow_mirror_test.go` in the simulator. Its first version limited the leader of nine nodes to 200 kB/s. There a replica's client waited ever longer, up to 8.8 s, with the fix.
At cluster version 4, which has no mirror, it waited up to 8.4 s, so that has another cause, which I did not diagnose. The test uses 400 kB/s and values of twice the size.
