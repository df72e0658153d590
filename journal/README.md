# Journal

One entry per design decision: the problem, the options with their measurements, the wrong guesses and the choice. Figures here are from
the commit at which they were taken; [docs/](../docs) has the current ones. The first measured version, `baseline`, is commit fa5c2ac.

Each `bugs/fN-*.md` records one bug: who found it, its cause, its fix or why it is open, and its test.

## Start here

| Question | Entry |
|---|---|
| Why does Raft not carry the data? | [Two planes](two-planes.md) |
| How does a failover know which writes may be missing? | [Lease and failover](lease-and-failover.md), [inherited writes](inherited-writes.md), [lost writes](lost-writes.md) |
| When does a scope degrade? | [Degrade policy](degrade-policy.md), [scope holds](scope-holds.md) |
| What may a client conclude from an error? | [Request identity](request-identity.md), [final errors](final-errors.md) |
| Why is every restarted node distrusted? | [Disk check](disk-check.md), [rollbacks](rollbacks.md) |
| Why do reads and weak writes ask a majority? | [Reads without a trusted clock](clocks.md) |
| What limits the main job? | [Where the time goes](where-the-time-goes.md) |
| How is a row stored? | [Store write path](store-write-path.md), [value log](value-log.md) |

## All entries

| Entry | Decision, or what failed |
|---|---|
| **Protocol** | |
| [Prior art](prior-art.md) | What other systems do, and what was taken from them |
| [Two planes](two-planes.md) | Raft for metadata only, because it would truncate writes under weak rules |
| [Lease and failover](lease-and-failover.md) | The lease's length, and who leads next |
| [Planned handovers](handover.md) | Which writes must end on the old leader, and the gap by stage |
| [Leader placement](leader-placement.md) | How a slow leader finds a better one, why a heartbeat does not show a lack of CPU, and how floors rank the leaders |
| [A default read in one round trip](parallel-reads.md) | Gateways can confirm the epoch themselves; why that is off by default |
| [Reads without a trusted clock](clocks.md) | A majority confirms reads; why no local `STALE` read is safe; what a deposed leader can still acknowledge |
| [A lease by two clocks](two-clock-lease.md) | How `trust_clocks` tolerates one wrong clock; timeouts and leases below a round trip |
| [Cluster time and expiry](cluster-time.md) | The middle wall clocks bound the time; a delete ignores versions and scopes |
| [Disk check](disk-check.md) | Peers remember each disk's progress, since an old image looks valid by itself |
| [Inherited writes](inherited-writes.md) | Commit decisions, so that a successor aborts what met no floor |
| [Fence timeout](fence-timeout.md) | How a table gives up a missing leader without an operator |
| [Rollbacks](rollbacks.md) | Every restarted node may have rolled back; the availability that this costs |
| [Waiting writes](waiting-writes.md) | Intents, so that one slow rule does not stop apply |
| [Patches and conditions](documents.md) | Edits that are pure functions of a row's bytes; reservations for large rows; what a hot row costs |
| [Secondary indexes](indexes.md) | An internal table in the row's entry; a build's progress as a row; how a query reads one state |
| [The speed of the documents workload](documents-speed.md) | Where its time goes, an order for each table, the overlay's index entries, the drain's cache misses, large data, and the comparison with PostgreSQL and MongoDB |
| [Uniqueness during a rebuild](unique-index-rebuild.md) | The old index stays as a superset of the values in use, so that new values need not wait for the build |
| [Snapshots](snapshots.md) | A log entry that every node keeps; why the applied state alone is not serializable |
| [PGD's rules](pgd-rules.md) | A commit kind selects the dialect |
| [Scope implication](scope-implication.md) | How to decide that one rule implies another |
| [Lost writes](lost-writes.md) | Listing them from the gateways, proving the list complete, and resubmitting them |
| [Gateway resends](gateway-resends.md) | What may be resent after a failover, in which order, and on a fenced table |
| [The order of a failover's backlog](failover-backlog.md) | Why a read and then a write waited twice, and which calls may pass the backlog |
| [Recovery after an outage](recovery-after-an-outage.md) | Why clients' resends outlasted an outage, and what a server keeps without a leader |
| [Request identity](request-identity.md) | User, ID and fingerprint; conflicts and cancellations as log entries |
| [Final errors](final-errors.md) | Why `REFUSED` and `ABORTED` cancel their ID, who cancels, and when nothing is logged |
| [A stalled leader](stalled-leader.md) | Replacing a leader that holds its lease but cannot commit |
| [A failing leader](failing-leader.md) | One symptom for a leader's health, and the evidence that another node would do better |
| [Exact loss records](exact-loss-records.md) | The runs of a loss come from the store, in pages |
| [Cluster version 5](cluster-version-5.md) | What the end of version 3 removed, and how old directories open |
| [Request age](request-age.md) | Bounding an attempt's age by the log, since a node's clocks can stop |
| [Package tree](package-tree.md) | Areas with import rules, and what had to move to keep them |
| [The front end's layers](frontend-split.md) | One service for RESP, HTTP and the router |
| [The evaluator](evaluator.md) | A pure evaluator, and one table of operations |
| [Read replicas](read-replicas.md) | A permanent learner, committed frames only, and one feed for each group |
| [Member roles](member-roles.md) | Voting replicas and recipients of the log |
| [Components and wiring](components-and-wiring.md) | The parts of the control plane, one wiring for the server and the simulator, and scripted tests |
| [Data plane structure](data-plane-structure.md) | One state machine without I/O |
| [The invariant of a resubmission](resubmission-oracle.md) | What `losses --resubmit` promises, and how the simulator checks it |
| [Where the feed and the archive end](feed-majority.md) | The traced index, while half of the data nodes serve |
| **Monitor** | |
| [Degrade policy](degrade-policy.md) | Policies compared on recorded traces; why a stall and a failure cannot both be handled best |
| [Scope holds](scope-holds.md) | Three designs against flapping; why the limit belongs to the scope, short stalls are only skipped, and transitions have two counts |
| [Replica faults](replica-faults.md) | The worst second under each of six faults, and its limit |
| [Advice on a timeout](scope-advice.md) | Replaying the monitor under 52 timeouts; why nothing can be interpolated |
| [History](history.md) | Samples and events that outlast leaders, without a quorum |
| [Outage intervals](outage-intervals.md) | Each leader records when no write could commit, from the last inherited frame on |
| [Hot keys](hot-keys.md) | Separate samples of operations and conflicts, at a fixed cost |
| [Table sizes](table-sizes.md) | Scanning a sample of the keys, and the biases that were found |
| [Catch-up pacing](catch-up-pacing.md) | How fast a returning replica is fed |
| [Catch-up over a slow link](catch-up-convergence.md) | Why a replica with spare bandwidth never caught up |
| [Saying why writes stop](write-outages.md) | Readiness, confirmation of commands, and full disks |
| [Admission credits](admission-credits.md) | A window for each user, which the leader scales |
| [Overload](overload.md) | Slowing closed loops and refusing open ones |
| [Overload of the server's own CPU](input-overload.md) | A fair queue of unread sockets, refusals without allocation, and admitted work first |
| **Speed** | |
| [Store write path](store-write-path.md) | A write buffer and separate values in front of Pebble |
| [Value log](value-log.md) | Stable record IDs behind Pebble, and an index that is only a cache |
| [Converting to the value log](value-log-conversion.md) | Old rows pass through the write buffer again; why blob files stay until `upgrade finalize` |
| [The value log's steady state](value-log-steady-state.md) | Garbage limits that follow the disk, and where a write's CPU and bytes go |
| [Scans of the value log](value-log-scans.md) | A block for each sorted run, instead of larger pointers |
| [Batched reads](batched-reads.md) | The size of a batch matters more than io_uring |
| [Slow requests](slow-requests.md) | One slow read delays no other connection |
| [Store reads](store-reads.md) | The row cache, and request records in blocks |
| [Request index](request-index.md) | 96 million request IDs in under 500 MB |
| [Gateway reads](gateway-reads.md) | Gateways make the leader's cold reads when it asks; the first variant collapsed on large data |
| [One rule for batches](batching-rule.md) | Why one batch in flight lost to four; what 200 routers need; why the windows stay |
| [Direct replies](direct-replies.md) | A writer for each router's link, parked streams, and frames encoded outside the loop |
| [Reads by frames](reads-by-frames.md) | A received frame replaces the query for a read's epoch, and a query asks only the fastest members |
| [The sequencer's cache misses](sequencer-cache-misses.md) | A pipeline of prefetches, whose gain shows only in a whole cluster |
| [The overlay's links expire by number](overlay-expiry.md) | An eviction touches no write and no bucket; what still bounds the leader |
| [Where a healthy write waits](leader-latency.md) | The tail is an amendment's own read; what sharing cores costs; puts under `all` are bound by the device |
| [The command line's start](command-line-start.md) | Only the selected command's parser is built; the interfaces' timings |
| [A log write without a wake-up](log-write-without-wakeup.md) | Profiles of the leader and a replica at 90,000 writes/s, and five options that were not kept |
| [The leader's loop](leader-loop.md) | Batches are prepared where they arrive, which halves the loop's time per write |
| [Value compression](value-compression.md) | Once per value, at the gateway, with trained dictionaries |
| [Small values](small-value-encoder.md) | A Zstandard encoder with a small hash table and fixed entropy tables |
| [Deleted data](deleted-data.md) | Dictionaries of structure keep 71% of the gain without users' text; backups of live keys |
| [Replication fan-out](replication-fan-out.md) | Direct copies or relays, and the batch interval |
| [A thin leader](thin-leader.md) | Rotating relays and stripes against direct fan-out, and how the leader chooses |
| [One path estimator](path-estimator.md) | The fan-out follows its slowest links; the monitor counted from receipts |
| [One state per replica](replica-state.md) | Who reads it and what it replaced; the counts of controllers and timing constants |
| [Log segments](log-segments.md) | Direct I/O, preallocation and recycling |
| [Log writer](log-writer.md) | The next write needs no pass through the loop; why writes do not overlap; commit notices; who cuts frames |
| [Background I/O](background-io.md) | What makes a sync slow; a budget of the disk's time; when to zero-fill |
| [Log directory](log-directory.md) | Pairing two disks, and why a missing one stops the node |
| [Client sockets](client-sockets.md) | A poller instead of a goroutine per connection |
| [Peer transport](peer-transport.md) | Recovery from silent partitions; raw system calls, tried and removed |
| [Event loop](event-loop.md) | How the state machines are hosted |
| [Garbage collection](garbage-collection.md) | The recurring stalls of long runs were the leader's collections |
| [A replica's wake-ups](replica-wakeups.md) | A replica's CPU by stage, a frame's steps until it is confirmed, the runtime's monitor thread, and which background work delays a frame |
| [Handoffs and the runtime](thread-wakeups.md) | Passes on the goroutine that brings the event; the sockets' roofline; why the CPU per write did not halve |
| [Idle connections](idle-connections.md) | The input's own clients took the cores; why another user's logins were closed |
| [Background priority](background-priority.md) | Long work yields until the network has been polled; why goodput dipped every 10 s |
| [Idle CPU](idle-cpu.md) | Where an idle node's time goes |
| [Large inputs](large-inputs.md) | Keeping floods and large values from starving other clients |
| [Limits on clients](client-limits.md) | Fair shares of descriptors, memory and time; idle feed consumers |
| [Limits on the leader](leader-limits.md) | Conditions on large values; shares of waiters, scopes and grants |
| [Floods of small requests](pipeline-window.md) | A window for pipelines; a rate for new scope texts; slow prefetches |
| [One machine](one-machine.md) | What limits ten nodes that share cores and a disk |
| [One reservation for work in progress](memory-reservation.md) | Bytes are reserved before they are allocated; what keeps a share of its own |
| [The memory of evaluation](evaluation-memory.md) | Edits, prefetches, expiry and builds; why gateways still resend a request whose leader has died |
| [The leader's loop on separate machines](leader-loop-on-separate-machines.md) | What its time consists of, its roofline, and what stands in the way of 3 µs and 600,000 writes/s |
| [The output stage](output-stage.md) | Frames, stripes, replies and wakeups after the pass; why polling lost |
| [The leader's reads](leader-reads.md) | The 30 ms in `prefetch`, entry lists, the zero page, and what a query and an edit still cost |
| [What the fixes of 0.6.0 cost](cost-of-fixes-0.6.0.md) | The main job and the documents workload against 0.5.0 |
| **Clients and operation** | |
| [Why RESP](why-resp.md) | Redis's protocol with other commands |
| [Delayed attempts](delayed-attempts.md) | The arrival times of 0.4.0, which final errors replaced |
| [Silent resends](silent-resends.md) | What Redis libraries resend, and why a refused resend is `UNKNOWN` |
| [Requests in sockets](client-request-age.md) | Pauses, partitions and backpressure must not keep a request beyond its ID |
| [Connection modes](connection-modes.md) | Commands after a failed `MULTI`, `SELECT` or `AUTH` |
| [Audit log](audit-log.md) | What is recorded, and how a flood is bounded without losing a change |
| [Revocation](revocation.md) | Ending access in progress, and on a node with outdated users; `LOSSES` |
| [Go client](go-client.md) | What an error means after a resend, and where its `SINCE` comes from |
| [Strict JSON](strict-json.md) | Null and repeated fields are errors; a test derived from the OpenAPI file |
| [Expiry in exports, and holds](export-expiry.md) | Absolute times by the cluster's clock; why a hold has no TTL |
| [The router as gateway](router-gateway.md) | Batches straight to the leader, without trusting the application's machine |
| [Shared links](multiplexed-links.md) | One gateway and one catalog for all users of a router; tokens instead of hashes |
| [HTTP through a router](router-http.md) | A gate for unauthenticated requests, and a node's handler after a login |
| [Router takeover](router-takeover.md) | Sockets move to the new process, because two libraries fail on any close |
| [Two passwords](two-passwords.md) | An identity is a user with one hash, in routers too |
| [Outage plans](outage-plan.md) | A prediction from the code that decides, compared with real outages |
| [Untrusted values](untrusted-values.md) | What a node checks of a router's batch, without decompressing it |
| [Router](router.md) | No credentials, one node per user, and routes that the leader retires |
| [Cluster pinning](cluster-pinning.md) | An address proves nothing, so every connection checks the cluster ID first |
| [Gateway probes](gateway-probes.md) | Leaving a lagging gateway in 100 ms; clients first collected on the leader |
| [Change feed](change-feed.md) | Cursors that survive failover and merge |
| [The feed at scale](feed-at-scale.md) | One index of the log for all consumers; partitions and their cursors |
| [Groups of partitions](feed-partition-groups.md) | One command of a router, and one write of cursors, for 64 partitions |
| [Parallel import](parallel-import.md) | A window that keeps each key's order; `--if-absent` without a new operation |
| [One memory budget](memory-budget.md) | Fixed shares and a gauge; two floods that still killed nodes; the index at 2 billion keys; the rebuild's rate |
| [Large data after the budget](large-data-after-the-budget.md) | Small nodes lack room for a complete index, and that limits their rate |
| [Indexes for ten times the memory](dense-indexes.md) | 13.5 bytes a row; the bottlenecks after that; the largest store that has run |
| [Maintenance of a large store](large-maintenance.md) | The readahead behind a rebuild's tail; scans that are bound by the CPU; where a write's bytes go |
| [Replica reads](replica-reads.md) | The leader named its cold keys, each to one replica; why the value log has replaced that |
| [The log for an absent member](log-for-absent-members.md) | Which log a node keeps, how much, and what a set `log_retention` means |
| [Rebuild](rebuild.md) | Four connections, files kept across checkpoints, and why there is one source |
| [A rebuild that ends caught up](rebuild-convergence.md) | Two holders of the log, a busy source, and key ranges from several replicas |
| [Long operations](long-operations.md) | The p99 during each, the pace of a mass expiry, and the row filter after a restart |
| [A router's CPU time](router-cpu.md) | The sockets' roofline, why io_uring gains nothing, and the cache misses that remain |
| [The gateway's windows](gateway-windows.md) | Each limit switched off in turn, why the credits cannot replace them, and why the p99 is two round trips |
| [A router's threads](router-threads.md) | Why one thread is cheaper and faster than twelve, and how a router stays on one while it keeps up |
| [A router's cache misses](router-cache-misses.md) | Prefetching cold connections and the objects of TLS, huge pages, and what a write costs with TLS |
| [CPU per write](cpu-per-write.md) | Fewer frames and applies under load, and a router without garbage; what gained nothing |
| [A hash index in the write buffer](store-hash-buffer.md) | Half the CPU per write; why huge pages lost, and what remains |
| [A filter of row keys](store-row-filter.md) | Absent keys from memory, and a slow eviction in Pebble's cache |
| [The store at scale](store-at-scale.md) | Expiry, restarts and table drops; geometries that were not adopted |
| [The store's steady state](store-steady-state.md) | Why disks filled; value layouts, partitions and the replicas' pressure |
| [Store faults](store-faults.md) | Full disks, damage and rebuilds |
| [Disk repair](disk-repair.md) | A damaged node keeps what is intact; late disks, set-aside files and the scrubber |
| [Torn appends](torn-appends.md) | A loss record for a damaged last record; gaps in orphan logs |
| [Point-in-time recovery](point-in-time-recovery.md) | An archive of applied frames with their effects; dating the catalog; incremental backups |
| [Encrypted backups](encrypted-backups.md) | age around each object, and plain summaries for the writer that has no private key; the cost |
| [Backup and recovery](backup-and-recovery.md) | The format, and how a restored cluster starts |
| [Recovery in place](recovery-in-place.md) | Survivors keep their stores, and catch up from the log |
| [Restored positions](restored-positions.md) | Each restore continues at a random epoch |
| [Routine operation](routine-operation.md) | Reloading TLS files, resetting a password and acknowledging a loss |
| [Upgrades](upgrades.md) | A cluster version, reason codes, and the write gap of a rolling restart |
| [Ambiguous input](ambiguous-input.md) | Flags, sizes, passwords and names that were misread; rights on a dropped table |
| [The owner of a separate log](log-owner.md) | How a copy of a data directory is told from its original |
| [The owner of an archive](archive-owner.md) | Histories, and the anchors of `prune` |
| [What a restore or a recovery keeps](recovered-state.md) | Each field of the control state: carried, continued or reset |
| **Checking** | |
| [Simulator](simulator.md) | The oracle, and the bugs that it found |
| [Safeguard removal](safeguard-removal.md) | What notices the removal of each safeguard |
| [Fault suite](fault-suite.md) | Recorded runs on real processes |
| [Disk, clock and identity faults](disk-and-identity-faults.md) | What the suite missed in 0.1.0, and how it finds that now |
| [Long runs](long-runs.md) | What 100,000 seeds and two copies of the tests found |
| [Ports in tests](test-ports.md) | Reserving a port without listening on it |
| [Fault proxy](fault-proxy.md) | Link faults on one machine |
| [Where the time goes](where-the-time-goes.md) | The main job on separate machines beside their limit, by phase and by machine; what gives way first |
| [A reader of the manual](checks-0.5.0-manual.md) | What two newcomers explained correctly, what they got wrong, and what had to be rewritten |
| [Stage times](stage-times.md) | Timing every write by batch, without a common clock |
| [Load generator](load-generator.md) | An open loop over 60,000 sockets |
| [Cost of the safeguards](cost-of-safeguards.md) | The main job against release 0.1.0, with profiles |
| [Code review](code-review.md) | A model-written review of the server |
| [Independent check](independent-check.md) | A model-written check of each promise, and of changed tests |
| Checks of 0.5.0 | Model-written checks of [final errors](checks-0.5.0-errors.md), [images and upgrades](checks-0.5.0-images.md), [losses](checks-0.5.0-losses.md), [the stalled leader](checks-0.5.0-stalled-leader.md), [its successor](checks-0.5.0-successor-check.md), [the request path](checks-0.5.0-request-path.md), [shared links](checks-0.5.0-links.md), [the value log](checks-0.5.0-value-log.md), [the store and its memory](checks-0.5.0-store.md), [its denser indexes](checks-0.5.0-dense-indexes.md), [its last speed changes](checks-0.5.0-store-speed.md), [documents and indexes](checks-0.5.0-documents.md), [histories](checks-0.5.0-histories.md), [each promise](checks-0.5.0-promises.md), [read replicas](checks-0.5.0-replicas.md), [the feed](checks-0.5.0-feed.md), [the two-clock lease and replaced tests](checks-0.5.0-two-clock-lease.md), [the test suite](checks-0.5.0-test-suite.md), [the monitor's tests](checks-0.5.0-monitor.md), [import, encryption, the audit log and the diagnostics](checks-0.5.0-operations.md), [reads, index rebuilds and queues](checks-0.5.0-reads.md), [earlier bugs](checks-0.5.0-earlier-bugs.md), [the last changes](checks-0.5.0-late-changes.md), [those of the frontend](checks-0.5.0-frontend.md), [the upgrade and the packages](checks-0.5.0-release.md), [the release's seeds](checks-0.5.0-seeds.md) and [the checks' own fixes](checks-0.5.0-fixes.md) |
| [Regression tests](regression-tests.md) | The test for each fault of 23ab9a7, and how it was shown to fail |
| [Thirty minutes](thirty-minutes.md) | The main job on ten times the memory: disks hold, and cold reads set the tail |
| [Measurement log](measurement-log.md) | The commits and conditions of the published figures, and earlier runs |
