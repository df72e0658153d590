package sim

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// From firstResubmissionSeed on, resubmissionSeedCount of each resubmissionSeedInterval seeds lose writes often, and have
// an operator who resubmits them and acknowledges the losses.
const firstResubmissionSeed, resubmissionSeedCount, resubmissionSeedInterval = 2_000_000_000, 6, 17

// startLosses precedes the first fault.
func (f *faultInjector) startLosses() {
	f.scopes = append(f.scopes, slices.Repeat([]string{"async"}, drawElement(f.random, 2, 8, 30))...)
	f.keyCount = drawElement(f.random, f.keyCount, 8, 24, 60)
	f.ttlProbability = drawElement(f.random, 0, 0.2, 0.5)
	f.maxGap = max(f.maxGap, drawElement(f.random, 0, 3*time.Second, 10*time.Second))
	f.schedule(f.random.drawDuration(500*time.Millisecond, 2*time.Second), f.loseWrites)
	f.schedule(0, f.resubmitLosses)
}

// loseWrites confines the log to the leader while clients write, and then destroys or rolls back its disk.
func (f *faultInjector) loseWrites() {
	if f.isStopped {
		return
	}
	f.schedule(f.random.drawDuration(2*time.Second, 6*time.Second), f.loseWrites)
	leader := f.findLeader()
	if leader == nil || !leader.isRunning() {
		return
	}
	f.tracef("fault: lose the writes of %s", leader)
	side := newNodeSet(leader)
	heal := f.network.addFault(&linkFault{
		matches: matchChannels(matchOneWay(side, ^side), host.ChannelReplication), lossProbability: 1,
	})
	duration := f.random.drawDuration(100*time.Millisecond, 800*time.Millisecond)
	age := f.random.drawDuration(10*time.Millisecond, 90*time.Millisecond)
	for range 12 {
		f.schedule(duration-f.random.drawDuration(0, drawElement(f.random, age, duration)), f.startBurst)
	}
	var image *disk
	f.schedule(duration-age, func() { image = f.takeImage(leader) })
	f.schedule(duration, func() {
		switch {
		case f.isStopped || leader.getMember() == nil:
		case f.toleratesLoss(leader, nil) && f.random.drawBool(0.8):
			f.wipeDisk(leader)
			f.schedule(f.random.drawDuration(0, 2*time.Second), func() { f.declareWipedLeaderLost(leader) })
		case f.restoreImage(leader, image):
			f.schedule(f.random.drawDuration(0, 500*time.Millisecond), leader.start)
		}
		// Without newer writes to their keys, most lost writes can be resubmitted.
		if f.random.drawBool(0.6) {
			f.keyOffset += drawElement(f.random, 2, f.keyCount)
		}
		// A gateway that reports and resends late meets the outcomes of the other clients' resends.
		if late := f.drawMember((*node).hasGateway); late != nil && !f.isStopped && f.random.drawBool(0.4) {
			late.process.gatewayHost.setPaused(true)
			p := late.process
			f.schedule(f.random.drawDuration(0, 3*time.Second), func() { p.gatewayHost.setPaused(false) })
		}
		heal()
	})
}

func (f *faultInjector) declareWipedLeaderLost(leader *node) {
	isAwaited := slices.ContainsFunc(f.state.Fences, func(fence metadata.Fence) bool { return fence.GetEligible().Contains(leader.slot) })
	switch {
	case f.isStopped || leader.getMember() == nil:
	case isAwaited && f.toleratesLoss(leader, nil):
		f.declareLost(leader)
	case f.findLeader() == nil || f.findLeader() == leader:
		f.schedule(100*time.Millisecond, func() { f.declareWipedLeaderLost(leader) })
	}
}

// resubmitLosses starts runs, which may overlap and take the losses in any order, until the workload is stopped.
func (f *faultInjector) resubmitLosses() {
	if f.isStopped {
		return
	}
	f.schedule(f.random.drawLogDuration(5*time.Millisecond, 2*time.Second), f.resubmitLosses)
	n := f.drawMember((*node).hasControlState)
	if n == nil || len(f.state.Losses) == 0 {
		return
	}
	switch loss := drawElement(f.random, f.state.Losses...); {
	case f.random.drawBool(0.03) || (loss.IsPossible && f.random.drawBool(0.3)):
		f.propose(metadata.Command{AcknowledgeLosses: loss.Epoch}, nil)
	case f.random.drawBool(0.4):
		f.startResubmission(n, loss.Epoch)
		f.startBurst()
	}
}

func (n *node) hasControlState() bool { return n.hasGateway() && n.process.engineView.State != nil }

// requireResubmissions repeats the resubmission of each loss on the healed cluster until it has no error, or until
// structureVersion differs from version.
func (s *simulation) requireResubmissions(version int) {
	isRunning := func(r *resubmissionRun) bool { return r.endedAt == 0 && !r.process.isStopped }
	hasEnded := func() bool { return !slices.ContainsFunc(s.oracle.resubmissionRuns, isRunning) }
	deadline := s.now + progressTimeout
	for i := 0; s.config.resubmits && i < len(s.state.Losses) && version == s.structureVersion && s.failure == nil; {
		n, loss := s.drawMember((*node).hasControlState), s.state.Losses[i]
		if n == nil || loss.IsAcknowledged || !loss.IsListed {
			i++
			continue
		}
		r := s.startResubmission(n, loss.Epoch)
		switch s.requireProgress("end every resubmission", hasEnded); {
		case r.endedAt != 0 && r.err == nil:
			i++
		case s.now > deadline:
			s.fail(CheckerProgress, "the resubmission of epoch %d fails on the healed cluster: %v", loss.Epoch, r.err)
		default:
			s.runFor(retryInterval)
		}
	}
	s.requireProgress("end every resubmission", hasEnded)
}
