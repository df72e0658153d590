# Model-written check of the lists of lost writes and the loss records

The check read the changes for [F297](bugs/f297-incomplete-list.md) and for [exact loss records](exact-loss-records.md), and aimed at them on real processes, with one run of each case unless stated.
It found [F376](bugs/f376-local-router-without-a-mirror.md), [F377](bugs/f377-no-record-for-another-restore.md), and an error of the simulator, [F378](bugs/f378-deleted-orphan-log-counted-as-intact.md).

## The list of lost writes

Pipelined `ASYNC` writes went to the leader, a replica and a router, and HTTP writes to the leader. The leader's log was stalled, and its disk wiped. Every key was then compared with its reply and the list, and again after `--resubmit`.

| Case | Lost | Omitted | The list says |
|---|---|---|---|
| Three data nodes | 7,673 | 0 | complete |
| `trust_clocks`, and the leader cut off for 3 s first | 8,918 | 0 | complete |
| Five data nodes, the mirror paused for 2 s; the longest reply took 0.27 s | 17,646 | 0 | complete |
| Values of 200 kB; 1,529 writes were abridged, and skipped by `--resubmit` | 11,312 | 0 | complete |
| The mirror stopped cleanly and restarted during the stall | 10,249 | 1,255 | incomplete, and names it |
| `node remove` of the mirror during the stall; transactions of 4 MiB | 8 | 0 | complete |
| Nodes and routers of 0.4.0 and 0.5.0 before `upgrade finalize`, with a leader of each | 77 and 1,039 | the leader's own clients' | incomplete, and names it |

No listed write had survived or had been refused. `AWAIT`, `OUTCOME`, `CANCEL` and a replayed receipt on the leader each left an entry after the write's own gateway had crashed.
Eight handovers under this load gave no error and no replayed receipt in 40,682 writes.

The fifth row is within the promise, but the leader's gateway still had those writes. It does not send them to a second mirror, however long the backlog lasts.

### Stalls

| Case | Result |
|---|---|
| Simulator, log stalled: the mirror's log or control messages stall too | No delay |
| The mirror freezes; two candidates are cut off; four are | One write waits 0.25 s; 0.76 s; 1.77 s of the 2 s that it may |
| No replica stores the log, 15,000 writes/s of the leader's own clients, four shared cores | The leader and the mirror each retained at most 113 MiB. The run had 453,000 receipts before its writes failed. Release 0.4.0 had 554,000, and then refused writes too |
| Simulator: one of two data nodes serves alone, and loses its disk | The cluster needs `recover`, as the fault model says, so no list exists for a mirror to complete |

## Loss records

Each receipt was compared with its row and with `LOSSES`. RESP and the command line, which uses the Go client, agreed on nodes and a router, and so did HTTP on the nodes.

| Case | Survivors named | Lost writes omitted |
|---|---|---|
| An incremental backup with 30,000 suspended writes: 16,571 elements, in pages | 0 | 0 |
| With 14,000: after 150 MB of further log, and on a wiped node, which refused until it gave the same reply | 0 | 0 |
| A restore of that restore, also after a restart of all nodes | 0 | 0 |
| A second restore of the first backup, three times | 0 | 2,002 each time; 0 since F377 |
| F283: a node with forged committed frames diverges after a merge of 10,000 writes, or while its fence stands; also after a restore | 0. Release 0.4.0 named the merged writes | - |

The record of an undone merge (F331) and the log's text (F304) were only read.

## The tests

Seven safeguards of the mirror and the memory limit were removed in turn, and a directed test noticed each. 1,500 new seeds pass since F378.

With mirrors, the five tests that use `newScenarioWithoutMirrors` fail at their own expectations. Four no longer get the execution that they need: a lost write now leaves a record, or no loss check remains.
The fifth hid a cost. After a crash of the leader and a *clean* restart of the mirror, a `possible` record follows in 10 minutes although nothing is lost, as it does for any other gateway.
`TestLossCheckAfterACrashOfTheLeaderAwaitsTheMirror` now states that at cluster version 5, and that a crash of the leader alone leaves no record.

The oracle has two new allowances: a list may hold a write whose receipt was delayed and never delivered, and a write may lack its values. The first is right, since that client got `UNKNOWN`.
The second has no condition, so only the directed tests would notice a record that is abridged without need.
