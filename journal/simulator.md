# The deterministic simulator

## Problem

The design had passed an abstract model that left out Raft, clocks, membership, timeouts, gateways, prefetch, replica reads, trimming
and torn tails. The code has all of those. Tests on real processes run a few failovers a minute, and cannot replay one.

## Choices

**The production state machines, behind `host.Host`.** Blocking work takes effect at one seeded time and returns at another, and the
three machines of a node have separate inboxes. Only the data log is a model, because its file handling has its own crash tests.

**Verify a proposed serial order instead of searching for one.** A general linearizability search was not built: multi-key
transactions and ranges do not partition by key, and about 5% of replies are `UNKNOWN`, each of which doubles the search. The applied
log proposes the order (by version, so merged orphans precede the next epoch). The oracle runs the clients' own requests in that order
on a separate model, and gives each read the lowest point that explains it and respects real time. A wrong order therefore fails like
a wrong value. It does not use package `scope`, the leader's confirmation records, or the values in the log, except to recognize a read
of a write whose loss was permitted.

**Check a receipt when the leader sends it.** By the time the client has it, a replica that confirmed too early has usually synced.

**Aim the faults.** Each seed enables only a few fault kinds, so that they recur and overlap. Requests cluster around each fault. Before
many faults on the leader, the log is confined to the leader's side, which opens table grants and makes acknowledged orphans. Other
faults follow a rare event by 0.1 to 50 ms. In the first 1,000 seeds, 434 created a fence, 185 merged an acknowledged write, 63 lost one
with its disks, and 282 rebuilt a node. A quarter of the seeds have many brief faults instead of a few long ones; those run 5.0
elections a seed against 3.7.

**Remove safeguards with a build overlay.** A switch in the product would be a way to turn off durability in production.

## Bugs found in the product

Frequencies are from the first 10,000 to 40,000 seeds after the previous fix.

| Bug | Frequency | Execution | Fix | Test |
|---|---|---|---|---|
| False receipt from an old spill | 4 in 10,000 | A leader spills an unreplicated write, is deposed, and truncates it to its orphan log. The same process leads again. A resend finds the request ID among the old spilled writes, and gets a receipt once the *new* entry at that index meets the rule. The named nodes never held the write. | Spilled writes are dropped when leadership ends | `TestSpilledOrphanIsNotTakenForCommitted` |
| Pipeline reordered across a fence | 18 in 10,000 | A connection pipelines `PUT k 1` under `majority` and `PUT k 2` under `async`. The second is acknowledged and orphaned. The gateway took its `OUTCOME` of `in_doubt` for "not in the log", and resent the first. After the merge, k was 1. | A later call that is in doubt, or has been answered, blocks the resend. By the same reasoning, a pending write no longer counts as safe to resend, since it may abort. | `TestResendDoesNotFollowOrphanedLaterWrite` |
| Control group stuck after a removal | 2 in 12,000 | The controller commits its own deletion and stops before the others learn of the commit. They still count it, and with one more member wiped they never have a majority again. | A leaving controller first transfers its role | `TestRemovedControllerLeavesWorkingMajority` |
| Receipt names a new node for a removed one | 1 in 40,000 | a1 is removed and d12 takes its slot at once. The leader's engine has not yet seen either change, and sends a receipt with that slot. A node with the newer roster reads it as d12. | Slots rotate. A prompt reuse remains possible once all 64 have been used. | `TestAddedMemberDoesNotTakeRemovedSlot` |
| `AFTER` read without the write that it names | 8 in 41,800 | The leader has merged an orphan, and finds that in its own store. The value comes from the hint of a gateway that has not applied the merge, and the overlay holds no merged writes. | No hint is used on a fenced table | `TestAfterReadIgnoresHintFromBeforeMerge` |

Four more, in the control plane, are in [two-planes.md](two-planes.md). One of them let two members diverge, and was noticed only through
its consequences, so the `control_state` checker was added.

None of them was in the design's rules for grants, fences or merges. All were in the parts that the abstract model had left out.

## Wrong guesses in the harness

- **Minimum rule on duplicates.** The oracle required every write receipt to meet the table's minimum rule. The design looks up the
  request ID before admission, so a resend after a membership change was rightly answered under a rule that had become weaker. The check
  now applies to the admitting call, and `docs/guide/guarantees.md` states the exception.
- **A wiped joining member.** The injector treated it as harmless, because it is in no majority. Its promotion was already in the Raft
  log, so two of four voters were empty, which is outside the assumptions. It now counts as damaged (1 seed in 60,000).
- **A log grant can commit after its only disk is gone.** With two data nodes, the leader proposes the grant for itself alone and is
  wiped. The failover then waits for `recover`, even if the leader never used the grant, because nobody can know that. The injector
  cannot see proposals in flight, so these seeds are counted and end early (17 in 40,000).
- **An old image from before a membership change** (seed 1280097 at 52f8e63, 1 in 41,800). A node was added to three, and one of the three then got an image
  from before that. Two of its three peers had newer stamps, so the injector allowed it. But the image and the third peer, which had
  been down throughout, were a majority of the old membership, and elected a second leader for epoch 2. To them it was a restart
  with one node down, so no protocol can tell. The assumption in `docs/guide/guarantees.md` was too weak: it must hold in every membership
  since the image. The injector now checks that.
- Clients resent a gateway's generated ID before any reply had told it to them. No real client can, and the rule for fenced tables
  relies on that.
- A final read saw an expiry that had committed but was not yet applied, so the oracle did not know of it. A last write now follows.
- A client's resend kept its old gateway tag, so the oracle matched another call's receipt to it.
- The final requests went to a table that a late command had dropped, or to no node while the only gateway was restarting.
- **No gateway for the final requests** (seed 51579, 1 in 102,000). Both data nodes began a shutdown just before the heal. The wait
  after the heal covers the stop but not the restart, so the harness dereferenced a nil node. It now waits for a gateway, within the
  same timeout (`TestFinalRequestsWaitForGateway`).
- **Two nodes absent instead of one** (seed 97893, 1 in 102,000). Of four members, b2 was down. The controller a1 applied b2's deletion,
  and was killed 0.5 ms later, before the other two learned of the commit. The harness never restarted a deleted node, so with a1 cut
  off it required service from two of the four members that they knew. This is the window after a deletion in
  [two-planes.md](two-planes.md), and it remains: closing it needs a Raft configuration that takes effect on append. The harness now
  restarts a node while it is `Departing`, under the same check and timeout, and `docs/guide/guarantees.md` states the window
  (`TestRestartedDepartingMemberRestoresMajority`).
- **A forgotten destroyed disk** (seed 52877 at `7bf8ece`, and 2 of 320,000 at `23ab9a7`). A node got an image of its replaced incarnation, and then one of
  its current incarnation. The first reset the harness's record that a disk had been destroyed, so its operator never ran `declare-lost`. The fence was
  right to wait (`TestRepeatedImagesLeaveTheFenceToTheOperator`).
- **An image that nothing refuted** (seed 511682 at `23ab9a7`). Before any member had published a state, "refuted in every membership" was vacuous. The
  harness then awaited the replacement of a valid disk. The same image is now injected as a rollback.

## The two restrictions of the injector

An image no longer needs to be refuted unless another disk is damaged too. In seeds 300,001 to 303,000, 8 restored an unrefuted image from before a removal.
The heal no longer starts a departing member: that happens only after the others have failed to serve for 10 s, and only if they provably need it. In those
seeds, 46 waits for an absent member ended with its return and 63 with `declare-lost`. `simulate` counts the seeds that ran every check, 2,993 of these.

## Review of hints

In their first version, the overlay kept applied writes for 100 ms to cover what a gateway's store lacked. A model-written review went through spills, aborts, merges, expiry, dropped tables, rebuilds and epochs.
It concluded that no answer could be wrong, because the lift of a fence waits for every accepted hint. It missed the `AFTER` read above,
which is served while the fence still stands; 4,000 seeds missed it too. It found four defects of resources:

| Defect | Fix |
|---|---|
| Hints were accepted down to the last eviction, and each held the eviction there. One busy gateway whose store had stopped could grow the overlay until writes were refused | The limit for hints rises with time, whatever was evicted |
| A spill needs the overlay's first write to be unapplied, which the retention prevented while the apply advanced | The retention ends when the overlay exceeds the spill budget, or half of its limit |
| Each fetch of a merge waited for the retention, 100 ms | Fetches wait for the apply; only the lift waits longer |
| A write in the overlay kept its batch allocated, with up to 128 KiB of hints that no budget counted | Writes are copied out of a batch that is mostly hints |

The retention was then replaced by a table of each key hash's last write, because a batch that had waited lost its hints exactly under
overload. That removed the first three defects with their fixes. A second review found nothing in it. Of its six safeguards, 800 seeds
detect the removal of three. The others need a gateway that lags across a merge, or a table name that is used again, and have directed
tests. After the change, the test of `AFTER` still passed but no longer reached its safeguard, which only the mutation showed.

## What removing safeguards showed

Five removals were at first detected by nothing in 800 seeds or the 29 cases: eligible nodes of a grant, the promise after a restart,
abort records in a merge, the catch-up condition of a new incarnation, and the stamp before a truncation. Each now has a directed
test. About a quarter of all removals are caught only by directed tests within 800 seeds, so a clean random run is weak evidence for
those races. Skipping aborted orphans seems not to be needed for any promise, since their clients had `UNKNOWN`; its test checks the
design's rule directly.

One batch of results was invalid: the unmodified code failed, so every mutation looked detected. The tool now checks that first.

Without the epoch check on messages, a sender looped on an index inside a frame, within one call, and the run grew to 117 GB. The
simulator now fails a seed with a million pending events, and the tool limits each mutated program to 4 GiB.

## Seeds after routers' streams and credits

| Commit | Seeds | Failed | Cause |
|---|---|---|---|
| `5e5499b` | 228,800 | 0 | |
| Before `3f533a4` | 1,500 | 3 | A resumed conflict hid the write under its ID, so a resend ran again. Fixed |
| `f740561` | About 160,000 | 32, such as 12421359 | `session_order`: the simulator's admission split one session between its users' queues. With only that file of `de415bc`, all 32 pass. The server's own guard for a change of user is not simulated |
| `c59d2b9` | 144,000 | 1: 13488975 | **Open.** `replica_state` finds a row of a dropped table. The drop seems to commit 16 ms before the check, with 15 ms between groups, so the check may precede the catalog entry. That is not confirmed |

**Open:** the injector never rolls back a node that meets a log grant alone. Without that restriction in `toleratesAbsence`, 24 of 3,000 seeds of an earlier tree reached
the case. Seeds 375, 2518 and 2694 failed `apply_order`, and are not diagnosed. Seeds 1874 and 2045 failed `session_order` between two users, like the 32 above.

## A final check ahead of the leader

Seed 13488975 at `c59d2b9` found a row of a dropped table. The drop committed on the witness 16 ms before the final check, and the witness was 15 ms from the leader,
which had not logged it yet. The oracle compared the stores with the latest control state of any member, so it was wrong. The harness now first requires every store to
apply each drop, within the progress timeout, and then compares every row as before (`TestFinalCheckAwaitsADropThatTheLeaderHasNotSeen`).

## 104,000 seeds at `af2674b`

Eight failed. Two were [a lost write](rollbacks.md#a-rollback-and-a-wipe-under-the-same-fence) and [a wrong read](inherited-writes.md#rollbacks-of-a-sole-holder-in-the-simulator).
With only these corrections applied to that commit, all eight pass.

| Seed | Error of the harness |
|---|---|
| 20103270, 20800704 | A later image brought back a store that had applied reverted frames. They now count as applied again |
| 21600063 | A removed node held a sole holder's destroyed frame. Only the nodes of a log grant count as a second copy |
| 21202332 | A run that ended before `recover` took a write for destroyed, although a node had stored it again |
| 20704660 | A wait named the absent node and one that was starting. It is now judged once it names no running node, within the same timeout |
| 20806364 | The rejected disk of a departing member did not count as lost, so service was required from two of four members |

Seeds with frequent membership changes found a failover that never ended: a delayed command opened a log grant for a member that had since been deleted. A grant now omits such members.

At `b9189f4`, 106,020 new seeds had no failure. 673 of them ended in need of `recover`.

## A review of the changed checks

This review is model-written, by an author of none of these changes. It compared each with the check that it replaced.

| Change | Verdict |
|---|---|
| Reverted frames | Sound for a frame that one disk held: its writes get the checks of lost ones. It also reverted the frames after a destroyed abort record, which excused the very defect that the stamp prevents. **Removed** |
| Destroyed conflicts | Skipped the whole check of a final `CONFLICT`, and so hid a product defect. **Removed, and the [product fixed](inherited-writes.md#final-outcomes-on-one-of-two-nodes)** |
| `ErrDiverged` | Excused only for a node outside the log grants that applied a destroyed frame. It applied a prefix of one leader's order, so P4 holds, and an unnoticed divergence fails `replica_state`. The wipe is harsher than the server, which keeps the files. 1 of 9,000 biased seeds reached it. 3 failed wrongly, because the run ended before `recover` and the oracle had reverted frames that such a node kept. Its store is now compared with those frames applied |
| `check_prefix.go` | An unapplied write in the history, or a fenced intent, is rightly undecided. `isStoredAgain` took any store beyond the write's index for a holder, even after that index had been reused. **Narrowed** to writes in the history |
| `awaitsStartingNode` | As strict. It only postpones the verdict on a wait, under the unchanged timeout |
| A departing member's lost disk | Right for that member, but every node removed earlier counted too during any later change, which spared the cluster faults. **Narrowed** to `Departing` |
| The wait for table drops | Stricter: a drop that no store applies now fails `progress`, and all rows are still compared |
| `isDroppedAndLost` | It also excused a record that omitted a live table, if the table was dropped later. **Narrowed** to tables that were gone when the loss was recorded |
| `mustReport` | As strict wherever a leader exists. Without one, a list must still hold no other write, nor claim to be complete |
| `ErrUnsupportedVersion` | A mere proposal excused the stop. **Narrowed:** the finalization must have committed by the end of the run |

One of 12,000 further biased seeds (35009322) had such a node learn that a destroyed frame was committed, without applying it. It rightly reported its divergence,
so that excuse was **widened** to a node outside the log grants whose log has such a frame.

The biased seeds draw two to four data nodes, with frequent rollbacks and changes of membership.

## A second review

This one is model-written too, and covers the changes that the first one made or did not see.

| Change | Verdict |
|---|---|
| The wider `ErrDiverged` excuse (`91de2e1`) | The old one was wrong, but the new one also excused a node that stopped over an uncommitted frame, which it must drop. **Narrowed** to a frame that was committed and has left the history. Biased seed 35009322, replayed on the code that found it, still passes |
| Reverted frames in a run that ends before `recover` | Sound. Only frames in the history that such a store holds count as applied, and its rows are still compared |
| Three tests on two nodes that expected `UNKNOWN` (`1fea407`) | The promise became stronger, so they had to change. One accepted a wait or `UNKNOWN` from each of four calls, and never checked its resend's reply: **each now has one expected result.** Another lost its rollback after the reply: **`TestImageFromBeforeAnAnsweredOutcomeIsRejected` now covers `ABORTED`** |
| `StampedIndex` in the fixture of `txn` | As strict. It makes the traced index equal the safe index, as those tests assumed. The simulator covers the difference |
| Entries that write only internal tables (`4cdcb86`) | Stricter: an entry with any client's table is checked |
| The wait for credit (`dba5602`) | It adds tests, and the simulated front end stamps a call as the real one does. No check changed |

Reading the product's changes in `1fea407` and `80ed72b` found no lost write or wrong reply. `AbandonedRules` matches a rule's text, so a loss record can also name the tables of another grant with that rule.
