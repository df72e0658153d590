# A model-written check of read replicas, the recovery in place and reads confirmed by frames

It read the code, and ran real processes and the simulator on four cores of a shared machine. Every bug that it found is in `recover`:
[F544](bugs/f544-joined-survivor-is-unusable.md), [F545](bugs/f545-repeated-recovery-commits-aborted-write.md), [F546](bugs/f546-join-accepts-another-cluster.md) and [F547](bugs/f547-undecided-write-before-a-fence.md).

## Real processes

| Case | Result |
|---|---|
| Six data nodes and a router for 130 s. 33 promotions and demotions, each with a kill, stop, pause, freeze or wipe of that node, or one of the first four of the leader | 39,374 receipts, 1,523 aborts, and 82,000 default, `STALE` and `AFTER` reads through every node. No read was outdated or showed an aborted write, all seven feeds had exactly the acknowledged writes, and the stores were identical |
| `QUERY` with each option, on a read replica and through a router | Correct |
| Both read replicas paused or down: writes, new tables, a switchover, a backup, a promotion and its reversal, a crash of all voters | None waited for them. `verify` reports them after 5 s |
| Recovery in place with two indexes, three suspended writes and survivors at three positions; killed three times and completed ten times | Identical stores and indexes, and no checkpoint was copied |
| The old voters keep running | Their router answered only from the old cluster. A client with addresses of both was refused, and a restarted old voter exited |
| Directories of 0.4.0 | 0.4.0 starts after a `recover` without `--yes`. The recovery in place keeps all three stores |

`fault-suite --external` cannot check a promotion: it takes a receipt that names a new voter for an invalid reply. The first row used a throwaway client.

## The simulator

The 6,000 seeds from 544,000,000 passed. In 250 further seeds, a temporary check after each pass of the leader found no stream outside the ready list that had work, a newer proof, a missing round or a missing record, in 6.2 million cases.

Five distant read replicas behind three voters, with a `strict` write every 100 ms. A limit is a multiple of the log's rate.

| Limit | Result |
|---|---|
| Each follower sends at most 0.5, 1.5 or 3 | Every receipt is strict while the group streams. At 0.5 the leader becomes the source |
| The same, while the group rebuilds | 93%, 97% and 99% are strict in the first 10 s. The manual now says so |
| Each read replica sends at most 2.5; 1.8 | One copy crosses. At 1.8 the tree becomes a chain within 24 s |
| Each sends at most 1.3; 0.5 | The sources keep changing, 3 to 4.5 copies cross, and lags reach 4 to 6 s. A chain would have sufficed at 1.3. This is not fixed |
| Full disks; three read replicas that receive at most 0.5 | Every receipt is strict |

By reading, a pin for a read replica's rebuild ends like one for a voter: when the target stops gaining, or the holder lacks space.

## Questions

- **Must a sole voter wait for its read replicas?** Yes. Its disk may be an image from before they were promoted, and only they can refute it. An image of a clean stop looks like one too. Three voters start without theirs.
- **Seeds 444,000,044, 444,000,084 and 444,000,220** are [F476](bugs/f476-finalization-overlooks-demoted-node.md). In each, the stuck learner had been demoted before a finalization. With only that fix applied to c80b8488, all three pass. The simulator has its own copy of the check, so `TestFinalizationNeedsTheNodeThatADemotionHasDeleted` now covers the real command.
- **Can a deposed leader's frames confirm a read?** No case was found. Half of four data nodes keep their frames safe, but no successor is elected without them. `TestDeposedLeaderWithStoppedClocksAnswersNoReadThatItsFollowersConfirm` covers read replicas.

## Changed tests

| Change | Verdict |
|---|---|
| `mayHaveReached` | Too wide: it also excused a default read whose gateway had diverged. It now excuses only reads that need no leader, and seed 200,002,359 still passes |
| `checkReadReplicaFrame` accepts reverted frames | As strict. Some node had applied each of them |
| The injector's counts; kinds of subsets | As strict. A read replica counts once its promotion is requested, and a rule tells nodes apart only by group and leader |
| The two tests of a read's confirmation | As strict. `TestReadWaitsForAConfirmationOfTheEpoch` fails if a frame need not be safe |
| The deleted tests of paced replies | The pacing that they tested is gone |

## Not tried

- A power loss between the two copies of the origin, with a separate log directory.
- A fence in a recovery in place on real processes. The package's tests have fences.
- `trust_clocks`, and relayed frames outside the random seeds.
- After a second recovery in place of a cluster that has run, only the second cluster's nodes are refused, by reading.
