# Checks of 0.5.0: the test suite

A model-written check of the tests themselves, after CI had failed twice on tests that pass alone. All timings are single runs on 4 cores of a shared machine.

## Failures

| Test | Cause | Change |
|---|---|---|
| `TestOneDiskFaultAbandonsNoAcknowledgedWrite` | The race detector's shadow memory: [F604](bugs/f604-fence-stays-in-the-disk-fault-sweep.md) | Settings of the detector. Only the damaged node scrubs every 200 ms |
| `TestViolationsOfPatchesAndConditionsAreDetected` | By my reading, one mutation violates a promise more than five times, and map order chose the five examples that the report kept | A report keeps 16. Every test of the package now fails if its report omits one, so none can depend on that order |
| `TestRevokedRightEndsARoutedReadThatWaits` | `init` gave up after a node's stall: [F605](bugs/f605-init-fails-after-a-stall.md) | The product; the test is unchanged |
| `TestDeletedRowsLeaveNoText...` | A transaction of 750 rows exceeded the 2 s of its scope | Its scope allows a minute. The test concerns erasure |
| `TestUnresponsiveGatewayCausesResendsWithSameID` | The mock gateways served 142 of 400 writes a second. They also execute abandoned requests, so 27,403 resends kept the backlog above the 400 ms timeout | 30 writes a second on 4 connections. The gateway resumes only once the leader has seen a duplicate. The assertions are the same |
| The sweep of disk faults, in 1 of 105 cases under the CPU load below | The leader lost its lease after the fence had lifted, and a read was refused | The check of a row repeats a refusal with `reason=no_leader`, and no other error |
| `TestEveryMutationAppliesAndCompiles` | A new mutation was in a package that the runner did not test | The runner tests `node/admin`, which detects it |
| `TestUnknownWriteDoesNotFollowALaterUsersWrite` | Found by reading: it slept until the router should have sent a write | It waits until the proxy holds that write |

The resend test's failure was a real overload that sustains itself, of the kind of [F69](bugs/f69-overload-sustains-itself.md). The test concerns request IDs, and no longer offers such a load.

## Review of five earlier changes of tests

| Test | Verdict |
|---|---|
| `TestEveryConsumerGetsExactlyItsChanges` | As strict. Its 45 s per change is below the 60 s of `Block`, so a missed wakeup still fails |
| `TestExportNamesTheRefusedRenewal...` | As strict, but its sleep of 1 s only made the precondition likely. It now waits until the renewal of a later snapshot is refused, which proves it |
| `TestUndoneRevocationDeniesNoWaitingRead` | As strict: it adds a wait for its own precondition |
| `TestInterruptEndsACommand...` | As strict. If the interrupt overtakes the receipt, the import resolves the outcome as committed, so the output is the same |
| The sweep's semaphore | Without effect, since `TestMain` had the same limit. Removed |

## Time under the race detector

| Package | Before, s: 32 cores beside the rest of CI, with heavy steal | With the detector's settings, s: 4 cores beside other packages | What else was slow |
|---|---|---|---|
| node | 873, failing | 351 | |
| node/backup | 359 | 73 | Each open of a log tried every one-byte correction of its unwritten headers, 40% of one test. It now skips zeros, and the tests run in parallel |
| respserver | 195, with a timeout of 61 | 139 | |
| overload | 107 | 98 | Its model is computation on one goroutine. The longest test's nine cases now run in parallel |
| kvstore | 1,102 | Not shown to be shorter: a run beside the CPU load below was ended in its last two tests, after 17 minutes | Pebble enables its invariants under the detector, and records a stack for each iterator. Two tests checked their images serially, one in 112 s; they now use parallel subtests |

The columns differ in the machine's state too, so only the table of F604 isolates the settings. The limit of 8 cores for each process follows from that diagnosis, and could not be measured on 4.

kvstore is now the longest package under the detector. It runs most tests serially, and then again on the format of 0.4.0. Running the two formats as concurrent processes would nearly halve that; it is not built.

## Search for further failures

Two or three packages ran at a time on 4 cores, for much of the time beside 12 spinning processes that ran 4 s of every 8. Each ran once, and all passed but the sweep's one case.

| Mode | Packages |
|---|---|
| `-race -short` | client; under internal/: base, cli, devtools, engine without monitor, flow, frontend without its consumers package, gateway, host, router, transport, storage, node and its admin, backup, history, lostwrites and memory |
| Full | tests/cli, feed, fence, indexes, outdated, protocol, recovery, router, routine, snapshot and upgrade; client, devtools, frontend, kvstore, node, router, sim and transport |

Not run: tests/cluster, tests/stockclients, tests/web and tests/knownbugs, and `.ci/run` as a whole.

On 2 cores, the simulator's package passed in 12 minutes with 914 s of CPU time. `go test ./...` runs a second package beside it, so the README's timeout of 20 minutes leaves little room. The whole command was not run on 2 cores.
