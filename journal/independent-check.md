# Independent check

A model-written review, by a model that wrote neither the product nor the first version of the [fault suite](fault-suite.md).
The question: does the clients' record really test each promise of the design and the documents? Current figures are in
[docs/internals/testing.md#fault-suite](measurement-log.md#earlier-correctness).

## Promises and their checks

"Added" marks a check that this review found missing.

| Promise | Source | Check on real processes |
|---|---|---|
| A receipt states a rule that was met, with matching flags | P1 | Suite: the rule is evaluated on `confirmed_by` |
| It names the earliest step met | Commands | Added, for receipts with a majority |
| `confirmed_by` has the write on disk | P1 | Suite: the log of every stopped node. Added: it never spans a partition |
| A majority write survives the loss of any minority; the table of rules against failures | P1, Guarantees | Added: `destroy-group` and `destroy-minority`. The suite had destroyed one disk at a time |
| No commit below the floor; a failed write has no effect | P2 | Suite: markers and reads. Added: no `ABORTED` for a resend of an acknowledged write |
| One leader, and only it degrades | P3 | Suite: one leader per epoch, none while isolated, epochs in real-time order |
| Replicas apply in order, without gaps | P4 | Suite: local reads of three keys and a counter; `verify`. Added: the final rows |
| Only permitted writes are lost, and `LOSSES` and `AWAIT` name exactly those | P5 | Suite. Added: synchronous weak rules; a removed node's disk excuses no loss |
| A leader that was cut off or restarted loses nothing | README | Suite: a loss needs a wipe in its own scenario. Added: final rows after a merge |
| Strict serializability | Design | Suite: replay in log order, real time, Porcupine. Added: only its own epoch reads, or conflicts with, a lost write |
| `STALE` and `AFTER` | Commands | Suite, for `RANGE`. Added: `GET`, `AFTER` on a fenced table, `AFTER` a lost write |
| `in_doubt` lacks only what a fence awaits | Guarantees | Added; such reads had no recency check |
| At most once | Design | Suite. Added: no exemption for `write_while_fenced` |
| IDs are kept for 5 minutes | Commands | Added: resends up to 260 s later. The rest of the period has only the store's unit test |
| Pipelined commands keep their order | Commands | Suite, with one scope per connection. Mixed scopes: simulator only |
| Atomic transactions across tables, `TTL`, `CHANGES` | Commands | `TestBookingsExpiryAndChangeFeedAgreeUnderFaults`, with the suite's scenarios |
| An empty or old disk rejoins by itself; a lost group needs no action; membership changes | Operations | Suite: the cluster must recover after each scenario |
| Failover and SIGTERM are only a pause for other nodes' clients | Commands, Operations | `TestFailoverLosesNothingAndCausesNoErrorOnSurvivors`. The suite reports gaps and errors, and sets no limit on them |
| Minimum rules, refusals on a fenced table, the wait for `declare-lost`, clock drift | Guarantees | Not in the record: simulator and unit tests |
| Damaged or full disks, restore, rights, limits, HTTP | Operations, Commands | Not in the record: `internal/node`, `internal/frontend/respserver`, `internal/frontend/httpapi` and `tests/cli`, without random faults |

The largest gap was not in the checker. Keys were replaced every 16,384 requests, which is 0.3 s at the full rate, and the final scan
read only the markers. A merge takes longer than that, so at the full rate nothing would have read a row that a merge had changed.
Now half of the colder keys last 32 times as long, and every row is read at the end.

## Does the checker detect violations?

`TestEachViolationIsDetected` alters a valid history in 47 ways. In addition, 18 safeguards were removed from a copy of the product, one
at a time, and the suite ran the relevant scenarios for 25 s on five data nodes at 1,500 writes/s.

| Removed | First detected by | Violations |
|---|---|---|
| Confirm only after the write | Log audit | 210 |
| The receipt names the step met | P1 | 14,140 |
| Request ID lookup; retention cut to 5 s | At most once | 1,789; 387 |
| Lease check | P3 | 520 |
| Fences; orphan logs; a grant for weak rules | P5 | 417; 414; 12 |
| Tombstones under a fence | P4 | 1 |
| A merge changes only older keys | Serializability | 4 |
| The `in_doubt` flag; the `STALE` bound | Serializability | 239; 129 |
| `AFTER` waits for the apply | P4 | 718 |
| Dependencies; a refused resend becomes `UNKNOWN` | P2 | 18; 8 |
| A fenced table refuses a resend | At first nothing. At most once, in 90 s, after the workload began to resend orphans | 2 |
| A resend does not overtake its pipeline | Nothing at a pipeline depth of 4. Pipeline order, in 60 s at a depth of 32 | 10 |
| Peers' stamps refute an old disk | Nothing: in the run inspected, a second safeguard, the acknowledged Raft index, rejected the disk | 0 |

Four of these gave at most 10 violations and one gave none, so a short clean run says little about merges and resends. A second
execution of an unconditional write is also invisible unless a client saw the first one, because both write the same marker.

## Test changes made after a failure

| Change | Verdict |
|---|---|
| `checkLeader` accepts a later leader in an inherited receipt | The first version skipped those receipts, and was weaker. Since 5d82113 the node must have led while the request was in flight. Accepted |
| Repetitions under `write_while_fenced` | Weaker, and against the design's promise. The product is fixed (a44ee00), and the exemption is deleted |
| No log audit of a disk that the suite replaced | As strict: the node's own log is audited just before the wipe |
| `UNKNOWN` from `node remove` | Stricter: every other error now fails at once, and `status` must show the removal |
| The dashboard test clears the degraded flags | Weaker: a badge that ignored the flags would pass. The test now sets them both ways. Whether a busy machine restores a 20 ms scope is a matter of speed; the monitor's own tests cover restores |
| Oracle: a read of a lost write whose resend failed (a885124) | Too wide: any error of a later leader excused it. Now only `CONFLICT` and `ABORTED`, which alone speak for earlier attempts |
| Oracle: minimum rules apply only at admission (4ad858e) | As strict for admitted writes. The design looks up a duplicate before admission |
| Harness: wait for a running gateway; restart the final requests after a table drop | As strict: both keep their timeouts |
| Injector: a removed node's disk counts as destroyed until the removal is complete | Fewer faults, all excluded by the assumption of a surviving majority. Accepted |
| Injector: an old image must be refuted in every membership since (f20e6d8) | Fewer faults, after a seed on which two members' states differed. No reachable member could refute that image, which the design excludes. Accepted as a stated limit, not as a fix |
| Simulated clients resend a generated ID only after `UNKNOWN` | As strict: a real client cannot know the ID earlier |
| `TestRequestRetentionIgnoresClockJumps` flushes before counting | As strict: same bound, and it fails if expired blocks are not deleted |
| The booking test trains a dictionary first (2e9f336) | Stricter. Without it, two inspected runs trained none; seven runs of the earlier test passed |
| `TestMembersAreReplacedOneAtATime` waits for the removed member | Weaker, by 20 simulated seconds, and unnecessary: the wait took 0 s. The immediate assertion is restored |
| `TestLeavingMemberStaysWhileNeeded` expects a second removal to be refused | Stricter |
| Two client tests set `DisableProbes` (379485a) | As strict for the reply timeout, but four other failures lost their test with default options. Those use probes again |
| The hint tests after 207b95c | Two tests went with the overlay retention that they bounded. The remaining one also requires that a write to another key keeps a hint valid. The simulator's directed tests are unchanged |
| Harness: wait for a gateway before the final requests (c84fb97) | As strict: the wait has the progress timeout |
| Harness: restart a departing member (4bc45bc) | Weaker for availability, equal for safety: service is no longer required when a departing member and another are both down. Accepted as a limit that the guarantees state. Judged from the diff alone |

## As a new user

From a fresh clone, as an unprivileged user on 2 shared cores, `go run ./cmd/quorate dev` was ready after 220 s of compilation, and
`go test ./...` passed in 9 minutes. Binaries installed from a source archive and from a git URL ran outside the checkout, and the Go
example built as a separate module. 25 altered forms of `cluster.toml` and 40 of an import file caused no crash and no misread.

| Snag | Outcome |
|---|---|
| The README had no install command. Its `--scope all` example gives `ABORTED`, not `REFUSED`, if it follows the pause at once | Reported for the README |
| `"ttl_seconds": 900.0` was rejected with the name of a Go type | The message names the field and the expected type |
| CI skipped redis-py | It installs Debian's 4.3.4, and fails without one |

## Findings in the product

- For 30 s after a node's disk had stalled, a switchover to it ran an election that chose the old leader again. One retrying client
  caused 108 epochs in 12 s. It showed only in the report's count of epochs. Fixed in 26259b9.
- In the 30-minute run, restarts took either 2 to 7 s or 12 to 25 s, and `kill-all` stopped writes for up to 27 s. The first guess,
  loading the request IDs, explains only the 2.5 s that copies of a store needed. In a slow start the only busy thread was a
  compaction: Pebble can begin one inside `Open`, and then waits for it. Short runs have too little data to show this. 4b2cbcd starts
  compactions after `Open`; in a 9-minute run with it, the longest of five such gaps was 6.2 s.

No run violated a promise: the 30-minute one, and 12 of 2 to 9 minutes on two to nine data nodes. One start of the booking test
failed while another process had exhausted the machine's memory for 3 minutes; a suite that ran through the same stall passed.

## Replies in 0.2.0

A second model-written check, by a model that wrote none of the changes. Its client and checker share no code with the fault suite, and
were written from the documents before it read the implementation.

### Method

A recorder sent 2,000 requests a second for 60 s through RESP, HTTP, the Go client, go-redis and the command line, to nine data nodes with
a witness and to three, with and without users. Each transaction also added 1 to a key of its own. A tenth of the keys mixed `ALL CLUSTER`
writes into the others, and another tenth had weak rules. Requests were duplicated, cancelled, and reused by the same and by another user.
Every 3 to 4 s came one of 15 faults: the leader killed, stopped, paused, frozen, partitioned or an hour off, also while a replica was down; a
frozen replica; all nodes killed. The final change feed served as the order against which every reply was checked.

| Promise | Check |
|---|---|
| At most once; one outcome | Each own key is 1. None exists after `CONFLICT`, `cancelled` or only definite errors. One write and one first receipt per user and ID |
| Receipts and `OUTCOME` | The write is stored at that position with those results. The rule is a step, and `confirmed_by` meets it |
| Strict serializability | Conditions and sums follow the predecessor. Order respects real time. Each `CONFLICT` and read matches a state of its interval |
| `STALE`, `AFTER`, pipelines, `TTL` | Their bounds |
| The feed | A consumer that changed nodes during the faults saw a prefix of the final feed, which has every write and yields the final rows |

Seven runs before the last fix had 1.03 million attempts, 654,000 commits and 479,000 reads under 115 faults. Apart from the feed, below, they
showed no violation. About 265 directed checks covered the steps that had broken 0.1.0 and variations of them, redis-py, ioredis and
node-redis behind a proxy that drops a reply, and waiting writes beside reads, conflicts, `CANCEL`, expiry, backups and five kinds of
failover. Attempts held for 400 s in a paused node and for 1,100 s in a frozen one, with default settings, had no second effect. A cluster of nine was
upgraded from 0.1.0 under load, after a stop and after a crash; all 6,456 and 6,432 IDs replayed their receipts.

At fc97720, with the fixes below, two runs (292,637 attempts, 184,844 commits, 34 faults) had no violation. The directed checks passed, without
the two long holds, and so did 5,000 further seeds.

### Findings

| Finding | Outcome |
|---|---|
| The feed omitted an acknowledged `ALL CLUSTER` write if a later write replaced its key while it was suspended: 216 to 364 in a run | Writes to one key [keep their order](waiting-writes.md) |
| An administrator who had been dropped could drop a table through a node whose partition ended 5 s later | The control group [checks the author](revocation.md) |
| A resend after its table or scope was dropped got `ERR`, which says that it had no effect | It gets the first outcome. Nothing records a dropped scope's floor, so the receipt waits for every node |
| A read was resent after a later write of its connection whose ID had been forgotten (1 of 5,000 seeds, with a retention of 1 s) | The gateway's query carries the write's age |
| A frozen, deposed leader acknowledged `IFABSENT` under `ASYNC` for a key that its successor had written, in 4 of 4 trials on a table with `write_while_fenced` | Open; see the exceptions below |
| For one retention after an upgrade, another user's other operations under an ID of 0.1.0 get its receipt, if they have as many `ADD`s | Open, and in the changelog. The user was never recorded; the keys are in the log while that is retained |

### Changed tests

| Change | Verdict |
|---|---|
| `isLateReplyPermitted`, and the check of two leases | Wider than the proof: one stopped clock excused every leader, and a jump excused majority receipts. Both are narrowed, and 5,000 seeds found nothing behind them. The allowance still lasts to the end of the run |
| `isLateOrphan` | Sound for merged writes on fenced tables. It does not ask whose clock stopped; the row above does, for each that is acknowledged |
| A reused ID beside a merged write | Wider than the proof: it excused a reuse after the merge too. Narrowed |
| The fault suite's frozen leader | Exactly the documented exception: one node, one lease, and no receipt but `ASYNC` |
| A replayed `CONFLICT` matches a state since the first attempt | Sound, and it must also equal the first reply |
| `OUTCOME` may deny a write older than the retention | As documented; `at_most_once` has no such allowance |
| `isRaisedFloor` | Stricter overall: resends and `AWAIT` had been exempt from the minimum rule |
| Case 11 also writes the table that it checks | Necessary, since a check of another table is no longer merged. It still merges a dependency across tables |
| The store's retention test | Stricter: records must last longer, and the window for their end is still 30 s |
| The gateway's resend horizon | As strict. The leader now decides, and the simulator holds attempts beyond the retention |
| Client, RESP, HTTP and configuration tests | As strict: new fields, messages and IDs. The tests of `MULTI`, the request index and fenced writes have successors |
| `hasLostScope`, added by this check | Only a resend whose scope no longer resolves may name `ALL CLUSTER` outside its steps. No one else has reviewed it |

### Exceptions and assumptions

| Item | Could no implementation remove it? |
|---|---|
| No rule outlives its copies; `in_doubt`; IDs are finite; two clocks that disagree; one member's clock; nodes do not lie | Yes: the information does not exist |
| `UNKNOWN` without a majority | Yes. The journal had no proof: the entry may be on nodes that elect a successor, and the abort cannot reach them |
| A reused ID on a fenced table | Yes, given that other tables stay writable |
| Reads of writes that are later lost | Only if a client must read its weak write while no majority confirms. Reads could wait for the safe index. The journal has no entry on this |
| A waiting write commits after a crash | Only for acknowledgements after one round. [Its entry](inherited-writes.md) names a second round that removes it |
| A deposed leader's `ASYNC` receipts | Only if `ASYNC` waits for no message. One other member's clock would remove it, as for `STALE`; an isolated leader could then acknowledge nothing |
| At most one wrong clock | For expiry, a majority of wrong clocks cannot be noticed. `STALE` reads could avoid clocks at the price of default reads |

## Disks in 0.2.0

Model-written, by a model that wrote none of the code that it checked; it then wrote the fixes below. Its client, file damage and checker are
a Python program outside the repository, which uses `quorate dev` and `quorate fault` only for processes and links.

### Method

Clients on every data node offer 1,000 writes a second in total, race for keys with `IFABSENT`, and read the latest confirmed key. The
clusters have 9+1, 5, 3+1, 3, 2+1 and 1 nodes. Some keep 1 MiB of log, so that a damaged store cannot be replayed.

| Promise | Check |
|---|---|
| A confirmed write survives one disk fault | Every receipt's row is there at the end and in each read; no refused or aborted one is; `verify` is `identical` |
| One leader | No position and no contested key has two receipts |
| The cluster waits and says for whom | `status` names the nodes, and `declare-lost` on them ends the wait |
| It does not wait without need | Rolling restarts, SIGKILL of all nodes with the documented number staying down, SIGTERM with a minority down |
| A sole copy is merged or reported | The rows appear, or a fence stands and `AWAIT` answers `LOST` after `declare-lost` |
| No node exits at every start; set-aside files go | All members become ready, and `rejected-*` is gone within 40 s where nothing was lost |
| The scrubber finds damage | The running node logs it within 45 s |

One file is flipped, overwritten, zeroed, truncated, deleted or replaced by an earlier copy, on a killed, stopped or running node. Whole
directories return from running or cleanly stopped nodes, across removals and additions, or after a start on an empty one. Most trials put that node in
a bare majority first, and restart it on the other side. SIGKILL keeps the page cache, so this is no test of `fsync`.

About 1,000 trials had 2.1 million receipts. The last pass, on 31ef61b, had 44 clusters, 344 trials and 720,198 receipts: 41 passed, and
three of two data nodes ended in need of `recover`, before their final check. No run lost a majority write or had two leaders.

| Steps | Result |
|---|---|
| A recent image, or a flipped, overwritten, zeroed or truncated last record, on the node that two majorities share | 144 of 144 waited for the holders. 106 named them as `awaited`; 38 listed them as unreachable |
| An image from between two removals, with the removed nodes | 4 of 4: only the current side acknowledged |
| SIGKILL of 9+1 with two or three staying down | 8 of 8 resumed, in 0.4 to 1.0 s (rough) |
| A flipped bit in the last record of a sole `ASYNC` copy | 12 of 12 merged |
| Eight wrong bytes there | 5 of 8 fenced and reported. **3 lost five writes each without a record** |

The checker changed after failures in four ways. Two scenarios asked for a majority that their topology did not have, and use weaker scopes.
Damage to the control file that the next save overwrites need not be found. The wait for `recover` is a result of its own.

### Findings

| Finding | Outcome |
|---|---|
| A node was removed and added again, and then got an image from before. It rejoined under its new ID, but its links stated the old one, so it stayed unreachable | Fixed |
| `verify` found a damaged blob file, and no repair followed | Fixed |
| The scrubber missed a deleted manifest marker and, by reading, a manifest that ends early at a record boundary | Fixed |
| Pebble deleted tables after damage at its manifest's end, which on one node are the only copy | Fixed: the store is set aside whole |
| By reading: a tail with an unreadable header and no spare was deleted while a fence awaited it | Fixed where the stamp shows it |
| By reading: after a failed sync without direct I/O, the log was read from the page cache | Fixed, without a test |
| When only `recover` could help, `status` asked for unreachable nodes although there were none, and a single node gave no reason | Fixed |
| With two data nodes, one absence and one fault on the other need `recover`, even if only majority writes were sent. If the store was the fault, `recover` omits the writes in the set-aside log | Open |
| Writes after an uncorrectable gap are not merged | Accepted: they stay in `rejected-*`, and the loss is reported |
| A read error in a log file stops the node | Accepted: nothing is deleted or confirmed |
| The scrubber does not read `origin` | Accepted: the next start writes it again |

### Changed tests

| Change | Verdict |
|---|---|
| `TestFailoverWaitsForPromises`, `TestRestartedMemberKeepsItsPromise`: nine data nodes | As strict: both fail without either of the two waits for a promise |
| `TestDeletedMemberStays...`, `TestNodeJoinsMajority...` declare a node lost; `TestCase06` restarts two | The new wait requires it. The first still fails without its safeguard |
| `TestIneligibleNodeDoesNotMeetGrant` waits for a catch-up | As strict: it fails without its safeguard |
| `TestCase11` also writes the table that it checks | Required: such a write otherwise gets no table grant now. The assertions are the same |
| Case 23, `TestWipedNodeIsAwaitedUntilDeclaredLost`, `TestRestartedDeparting...` | Stricter |
| The snapshot test cuts a member off instead of restarting it | As strict: it still requires a snapshot |
| Two log tests flip two bytes; two node tests truncate | As strict, since one byte is corrected. `TestOneDiskFault...` flips every file |
| The request index's bound is 100 bytes an ID instead of 32 | Looser; it uses 40 at that size. It also requires expiry and few false candidates now |
| Oracle: no loss record is required after a rollback | Too wide: it included rollbacks that the disk check rejects. Narrowed; 5,000 seeds showed no new failure |
| Oracle: a run that needs `recover` is checked up to its first undecided write | Stricter than no check. It took a resumed write for a lost one (seed 702486), and now uses the later position |
| f20e6d8 | Undone for one faulty disk. It remains beside a second one |
| 4bc45bc | Undone as far as possible: the departing member restarts only after service has failed, and only if the wait is unavoidable |

### Exceptions and assumptions

The proofs in [rollbacks.md](rollbacks.md) hold for the wait after a crash, the one peer after a clean stop and a removal's interval. "No rule
outlives all of its copies" needs none. Three items are choices, which another implementation could narrow:

- **A loss without a record** is proven for images and zeroed records. A last record with a valid header and a wrong payload is a trace: a node
  could report it, and a loss record for a write that was merely torn would be true as well.
- **Two data nodes.** The other disk has every majority write, so `declare-lost` could elect it and record the loss of the weaker ones.
- **One rollback at a time.** Some limit is unavoidable, but two could be tolerated at the cost of availability.

## After the last fixes of 0.2.0

Model-written, by a model that wrote neither the product nor the two checks above. It repeated both, unchanged, on a loaded machine.

| Check | Size | Result |
|---|---|---|
| Replies, at f00ebff and at 92a4ccb | 576,352 attempts, 362,183 commits, 63 faults; 270 checks each | All passed. The frozen leader's false `IFABSENT` receipt under `ASYNC` remains, in 8 of 8 trials |
| Disks, at 92a4ccb | 44 clusters, 362 trials, 718,060 receipts | 42 passed. Two of two data nodes and a witness needed `recover`, before their final check. The scrubber still ignores `origin` |
| Added: eight wrong bytes in the last record of a sole `ASYNC` copy, killed at once | 12 trials | One was fenced. In 11, `LOSSES` named the index before the first lost write without `declare-lost`, and `AWAIT` answered `LOST` |

### Changed tests

| Change | Was the old test wrong? | Verdict |
|---|---|---|
| `hasLostScope` | Yes: such a resend has no steps | As strict: it accepts only `ALL CLUSTER`, and only for a write logged earlier |
| `listMinimumRules` | Yes: it applied the rules of dropped tables | As strict for tables that exist. It detects `receipt_waits_for_minimum` in a directed test; neither version does in 3,000 seeds |
| 6b718fb; the loss record for a damaged last record; untimed small searches | Too lenient | Stricter |
| 9329cd6 | Yes: it took an undecided write for a lost one | Sound. The checked history can end earlier, only in runs that need `recover` |
| `ErrReplaced` alone reveals no rollback | Yes: a test builds the same disks without the write | Slightly wider than its proof: it asks for a running majority's stamps at the rollback, not for what is known at the rejection. It excused nothing in 2,000 seeds |
| `hasGapAt` | Yes: an orphan log's end does not imply its earlier entries | Sound: any reporter that has the first lost index still fails the lift |
| Case 15 and `startDelayedCall` use one session | Yes, since other sessions overtake | As strict: they fail under `overlay_outlives_prefetch` and `hint_key_is_unchanged` |
| `TestStalledApply...` stalls the apply itself | Yes: a waiting write no longer does | Same assertions |
| The `TestOverwrite` tests | Yes: the old order dropped a write from the feed | Stricter: same final values, plus the order. Two fail under `overwrite_follows` |
| `store_supersedes_intent` is removed | Outdated: the code now serves recoveries | Covered: `TestRecoveryCommitsSuspendedWrites` fails without it |
| `old_stream_is_discarded` is removed | No; Case 3 became insensitive, since a `CONFLICT` is now recorded | **Weaker.** Without the safeguard, the simulator's directed tests, the engine's tests and 1,000 seeds pass. Request IDs mask a repetition, but by reading not an old batch that overtakes a resend. It needs a test |
| 250 fixed seeds | Its expected path was too rare for 100 | As strict for safety: the first 100 remain |
| `pause-past-retention` records its freeze | Yes, by the documented exception. The anomaly is real, and needs no partition | **Weaker, and wider than its proof**; see below. At most once is checked as before |

`backdateAttempt` does not ask whether the frozen node was a deposed leader. It also backdates each write through that node that ended in
`UNKNOWN` or a disconnect, under any scope and in any epoch, although the proof covers only entries of the deposed leader's epoch. This scenario
stretches that allowance from at most 2.5 s to three or four retentions. Requiring a position in that epoch would close the gap.

After this review, the allowance was limited to a frozen leader and to scopes with a step below the majority; it still does not ask for the
position. `old_stream_is_discarded` is back, with a test.

## Waiting writes, the router and leader placement in 0.3.0

Two model-written checks, by models that wrote none of the product. Each has its own clients and checker, and uses real processes.

| Check | Commit | Size | Result |
|---|---|---|---|
| Floors, suspended writes, restores, IDs, upgrades from 0.2.0 | 182f707 | 1.46 million requests, 764 faults | The command line said `REFUSED` for a committed `--id` when it could not connect. Fixed |
| The same again | 4b4a1d2 | 1.30 million requests, 450 faults | No violation |
| The router and leader placement | 182f707 | 4.5 million requests, 308 faults | No wrong answer. Four defects, all fixed: a handover fenced tables; a process's exit looked like timeouts; late half-closes were dropped; `status` erred in a one-way partition |
| 20 of its scenarios again, on quiet machines | d31b929 | | No failure |

The first detects four faults of 0.2.0, but not the missing loss record after `declare-lost`, whose fix only the project's own tests show. After one
cycle it relaxed real-time order for `ASYNC` writes that a frozen, deposed leader logs; nobody has reviewed that. The second saw up to seven delayed attempts
a run commit after a `REFUSED`, which the guarantees allow. Neither covers TLS or HAProxy.

### A second leader that was none

One of six runs of the fault suite (seed 1023297452) reported 49 receipts of a second leader. With three of nine nodes removed, b1 had handed over to a1,
which answered resends of inherited writes with three of six copies. The checker asked for half of nine. My first correction also accepted removed
nodes and three of seven; a model-written review found that. The recorded history passes the reviewed version.

### Seeds found what the checks did not

| Commit | Seeds | Failed | Causes |
|---|---|---|---|
| 23ab9a7 | 320,000 | 9 | Recent images, frame times, and errors of the harness |
| fafe561 | 240,000 | 28 | 23 aborted an acknowledged write whose new commit decision had been rolled back |
| d3c102d | 480,000 | 24 | 17 were a contradiction in the oracle; 4 aborted an acknowledged write after a table drop |
| 9844d67 | 288,000 | 0 | |
| d31b929 | 144,000 | 1 | The oracle |
| f943b06 | 144,000 | 1 | An acknowledged write that had read a suspended one was aborted |
| 03ba470 | 480,000 | 1 | Open: [a sole holder that cannot catch up](inherited-writes.md#a-sole-holder-that-loses-the-write-too) |

The decisions' first version had passed 8,000 seeds, and 288,000 clean seeds did not show the last two faults. A change of the commit protocol needs a million.

## The router as gateway

A model-written recorder used go-redis against `471c7d2`, with nine data nodes and two routers, through 34 faults in 110 s. It found no violation in 333,710 write attempts,
225,022 reads and 938 snapshots, and detected all 12 planted ones. `LOSSES` covered all 57 lost `ASYNC` receipts. The data was on tmpfs, TLS was off, and the check was not repeated
after the later commits.

## Four changed checks

A model-written review, by a model that wrote none of them.

| Change | Verdict |
|---|---|
| `recordOldImage` (28abf07) | Accepted. It lets the simulated operator act only if an older image of that incarnation has run and the fence has recorded one. It excuses no loss |
| `getExpiredHolder` (216b8a8) | Too wide: an expired fence excused writes to every table of its epoch. Now only to those of its `ASYNC` grant |
| Deferrals skip the checks of a reply (7c0b19a) | Sound only if none reaches a client, which nothing checked. A checker now does |
| The store's model called the production `selectRecord` (ed0a7e3) | Weaker: it could not detect a wrong choice among records. The model has its own rule again |

## Replica reads, lost writes, take-over and upgrades

Model-written, by a model that wrote none of the product. Its recorder and checker share no code with the project. Each transaction writes a marker, so a
final scan gives the commits and their order. The checker replays them, and compares every receipt, refusal, read, snapshot and feed page with that replay.

Six runs, from d6eb468 to 3e382c9, found **no violation** in 4.17 million calls, 425,065 commits and 1,586 faults. The data was on tmpfs, on a loaded machine.

| Promises | Scenario | Reached |
|---|---|---|
| P1 to P4, strict serializability, `STALE`, `AFTER`, snapshots, `TTL`, the feed | 9, 5, 3 and 2 data nodes with a witness, direct and through routers. Overlapping kills, pauses and partitions; old images, flipped bits, wipes of up to four of nine | 959 epochs, 101 rebuilds |
| At most once; no refusal of a committed write | Resends through other gateways, `CANCEL`, bursts with short timeouts | 42,247 resent IDs |
| Pipeline order | Pipelines across failovers | 4,099 overtaken commands in routers |
| Replicas' reads are current | 60 MB of rows, 33 MiB of caches, slow disks on replicas | 60,119 hints used, 7,144 outdated |
| P5, `losses --writes`, resubmission | A leader is cut off and wiped. Two resubmissions run across a failover, after newer puts and deletes | 2,916 lost receipts; 2,201 listed writes. Each list that lacked one said so |
| Suspended writes; a router stays with one cluster | Backup, archive and rebuild while writes wait; restores on the same addresses | 96 writes that were suspended in a backup answered `LOST` |
| A leader keeps floors possible | `ALL ORIGIN_GROUP` with `preferred_group`, and one or two groups incomplete | Writes resumed during every fault |
| Rights, two passwords, take-over, upgrade and its reversal | TLS, users and HAProxy | 90 restarts in upgrades. No direct connection to a router closed |

The checker detected each of 13 kinds of corrupted record. It also detected two safeguards that were removed from the product: the test that a hinted key is
unchanged (62 violations), and the same test for an overtaken `GET` (89).

At these rates the leader asks for no hints, so that scenario used a build with `MaxReadLoad` 0. Not covered: HTTP, the Go client, S3, `recover`, `export`, membership
changes, full disks and the loss of unsynced writes. `losses --resubmit` is slow under load: 40 s for 222 writes at worst, with a failover. If it stops midway,
its error could start with `REFUSED` although earlier writes had committed; it is now `UNKNOWN`.

## HTTP, the Go client, TLS, rebuilds and full disks

Model-written, by a model that wrote none of the product except the fixes below. Its recorder and checker use only the binary and the public Go client. Each transaction increments
a key of its own, so a final scan gives the commits and their order. Requests go over RESP, HTTP and the Go client, directly and through two routers, and are resent and cancelled through any of them.

| Promise | Check |
|---|---|
| P1, P2 | The rule is a step of the scope, and `confirmed_by` meets it without a node that was down or cut off. The write exists at its position, with its results. No write exists after a definite error |
| P3, strict serializability | One leader per epoch. Each read and conflict matches a state of the replay that real time allows |
| P4 | Local reads match a prefix. Every node's final rows are equal, and `verify` agrees |
| P5 | Only `ASYNC` receipts of a destroyed leader are lost. `LOSSES`, `AWAIT` and complete lists name them. Two concurrent resubmissions across a failover commit each once |
| At most once, one outcome | Each own key is 1, and none exists after a `CONFLICT` or a cancellation |
| `STALE`, `AFTER`, snapshots, `TTL`, pipelines, the feed | Their bounds |

| Scenario | Data nodes | Faults |
|---|---|---|
| Crashes | 9 | Kills, pauses and partitions of leaders, replicas, routers and all nodes |
| Reads, without and with `parallel_reads` | 5 | A frozen leader and router resume behind a partition, with reads in their sockets. Old images, wrong clocks |
| Handovers | 5 and 4 | Switchovers and SIGTERM with `all` writes in flight, also with a slow replica or a kill meanwhile. Router takeovers |
| Losses | 3 | A leader is cut off and wiped |
| Rebuilds | 5 | Wipes with 80 MB of rows, and a second failure during the copy. The rebuilt node then leads |
| TLS, with users | 5 | Disks of 500 MiB on tmpfs, filled to 0, 10 or 40 MiB on one node, a majority or all, with kills meanwhile |

| Code | Runs of all scenarios | Calls | Commits | Faults | Checkpoints | Violations |
|---|---:|---:|---:|---:|---:|---:|
| 20bdbd4 | 3 | 3,799,746 | 783,412 | 508 | 33 | **1** |
| With its fix, which changes only the Go client | 1 | 1,130,637 | 233,248 | 168 | 15 | 0 |

| Finding | Test of the fix |
|---|---|
| **A wrong answer.** A starting node refused the handshake, and the Go client returned `ErrRefused` for a caller's ID that had committed. It is now `ErrUnknown` | `TestRefusedHandshakeIsUnknownUnderTheCallersID` |
| In an earlier run, a full disk [crashed a node](store-faults.md#a-blob-file-without-space) | `TestFailedBlobFileFailsItsCompactionAndIsDeleted` |
| Also earlier, a failover with a full majority [stopped reads](store-at-scale.md) | `TestWritesStopOnceAMajorityIsBelowItsReserve` |

The wrong answer appeared once in millions of calls, so the clean run after it says little; its test is the evidence. In each clean scenario the checker detected 11 planted corruptions.
With `trust_clocks`, it found a frozen leader's outdated reads within 15 s. Three scenarios ran on an earlier `-race` build, and one with flipped bits in the store, without a finding.
The machine was shared. Not covered: S3, backups, `recover`, `export`, membership changes, partitions under TLS and the loss of unsynced writes.
