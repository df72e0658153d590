package engine

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host"
)

// A leader is judged by one symptom: the share of the writes that fail or are late. That does not say whose fault it is,
// since an overload or a slow scope has the same effect under any leader. So a failing leader hands over only to a node
// that is shown to have what the leader lacks:
//
//	disk space, memory          the replica reports them            handOverIfRefusing
//	a fast disk, spare memory   it keeps up with the same log       selectHealthierReplicas, and the placement probe
//	CPU time                    it has more cores available         the placement probe of package control
//	a link                      it sends more than the leader can   stall.go
//
// Leading is itself a load, so that evidence can be wrong. The successor's writes then fail too, and
// metadata.View.HasInheritedOverload keeps it from passing the leadership on. See journal/failing-leader.md.
const (
	// A healthWindow is failing if failingPercent of its writes are.
	healthWindow   = 250 * time.Millisecond
	failingPercent = 10
	// The writes count as failing until healthyWindowCount windows in a row have not been. Windows without a write do not
	// count, so that a leader is judged at any rate, but they end the verdict after maxVerdictAge.
	healthyWindowCount = 2
	maxVerdictAge      = 10 * time.Second
	// lateLag is the lag, beyond the round trip, that explains late writes.
	lateLag = 150 * time.Millisecond
	// From a round trip of distantRoundTrip to any replica on, a healthy cluster's writes may be late.
	distantRoundTrip = 40 * time.Millisecond
	// refusalTimeout is how long a leader refuses every write for lack of disk space or memory before it hands over.
	refusalTimeout = time.Second
	// At throttlingPressure, the store lowers the credits to a quarter. Below sustainablePressure it does not lower them.
	throttlingPressure, sustainablePressure = 0.6, 0.5
)

// writeHealth tells whether a leader's writes fail.
type writeHealth struct {
	// reported sums the gateways' reports of the present window, which ends at windowEndsAt.
	reported     overload.WriteReport
	windowEndsAt host.Time
	// loggedCount and failedCount are the leader's own totals at the start of that window.
	loggedCount, failedCount uint64
	// errors covers the writes that are refused or aborted, and failing the late ones too.
	errors, failing healthVerdict
	// errorAt is the end of the last window in which the leader has refused or aborted any write, or 0.
	errorAt host.Time
	// acceptingAt is when this node last had the disk space and the memory to accept writes, or 0 if it has not as leader.
	acceptingAt host.Time
	// followsExhaustedLeader says that the previous leader lacked memory when this epoch began.
	followsExhaustedLeader bool
	// healthierReplicas is metadata.LogReport.HealthierReplicas.
	healthierReplicas api.NodeSet
}

// healthVerdict follows the windows that have had writes.
type healthVerdict struct {
	// failingAt is the end of the last failing window, or 0. healthyCount healthy ones have followed it.
	failingAt    host.Time
	healthyCount int
}

func (v *healthVerdict) recordWindow(now host.Time, isFailing bool) {
	v.healthyCount++
	if isFailing {
		*v = healthVerdict{failingAt: now}
	}
}

func (v *healthVerdict) isSet(now host.Time) bool {
	return v.failingAt != 0 && v.healthyCount < healthyWindowCount && now-v.failingAt < maxVerdictAge
}

func isFailingShare(failedCount, writeCount uint64) bool {
	return failedCount > 0 && 100*failedCount >= failingPercent*writeCount
}

// endWindow takes the leader's totals. Those omit the writes that a gateway refuses or delays, and a gateway sends no
// report before api.ClusterVersion6, so either count can make the window fail.
func (h *writeHealth) endWindow(now host.Time, loggedCount, failedCount uint64, countsLateWrites bool) {
	report, newFailedCount := h.reported, failedCount-h.failedCount
	if writeCount := loggedCount - h.loggedCount + newFailedCount; writeCount+report.WriteCount > 0 {
		hasErrors := isFailingShare(newFailedCount, writeCount) || isFailingShare(report.RefusedCount, report.WriteCount)
		isLate := countsLateWrites && isFailingShare(report.RefusedCount+report.LateCount, report.WriteCount)
		h.errors.recordWindow(now, hasErrors)
		h.failing.recordWindow(now, hasErrors || isLate)
	}
	if newFailedCount > 0 {
		h.errorAt = now
	}
	h.reported, h.windowEndsAt = overload.WriteReport{}, now+healthWindow
	h.loggedCount, h.failedCount = loggedCount, failedCount
}

// checkHealth follows checkOutage.
func (l *leader) checkHealth(now host.Time) {
	h, self := &l.health, l.engine.view.Self
	if now >= h.windowEndsAt {
		h.endWindow(now, l.sequencer.GetClientWriteCount(), l.tracker.FailedWriteCount, !l.hasDistantReplica())
	}
	isRefusing := l.selectRefusing().Contains(self)
	if !isRefusing {
		h.acceptingAt = now
	}
	// Writes that the leader has not stored are late for its own rules, and fill its memory until it refuses the others.
	if isRefusing || l.replicas.GetLag(now, self) > lateLag {
		h.failing.recordWindow(now, true)
	}
	if history := l.engine.view.State.History; now-l.electedAt < refusalTimeout && len(history) > 1 {
		h.followsExhaustedLeader = h.followsExhaustedLeader || l.outage.memoryExhausted.Contains(history[len(history)-2].Leader)
	}
	h.healthierReplicas = 0
	if h.failing.isSet(now) {
		h.healthierReplicas = l.selectHealthierReplicas(now)
	}
	l.handOverIfRefusing(now)
	l.handOverIfStalled(now)
}

func (l *leader) hasDistantReplica() bool {
	for node := range l.tracker.Nodes.All() {
		if l.engine.sender.GetBaseRoundTrip(node) >= distantRoundTrip {
			return true
		}
	}
	return false
}

// selectLagging returns those of nodes that lag by over lateLag beyond their round trip.
func (l *leader) selectLagging(now host.Time, nodes api.NodeSet) (lagging api.NodeSet) {
	for node := range nodes.All() {
		if l.replicas.GetLag(now, node) > lateLag+min(l.engine.sender.GetBaseRoundTrip(node), replicastate.MaxLiveLag) {
			lagging = lagging.With(node)
		}
	}
	return lagging
}

// selectHealthierReplicas returns the replicas that keep up with the writes in a stage in which the leader does not: the log,
// its application, or the store's compactions. Near its memory limit, the leader also spends its time on collecting garbage.
func (l *leader) selectHealthierReplicas(now host.Time) (faster api.NodeSet) {
	self := l.engine.view.Self
	timely := l.replicas.GetLive().Without(self)
	timely &^= l.selectLagging(now, timely)
	if l.replicas.GetLag(now, self) > replicastate.MaxLiveLag {
		return timely
	}
	isLow := l.engine.log.Memory.Level == api.MemoryLow && !l.lacksMajorityMemory()
	if lowNodes := l.progress.SelectMemoryLevel(now, api.MemoryLow); isLow && timely&^lowNodes != 0 {
		return timely &^ lowNodes
	}
	if l.engine.config.Store.GetPressure() >= throttlingPressure && l.progress.GetMajorityPressure() < sustainablePressure {
		faster = l.progress.SelectBelowPressure(sustainablePressure)
	}
	// Unlike the log, the store also falls behind for lack of CPU time.
	return timely & (faster | l.progress.SelectAppliedAhead(replicastate.MaxLiveLag)) &^ l.engine.view.CPUBoundNodes
}

// handOverIfRefusing replaces a leader that lacks disk space or memory, if another node would accept writes.
func (l *leader) handOverIfRefusing(now host.Time) {
	e, h := l.engine, &l.health
	if now-max(h.acceptingAt, l.electedAt) < refusalTimeout || now < e.nextHandoverAt ||
		l.outage.spaceRefusal != nil || l.lacksMajorityMemory() {
		return
	}
	others := l.replicas.GetLive().Without(e.view.Self)
	confirming := others
	if !e.log.IsDiskFull() {
		confirming = confirming.With(e.view.Self) // It follows the log within its reserve.
	}
	others &= e.view.State.GetTopology().GetNodes()
	candidates := others &^ l.selectRefusing()
	cause := "its disk is full"
	if !e.lacksDiskSpace() {
		cause = "its memory is exhausted"
		followsLeadership := e.view.HasInheritedOverload && h.followsExhaustedLeader && h.acceptingAt != 0
		if followsLeadership {
			return
		}
	}
	if candidates != 0 && 2*confirming.Count() > l.tracker.Nodes.Count() {
		l.beginHandover(now, l.chooseSuccessor(candidates, others), cause)
	}
}

// chooseSuccessor leaves the choice to the election, which knows the floors, if all of followers are candidates.
func (l *leader) chooseSuccessor(candidates, followers api.NodeSet) api.NodeID {
	if candidates == followers {
		return api.NoNode
	}
	return l.findMostAdvanced(candidates)
}

// selectRefusing returns the nodes that would refuse every write as leader, as of the last checkOutage.
func (l *leader) selectRefusing() api.NodeSet {
	return l.sequencer.DiskFullNodes | l.outage.memoryExhausted
}
