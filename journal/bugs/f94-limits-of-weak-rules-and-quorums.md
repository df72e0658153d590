# F94: reads of weak writes, the only current log, and bare majorities

**Found by** a model-written review of the checks. A second, model-written reading tried to refute [the three arguments](../rollbacks.md) against release 0.4.0. **Open:** each stands,
given a service that the manual documents.

| Claim | Attempt | Why it stands | Test |
|---|---|---|---|
| A read can show a weak write that is later lost | Since F19 a weak write waits for a majority's epoch round, so that round could carry the write | The round needs no disk. If it did, `ASYNC` would be a majority rule, and would stop with the replicas' disks | `TestFaultModelWeakWriteIsReadBeforeItIsLost` |
| With an even number of data nodes, the loss or rollback of the only current log needs `recover` | Continue with a loss record, as after F10 | A record lists receipts. Final `CONFLICT` and `CANCEL` replies and delivered changes are lost too, and no survivor knows them | `TestFaultModelRollbackOfOneOfTwoDataNodesNeedsRecover` |
| After crashes, a bare majority waits for an absent member or `declare-lost` | Continue, and record a loss if the absent member returns with more | The survivors would meanwhile contradict a write that a majority confirmed, and whose copy is intact. Since F6 they wait in more cases | `TestFaultModelBareMajorityWaitsAfterACrash` |

**What was wrong.** The table of assumptions said that a cluster continues while half of its data nodes keep their disks. That held in each of 84 simulator seeds of 12,000 that needed `recover`,
and in 79 of them the disk had only rolled back. The table now has a row for even clusters.

The `possible` record of [F91](f91-every-holder-fails.md) changes none of the three. It reports a loss that no wait can prevent. In the third row a wait does prevent it, and in the second a record cannot name what is lost.
After `declare-lost` has ended the third row's wait, that record is now left.
