// Package sim is a deterministic simulator. It runs the production control plane, engine and gateway of a
// whole cluster on one goroutine, with a seeded network, disks and clocks. A seed selects the topology, the
// settings, the requests and the faults, and always replays exactly.
//
//	RunSeed ─┬─ workload       clients and their requests
//	         ├─ faultInjector  network, process and disk faults, and operator commands
//	         └─ simulation ─┬─ node ── process ── machineHost (one per state machine)
//	                        ├─ network, scheduler
//	                        └─ oracle (check_*.go), with its own model and rule evaluation
package sim

import (
	"fmt"
	"io"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Checker names one property that the oracle checks.
type Checker string

// Checkers. docs/guide/guarantees.md describes the promises P1 to P5.
const (
	CheckerReceipt         Checker = "receipt"         // P1: the named nodes hold the write and meet the named rule.
	CheckerDurability      Checker = "durability"      // P1, P5: an acknowledged write outlives all but its rule's disks.
	CheckerFloor           Checker = "floor"           // P2: the rule is one that the client and the tables allow.
	CheckerSingleLeader    Checker = "single_leader"   // P3.
	CheckerOrder           Checker = "apply_order"     // P4: all nodes store and apply one sequence of frames.
	CheckerReplicaState    Checker = "replica_state"   // P4: every store equals the model.
	CheckerIndex           Checker = "index"           // An index equals its table, and a build fails only with cause.
	CheckerLossRecord      Checker = "loss_record"     // P5: loss records name exactly the lost writes.
	CheckerLostWrites      Checker = "lost_writes"     // P5: the list of lost writes is true, and complete if it says so.
	CheckerResubmission    Checker = "resubmission"    // A resubmission keeps the original order, and a skip has a cause.
	CheckerAwait           Checker = "await"           // P5: LOST and ABORTED are true.
	CheckerOutcome         Checker = "outcome"         // OUTCOME is true.
	CheckerSerializability Checker = "serializability" // One serial order respects real time and explains every result.
	CheckerAtMostOnce      Checker = "at_most_once"    // A request ID is evaluated to effect at most once.
	CheckerFinalOutcome    Checker = "final_outcome"   // A conflict or a cancellation stands, and a receipt is the request's own.
	CheckerReplayed        Checker = "replayed"        // A receipt is marked as replayed unless its call made the write.
	CheckerNoEffect        Checker = "no_effect"       // A refused, conflicting or aborted request never takes effect.
	CheckerStaleRead       Checker = "stale_read"      // A STALE read is within its bound.
	CheckerClusterTime     Checker = "cluster_time"    // Frame times ascend and have passed; a row expires on time.
	CheckerAfterRead       Checker = "after_read"      // An AFTER read includes its position.
	CheckerSnapshot        Checker = "snapshot"        // A snapshot is the state at its position, which respects real time.
	CheckerSessionOrder    Checker = "session_order"   // A connection's pipelined requests use a key, and read, in order.
	CheckerControlState    Checker = "control_state"   // All members agree on each version of the control state.
	CheckerReadReplica     Checker = "read_replica"    // A read replica counts nowhere, and stores only committed frames.
	CheckerDiskCheck       Checker = "disk_check"      // An intact disk passes the disk check.
	CheckerProgress        Checker = "progress"        // The healed cluster recovers and answers.
	CheckerCrash           Checker = "crash"           // No node panics or stops by itself.
)

// Failure is a violated property.
type Failure struct {
	Checker Checker
	// At is the simulated time of the detection.
	At      time.Duration
	Message string
}

func (f *Failure) String() string {
	return fmt.Sprintf("%s at %.6f: %s", f.Checker, f.At.Seconds(), f.Message)
}

// Result is the outcome of one seed.
type Result struct {
	Seed uint64
	// Failure is nil if every check passed.
	Failure *Failure
	// IsFullyChecked says that the cluster recovered, and that the oracle checked the whole history.
	IsFullyChecked bool
	// Digest covers every message and its send time.
	Digest        uint64
	SimulatedTime time.Duration
	CallCount     int
	// EventCounts counts the calls of Host.CountEvent, the faults and the kinds of replies.
	EventCounts map[string]int
}

// From firstPacedSeed on, one seed in pacedSeedInterval has a long batch interval. The recorded seeds are lower.
const firstPacedSeed, pacedSeedInterval = 30_000_000, 3

// From firstRestoredSeed on, one seed in restoredSeedInterval starts as a restored cluster.
const firstRestoredSeed, restoredSeedInterval = 60_000_000, 5

// RunSeed simulates one seed. If trace is not nil, it gets a line for every request, fault and state change.
func RunSeed(seed uint64, trace io.Writer) Result {
	random := newRandomSource(seed)
	config := drawClusterConfig(random)
	if seed >= firstPacedSeed && seed%pacedSeedInterval == 0 {
		config.engine.BatchInterval = drawElement(random, 2*time.Millisecond, 20*time.Millisecond)
	}
	if seed >= firstUpgradeSeed && seed%(2*upgradeSeedInterval) == 0 {
		config.earlierVersion = api.PreviousRelease.MaxClusterVersion
	}
	config.startsRestored = seed >= firstRestoredSeed && seed%restoredSeedInterval == 0
	if seed >= firstReadReplicaSeed {
		config.drawReadReplicas(seed, random)
	}
	if config.hasIndexes = seed >= firstIndexedSeed && seed%indexedSeedInterval < indexedSeedCount; config.hasIndexes {
		config.engine.IndexBuildRows = drawElement(random, 1, 3, config.engine.IndexBuildRows)
	}
	if seed >= firstTrustedClockSeed && seed%trustedClockSeedInterval < trustedClockSeedCount {
		config.control.TrustClocks = true
		config.groupDelay = drawElement(random, config.groupDelay, 15*time.Millisecond)
	}
	config.resubmits = seed >= firstResubmissionSeed && seed%resubmissionSeedInterval < resubmissionSeedCount
	s := newSimulation(config, random, trace)
	s.upgrade = newUpgrade(seed)
	clients := newWorkload(s)
	clients.drawDocumentShare(seed)
	s.runRandomFaults(clients)
	return Result{seed, s.failure, s.isFullyChecked, s.digest, s.now, len(s.oracle.calls), s.eventCounts}
}

func (s *simulation) runRandomFaults(clients *workload) {
	defer func() {
		if cause := recover(); cause != nil {
			s.fail(CheckerCrash, "panic: %v\n%s", cause, debug.Stack())
		}
	}()
	defer s.stopResubmissions()
	s.schedule(0, clients.runBursts)
	faults := newFaultInjector(clients)
	if s.config.hasIndexes {
		clients.startIndexWorkload()
		faults.triggers = append(slices.Clip(faults.triggers), "index_batch_logged")
	}
	if s.config.resubmits {
		faults.startLosses()
	}
	s.schedule(s.random.drawDuration(0, 700*time.Millisecond), faults.runFaults)
	if s.upgrade.random != nil {
		s.schedule(time.Duration(s.upgrade.random.Int64N(int64(time.Second))), func() {
			faults.runUpgrade(s.upgrade.random.IntN(6))
		})
	}
	s.runFor(faults.maxDuration + s.random.drawDuration(time.Second, 5*time.Second))
	if s.config.resubmits {
		s.runFor(3 * time.Second)
	}
	clients.isStopped = true
	if s.random.drawBool(0.5) {
		s.requireServiceWithoutOneNode()
	} else if s.random.drawBool(0.5) {
		s.requireGroupFloor()
	} else if s.config.hasMemoryFaults() {
		s.requireServiceWithoutLeaderMemory()
	}
	s.healAndCheck()
}
