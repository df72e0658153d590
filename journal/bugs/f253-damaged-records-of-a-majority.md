# F253: damaged last records of a majority lost a write without a loss record

**Found by** a model-written test of the fix for [F227](f227-dropped-write-below-the-fork.md), on real processes.

**How it showed.** On three data nodes and a witness, an `ALL CLUSTER` write had its receipt. All nodes crashed, and its commit decision was the damaged last record of both nodes that had it.
The successor aborted the write, and `LOSSES` was empty. The simulator showed the same for the copy of a suspended write, and for a `MAJORITY CLUSTER` write itself.

**Cause.** Both nodes reported a torn append, and together met the log grant. But a log grant was tested only for one torn node that meets it alone, and for lost disks with a tolerated number of restarts.
[F118](f118-several-torn-appends.md) had covered several torn nodes only for table grants.

| Option | Assessment |
|---|---|
| Commit an undecided write that the logs show to meet its rule | Not built: the damaged record may as well have been its abort, which a client has seen. It also keeps no write that was in those records itself |
| Leave a record only if the failover drops a write | Not built: it stays silent about a majority write in those records |
| Let the gateways rule the loss out | Not built: a power loss ends those of the nodes, and their clients' receipts with them |
| **A pending loss if the torn and the unaccounted nodes meet a log grant** | Chosen (`isMetByTornLogs` in `internal/metadata/pendingloss.go`) |

**Fix.** The records of F227 then name the entries above the fork and the dropped writes below it, and `AWAIT` answers `LOST`. A torn node does not count if it has stopped cleanly.
The write is still lost: two faulty disks exceed what three data nodes tolerate.

**Cost.** A power loss that tears a majority of the logs leaves a `possible` record for every table, because the disks are the same as after the damage. A node that has not reported by the failover counts toward that majority.
Simulated power losses under 10,000 majority writes a second, where about a quarter of the interrupted appends are torn, left a record this often in 100 runs each:

| Data nodes | 0.2 ms per append | 2 ms per append |
|---|---|---|
| 3 | 1 | 6 |
| 5 | 1 | 2 |
| 9 | 0 | 4 |

Between 19 and 64 of each 100 runs tore some log. The rate on real disks was not measured. It needs cluster version 4, and changes no format.

**Tests.** `TestDamagedLastRecordsOfAMajorityLeaveALossRecord`. On real processes the write had no record in the one run before, and had one in 2 of 2 runs after. With at most one damaged record it survived.

A test demanded that nine torn logs leave no record of majority writes, which is this bug. `TestPowerLossRecordsAPossibleLossOfMajorityWritesOnlyIfItTearsAMajority` replaces it: none for four, one for five or nine.
Two tests of weak rules now tear four logs instead of six or nine, with the same assertions. The oracle accepts torn logs of more nodes than may roll back as the cause of a record.

At cluster version 3 the loss stayed silent. That ended with [cluster version 5](../cluster-version-5.md). The damage of [F262](f262-erased-last-records.md) is a limit of the fault model.
