package control

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Commits wait for the leader to run, for a round trip from it to a majority, and for its log's disk. The sum is a
// node's delay. The leader measures its own with each heartbeat. If that is high, if its writes fail, or if it is
// outside the preferred group, it starts a placement probe: for probeDuration the other data nodes measure their delay
// with pings, and report it in their promises, with the CPU time that they have available. The decision names the nodes
// that are faster, and those that are not much slower. placement.go decides whether one of them should lead.
//
// Leading is itself a load, so a successor may turn out as slow as its predecessor. Two rules keep leadership from
// oscillating. A node that has handed over for being slow is no candidate for candidacyBackoff, which doubles with
// each further such handover, and ends once no leader has probed for candidacyBackoff. And a successor stays for
// successorBackoff while it is as slow, or while its writes fail too, unless it is outside the preferred group.
//
// The measurements behind these values are in journal/leader-placement.md and journal/failing-leader.md.
const (
	// A node is much slower than another if its delay exceeds twice the other's by slowDelay.
	slowDelay     = 20 * time.Millisecond
	probeDuration = 2 * time.Second
	// failingProbeDuration replaces probeDuration while the leader's writes fail.
	failingProbeDuration = time.Second
	// probeInterval separates probes, unless the leader has become worse.
	probeInterval = 10 * time.Second
	// A node has more CPU time than a leader that lacks it if it has minCPUGain times the cores available. A leader that
	// has inherited an overload needs twice that gain, because the kernel's work for its traffic takes cores too.
	minCPUGain = 1.5
	// A leader without CPU time left may stall for stallFactor times its longest recent delay, up to maxSilenceTimeout.
	stallFactor       = 8
	maxSilenceTimeout = 1500 * time.Millisecond
	// trialDuration without failing writes shows that a successor carries the load.
	trialDuration = 5 * time.Second
	// decisionDuration is how long the engine has to act on a probe.
	decisionDuration = 500 * time.Millisecond
	// handoverDuration prolongs a probe that has found a faster node. Both backoffs start only if it is still in
	// progress when the leader resigns, and a handover may begin at the end of decisionDuration.
	handoverDuration = time.Second
	candidacyBackoff = 10 * time.Minute
	successorBackoff = 2 * time.Minute
	delaySampleCount = 15
)

func isMuchSlower(delay, other time.Duration) bool { return delay > 2*other+slowDelay }

// delayMeter holds a node's last delays. Its median ignores stalls.
type delayMeter struct {
	samples     [delaySampleCount]time.Duration
	sampleCount int
}

// addRenewal records the time from one message that a majority has answered until it has answered the next, which was
// due period later. appendDuration is the node's LogReport.AppendDuration.
func (m *delayMeter) addRenewal(duration, period, appendDuration time.Duration) {
	m.samples[m.sampleCount%delaySampleCount] = max(duration-period, time.Microsecond) + appendDuration
	m.sampleCount++
}

// getMedian returns 0 until the meter is full.
func (m *delayMeter) getMedian() time.Duration {
	if m.sampleCount < delaySampleCount {
		return 0
	}
	sorted := m.samples
	slices.Sort(sorted[:])
	return sorted[delaySampleCount/2]
}

// placementProbe is the leader's side.
type placementProbe struct {
	*localNode
	placement *placement

	meter delayMeter
	cpu   cpuMeter
	// coreLimits holds cpu.availableCores of the last two windows, or +Inf for one in which the leader lacked no CPU time.
	coreLimits [2]float64
	// saturatedUntil is two windows after the last in which cpu.isSaturated held.
	saturatedUntil host.Time
	// failingSince is the start of LogReport.AreWritesFailing, or 0. failingAt is when that was last set in this epoch.
	failingSince, failingAt host.Time
	// Until trialUntil, this leader has not shown that it carries a load under which its predecessor was probing.
	trialUntil host.Time
	// probed is the leader's condition at the end of the last probe, and moreCPU the nodes that had more CPU time then.
	probed  leaderCondition
	moreCPU api.NodeSet
	// lowestDelay is the lowest median since lowestSince, which is in the last probe, or 0.
	lowestDelay time.Duration
	lowestSince host.Time
	electedAt   host.Time
	// startedAt is when the probe in progress began, or 0. endedAt is when the last one ended, or the epoch began.
	startedAt, endedAt host.Time
	backoffUntil       host.Time
	reports            [api.MaxMembers]probeReport
	// faster and adequate are empty outside a decision. adequate holds the nodes that are not much slower.
	faster, adequate api.NodeSet
	// hasFoundFaster says that faster has held a node during the probe in progress.
	hasFoundFaster bool
}

// leaderCondition is the zero value while writes do not fail.
type leaderCondition struct {
	healthierReplicas api.NodeSet
	// coreLimit is placementProbe.getCoreLimit.
	coreLimit float64
}

func (c leaderCondition) isWorseThan(other leaderCondition) bool {
	return c.coreLimit != 0 &&
		(other.coreLimit == 0 || minCPUGain*c.coreLimit < other.coreLimit || (c.healthierReplicas != 0 && other.healthierReplicas == 0))
}

// probeReport is what a member has last measured. delay is 0 if it is no candidate.
type probeReport struct {
	delay          time.Duration
	availableCores float64
	// A leader of release 0.5.0 reads these two instead, and a member sends no others before api.ClusterVersion6.
	cpuWaitPercent, coreCount uint64
	// hasStealPercent is false until the member has reported.
	stealPercent    uint64
	hasStealPercent bool
}

// candidacy is a member's side.
type candidacy struct {
	*localNode
	network  *network
	detector *failureDetector

	candidateMeasurement
	// backoffUntil ends the backoffDuration that follows this node's handover for being slow.
	backoffUntil    host.Time
	backoffDuration time.Duration
	// probedAt is when any leader last had a probe in progress.
	probedAt host.Time
}

func (c *candidacy) startBackoff(now host.Time) {
	c.backoffDuration = max(2*c.backoffDuration, candidacyBackoff)
	c.backoffUntil = now + c.backoffDuration
}

// recordProbe runs with each heartbeat of a probe, on the leader too.
func (c *candidacy) recordProbe() {
	if c.now-c.probedAt > candidacyBackoff {
		c.backoffUntil, c.backoffDuration = 0, 0
	}
	c.probedAt = c.now
}

// candidateMeasurement starts anew when a probe begins or ends.
type candidateMeasurement struct {
	// isProbed says that the last heartbeat asked for a report.
	isProbed bool
	meter    delayMeter
	cpu      cpuMeter
	// answers holds the send time of the last ping that each member has answered. A majority has reached answeredAt.
	answers            [api.MaxMembers]host.Time
	pingAt, answeredAt host.Time
}

// endProbe runs when this node becomes the leader. It reports whether its predecessor was probing, as a failing one does
// once in each probeInterval.
func (c *candidacy) endProbe() (wasProbed bool) {
	c.isProbed = false
	return c.probedAt != 0 && c.now-c.probedAt < probeInterval+probeDuration
}

// getCoreLimit returns the cores with which the leader has had to manage for two windows, or +Inf.
func (p *placementProbe) getCoreLimit() float64 {
	if p.coreLimits[1] == 0 {
		return math.Inf(1)
	}
	return max(p.coreLimits[0], p.coreLimits[1])
}

// selectCPUBound returns metadata.View.CPUBoundNodes.
func (p *placementProbe) selectCPUBound() (nodes api.NodeSet) {
	if p.now < p.saturatedUntil {
		return ^p.moreCPU
	}
	if p.startedAt == 0 {
		return 0
	}
	for node := range p.members.All() {
		// On a machine that they share, a successor would gain the cores that the leader uses now.
		if cores := p.reports[node].availableCores; cores > 0 && 2*cores < p.cpu.usedCores {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// getSilenceTimeout returns for how long the members should not suspect this leader, if that is more than its lease. Its
// heartbeats wait behind its load, as those of a successor would. Whether one has more CPU time is the probe's question.
func (p *placementProbe) getSilenceTimeout() time.Duration {
	if p.now >= p.saturatedUntil {
		return 0
	}
	return min(stallFactor*slices.Max(p.meter.samples[:]), maxSilenceTimeout)
}

// hasInheritedOverload returns metadata.View.HasInheritedOverload.
func (p *placementProbe) hasInheritedOverload() bool { return p.now < p.trialUntil && p.failingAt != 0 }

func (p *placementProbe) getCondition() leaderCondition {
	if p.failingSince == 0 {
		return leaderCondition{}
	}
	return leaderCondition{p.logReport.HealthierReplicas, p.getCoreLimit()}
}

func (p *placementProbe) measureLeader() {
	if p.cpu.update(p.now, p.config.ReadCPUTimes) {
		p.coreLimits = [2]float64{math.Inf(1), p.coreLimits[0]}
		if p.cpu.lacksCPU {
			p.coreLimits[0] = p.cpu.availableCores
		}
		if p.cpu.isSaturated() {
			p.saturatedUntil = p.now + 2*cpuWindow
		}
	}
	if p.logReport.AreWritesFailing {
		p.failingSince, p.failingAt = cmp.Or(p.failingSince, p.now), p.now
		return
	}
	p.failingSince = 0
	if p.now-max(p.failingAt, p.electedAt) >= trialDuration {
		p.trialUntil = 0
	}
}

// advance runs before each heartbeat.
func (p *placementProbe) advance(promises *[api.MaxMembers]host.Time) {
	p.measureLeader()
	delay := p.meter.getMedian()
	p.lowestDelay = min(cmp.Or(p.lowestDelay, delay), delay)
	if p.startedAt != 0 && p.lowestDelay <= slowDelay && isMuchSlower(delay, p.lowestDelay) {
		p.lowestDelay, p.lowestSince = delay, p.now // Late writes start a probe before the median has risen.
	}
	isFailureDue := p.failingSince != 0 && p.now-max(p.failingSince, p.startedAt) >= failingProbeDuration
	// The probe outlasts a decision about a failure that begins during it.
	decisionEndsAt := max(p.lowestSince, p.failingSince) + probeDuration + decisionDuration
	switch {
	case delay == 0:
	case p.startedAt == 0:
		if delay <= slowDelay && p.failingSince == 0 && p.now-p.endedAt >= settlingTime {
			p.backoffUntil = 0
		}
		if p.isProbeDue(delay) {
			p.startedAt = p.now
			p.reports = [api.MaxMembers]probeReport{}
			p.lowestDelay, p.lowestSince = delay, p.now
		}
	case p.now-p.startedAt < probeDuration && !isFailureDue:
		p.faster, p.adequate = 0, 0
	case p.now < decisionEndsAt:
		p.compareReports(delay, isFailureDue, promises)
		p.hasFoundFaster = p.hasFoundFaster || p.faster != 0
	case p.hasFoundFaster && p.now < decisionEndsAt+handoverDuration:
		p.faster, p.adequate = 0, 0
	default:
		p.startedAt, p.endedAt, p.probed = 0, p.now, p.getCondition()
		p.faster, p.adequate, p.hasFoundFaster = 0, 0, false
	}
}

func (p *placementProbe) isProbeDue(delay time.Duration) bool {
	isIntervalOver := p.now-p.endedAt >= probeInterval
	// A failing leader probes even without HandsOverWhenSlow, because the engine's handovers need the result too.
	if (p.failingSince != 0 && isIntervalOver) || p.getCondition().isWorseThan(p.probed) {
		return true
	}
	if p.options.HandsOverWhenSlow && isMuchSlower(delay, p.lowestDelay) {
		return true
	}
	isSlow := p.options.HandsOverWhenSlow && (delay > slowDelay || p.cpu.hasLastingSteal()) && p.now >= p.backoffUntil
	preferred := p.placement.selectPreferred()
	isMisplaced := preferred != 0 && !preferred.Contains(p.self)
	return isIntervalOver && (isSlow || isMisplaced)
}

// compareReports takes isFailureDue once writes have failed for failingProbeDuration of the probe.
func (p *placementProbe) compareReports(delay time.Duration, isFailureDue bool, promises *[api.MaxMembers]host.Time) {
	isComplete, cpuGain := p.now-p.lowestSince >= probeDuration, minCPUGain
	if p.hasInheritedOverload() {
		cpuGain *= 2
	}
	var reporters, adequate, lowerDelay, lessSteal api.NodeSet
	p.moreCPU = 0
	for node := range p.latest.State.GetCaughtUpReplicas().Without(p.self).All() {
		report := p.reports[node]
		if report.delay == 0 || p.now-promises[node] > p.options.Lease {
			continue
		}
		reporters = reporters.With(node)
		if isMuchSlower(report.delay, delay) {
			continue
		}
		adequate = adequate.With(node)
		if report.availableCores >= cpuGain*p.getCoreLimit() {
			p.moreCPU = p.moreCPU.With(node)
		}
		// A stall that all nodes share reaches the leader's median before it reaches their reports. So the leader must have
		// been much slower throughout the probe, or else be slower by twice as much in every sample, since packet loss moves
		// each median at random. Any idle link looks that fast beside a full one, which the engine's successor check tests instead.
		isFarSlower := isFailureDue && !p.logReport.IsLogLate && isMuchSlower(slices.Min(p.meter.samples[:]), 2*report.delay)
		if isFarSlower || (isComplete && isMuchSlower(p.lowestDelay, report.delay)) {
			lowerDelay = lowerDelay.With(node)
		}
		if p.cpu.hasLastingSteal() && report.hasStealPercent && 3*report.stealPercent <= lastingStealPercent {
			lessSteal = lessSteal.With(node)
		}
	}
	// A leader without CPU time is slow at everything, as any node with no more of it would be.
	faster := (lowerDelay | lessSteal) &^ p.selectCPUBound()
	healthierReplicas := reporters & p.logReport.HealthierReplicas
	if p.hasInheritedOverload() {
		faster, healthierReplicas = 0, 0
	}
	if isFailureDue {
		faster |= p.moreCPU
	} else {
		healthierReplicas = 0
	}
	// On machines that are all noisy, the best of many reports is far better than the leader's by chance.
	if 2*faster.Count() < reporters.Count() {
		faster = 0
	}
	p.faster, p.adequate = 0, adequate
	if p.options.HandsOverWhenSlow {
		p.faster = faster | healthierReplicas
	}
}

// followProbe runs for each heartbeat that a member answers, and returns what to report.
func (c *candidacy) followProbe(isProbed bool) probeReport {
	if isProbed != c.isProbed {
		c.candidateMeasurement = candidateMeasurement{isProbed: isProbed}
	}
	if isProbed {
		c.recordProbe()
	}
	if !c.isCandidate() {
		return probeReport{}
	}
	c.cpu.update(c.now, c.config.ReadCPUTimes)
	return probeReport{
		delay: c.meter.getMedian(), cpuWaitPercent: c.cpu.waitPercent, coreCount: uint64(math.Ceil(c.cpu.times.CoreLimit)),
		stealPercent: c.cpu.stealPercent, availableCores: c.cpu.availableCores,
	}
}

func (c *candidacy) isCandidate() bool {
	member := c.latest.State.GetMember(c.self)
	isFit := member != nil && member.Role.IsVotingReplica() && !member.Leaving && !c.logReport.Unfit
	return c.isProbed && isFit && c.now >= c.backoffUntil && c.now < c.detector.promisedUntil
}

func (c *candidacy) advance() {
	if c.isCandidate() && c.takeTick(&c.pingAt, c.options.HeartbeatInterval) {
		c.network.sendToPeers(c.quorum, message{kind: kindPing, value: uint64(c.now)})
		c.receivePong(c.self, c.now)
	}
}

func (c *candidacy) receivePong(from api.NodeID, sentAt host.Time) {
	if !c.isProbed || sentAt > c.now {
		return
	}
	c.answers[from] = max(c.answers[from], sentAt)
	if answeredAt := c.findMajorityTime(&c.answers); answeredAt > c.answeredAt {
		if c.answeredAt != 0 {
			c.meter.addRenewal(c.now-c.answeredAt, c.options.HeartbeatInterval, c.logReport.AppendDuration)
		}
		c.answeredAt = answeredAt
	}
}
