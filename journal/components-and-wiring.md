# Components, one wiring, and scripted tests

**Problem.** `control.Node` had every method of the control plane, and any of them wrote any field. The server and the simulator each connected the
state machines. `engine` and `merge` were tested almost only through the simulator.

**Method.** As for the [package tree](package-tree.md), each step compares the traces and message digests of seeds before and after. Half start at
1, and half at 36,500,000, where upgrades and pacing occur.

| Step | Seeds | Result |
|---|---:|---|
| Split `control.Node` | 400 | Identical |
| `node/wiring`, with the simulator's earlier posting rules patched in | 200 | Identical digests. 23 traces print another type name |
| One rate limiter; hints and snapshots out of `txn.Sequencer` | 200 | Identical |
| Names, parentheses, statements and line breaks, in two passes | 120 and 200 | Identical |

## The control plane

`Node` keeps 28 methods: the interface, the dispatch and the construction. Its 15 components hold pointers to those that they call, without a cycle.

| Option | Decision |
|---|---|
| Each component points back to `Node` | Rejected: any of them could still write any field |
| A package for each | Rejected: they share one message layout, the phase and the deadline, which would all be exported |
| Each embeds `localNode`, the shared state, and lists its other dependencies | Chosen. The calls in the other direction are one interface of four methods and three callbacks |

State that must start anew (a lease, a controller's term, a seal, a candidate's measurement) is an embedded struct, so one assignment still resets it.
The old `diskWriter` was three things: the stamps, the Raft messages that wait for the disk, and the one write in flight.

## The wiring

The two copies had diverged in three ways. Only the server merged log reports, kept lease renewals from the gateway, and gave a witness no
lineage. The simulator now runs the server's rules, so every seed takes another course. 2,000 seeds from 36,600,000 then passed.

Three directed tests failed. Each was run with scenario seeds 1 to 24, to tell a defect from a race in its set-up. No assertion changed, and a
second model checked the changes.

| Test | Cause | Failures: old wiring, new wiring, corrected | With the safeguard removed |
|---|---|---|---:|
| `FrameTimeRunsAtHalfSpeed...` | A simulated clock jump fires no timer. Each log report used to wake the control loop | 0, 24, 0 | 24 |
| `BacklogIsSharedAmongTheRelays` | The prompt relay sometimes confirmed each frame before the next, so there was no backlog | 6, 6, 0 | 24 |
| `ProofOutlastsAnEpoch...` | The replica sometimes got the write without a directive. It stayed uncertain, and the failover rightly waited | 4, 3, 0 | 24 |

A wrong first correction of the last one waited for the replica to be complete, which in those seeds gave it the frame that it must lack.
The other directed tests run with one seed, and may have such races too.

A changed course can also make a test pass without reaching its case. So each of the 89 mutations that [only directed tests detect](safeguard-removal.md)
was run against the tests on record: 81 were still detected by them, and 5 by another test. For `old_image_refutes_image`,
`epoch_start_resolves_inheritance` and `one_slow_link_is_no_congestion` none of the tests tried failed, and each now has a unit test. The first was
already undetected before this change; the other two were not checked there.

## Scripted tests

| Package | Statements covered without the simulator | Set-up |
|---|---|---|
| `engine` | 22% before, 85% after | Three engines and a gateway in lockstep. The test begins the epochs, and withholds leases, confirmations or grants |
| `engine/merge` | 17% before, 96% after | A merger, three reporters and scripted orphan logs |

Coverage misled: at 93% the merge tests detected only 15 of the package's 25 mutations. Eight more tests detect the rest.

The check that each mutation applies compared only the original text. The replacement in `check_omits_self` named a function that had moved, so
that mutation could not run. The check now type-checks every result.

## Logic written twice

With imports and declarations masked, a search for six equal lines found no production logic. The repeats had different shapes.
Five routines dialed, set up TLS and interrupted a handshake: now `dial.Open`. Their logins stay apart, since they speak different commands and classify
errors differently. Five computed the next allowed time of a rate: now `pacing.Limiter`.

## Statements

A throwaway program split a parallel assignment where type information showed that no later operand can see an earlier target. It left the swaps, and
those with a call that it could not prove harmless. `respserver.Server` and `kvstore.Store` were not split.

## Speed

`BenchmarkLeaderLoop` at 90,000 writes/s, alternately on two cores of a shared machine, in ns of the loop per write. The runs vary by more than any
difference, so they exclude only a large loss.

| Step | Before | After |
|---|---|---|
| Rate limiter and sequencer | 5,289, 5,180, 6,937 | 4,233, 7,167, 5,032 |
| Names and statements in the data path | 6,555, 7,828, 5,142 | 6,310, 6,021, 7,731 |
