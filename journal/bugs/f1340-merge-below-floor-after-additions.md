# F1340: after nodes were added during a fence, the merge committed a write below its floor

**Found by** a model-written test: simulator seed 20191 at `b3ffe0ad`.

**How it showed.** Only a1, of four data nodes, stored an `any_two` write. Three nodes were added while its table was fenced. The merge then
committed it on a1 and the three new nodes, none of which its rule had named.

That seed alone could pass for an error of the oracle, since four nodes meet the text `ANY 2 CLUSTER`. But the same steps break a floor by any reading.
With three groups of three and four additions to group a, a write under `ANY 1 NOT ORIGIN_GROUP` committed on group a alone.

**Cause.** A write needs no decision if any half of the data nodes meets one of its steps, because its entry or its copy is safe only on such a half.
That is computed for the data nodes at admission. In the log it stays true, because a second change of the membership waits until the earlier entries are stored.
An orphan is outside the log, and any number of changes can precede its copy.

**Fix.** A fence records the sets of data nodes of its epoch. Suppose that half of the present nodes need not include half of those, nor meet a granted rule of the write.
The former nodes then store the orphan first, until its holders meet such a rule or are half of them. If too many have been removed or declared lost,
the write is merged and the loss record names it, like any undecided write.

| Option | Result |
|---|---|
| Let the oracle evaluate the rule's text for the later nodes | Not built: it would pass the seed, and leave the second case |
| Drop the orphan | Not built: restarted nodes may have rolled back their copies of an acknowledged write |
| Refuse changes of the membership during a fence | Not built: a fence can last as long as the outage for which the operator needs them |
| Hold the copy's commit until the former nodes have it | Not built: a successor inherits the copy, and would commit it |
| **Relay the orphan log to the former nodes**, as to restarted ones | Chosen |

**Cost.** After such a change the fence lasts until enough former nodes have stored the orphans, so it can await one that is down. An entry does not list
all its steps, so this also applies to a write whose `ASYNC` step had no grant. Nothing changes if the data nodes are the same.

**What remains.** A fence that began before `upgrade finalize` has no such record, and merges as in 0.5.0.
`TestKnownBugF1340FenceFromBeforeTheUpgradeMergesBelowTheFloor` shows it. [F1360](f1360-declaration-of-a-former-node-has-no-effect.md) came from this fix.

**Tests.** `TestOrphanMeetsItsFloorAfterAdditions` and `TestMergeAwaitsFormerNodesAfterAdditions` fail the `floor` check without the fix.
`TestOrphanWithoutDecisionAfterTopologyChange` covers removals and declarations. With the fix applied to `b3ffe0ad`, seed 20191 relays the orphans and passes.
