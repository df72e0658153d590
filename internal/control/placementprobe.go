package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Commits wait for the leader to run, for a round trip from it to a majority, and for its log's disk. The sum is a
// node's delay. The leader measures its own with each heartbeat. If that is high, if it is starved of CPU, if only
// its store throttles writes, or if it is outside the preferred group, it starts a placement probe: for probeDuration
// the other data nodes measure their delay with pings, and report it in their promises. The decision names the nodes
// that are faster, and those that are not much slower. placement.go decides whether one of them should lead.
//
// Leading is itself a load, so a successor may turn out as slow as its predecessor. Two rules keep leadership from
// oscillating. A node that has handed over for being slow is no candidate for candidacyBackoff, which doubles with
// each further such handover, and ends once no leader has probed for candidacyBackoff. And a successor that is never
// fast starts no probe for successorBackoff, unless it becomes much slower still or is outside the preferred group.
//
// The measurements behind these values are in journal/leader-placement.md.
const (
	// A node is much slower than another if its delay exceeds twice the other's by slowDelay.
	slowDelay     = 20 * time.Millisecond
	probeDuration = 2 * time.Second
	// probeInterval separates probes, unless the leader's delay or wait for a CPU has become much worse.
	probeInterval = 10 * time.Second
	// decisionDuration is how long the engine has to act on a probe.
	decisionDuration = 500 * time.Millisecond
	// handoverDuration prolongs a probe that has found a faster node. Both backoffs start only if it is still in
	// progress when the leader resigns, and a handover may begin at the end of decisionDuration.
	handoverDuration = time.Second
	candidacyBackoff = 10 * time.Minute
	successorBackoff = time.Minute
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
	// lowestWaitPercent is the lowest cpu.waitPercent of the windows that have ended during the present probe, or else
	// since the last one.
	lowestWaitPercent uint64
	// lowestDelay is the lowest median since the start of the last probe, or 0.
	lowestDelay time.Duration
	// startedAt is when the probe in progress began, or 0. endedAt is when the last one ended, or the epoch began.
	startedAt, endedAt host.Time
	backoffUntil       host.Time
	reports            [api.MaxMembers]probeReport
	// faster and adequate are empty outside decisionDuration. adequate holds the nodes that are not much slower.
	faster, adequate api.NodeSet
	// hasFoundFaster says that faster has held a node during the probe in progress.
	hasFoundFaster bool
}

// probeReport is what a member has last measured. delay is 0 if it is no candidate.
type probeReport struct {
	delay                     time.Duration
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

// endProbe runs when this node becomes the leader. It reports whether its predecessor had a probe in progress.
func (c *candidacy) endProbe() (wasProbed bool) {
	wasProbed = c.isProbed
	c.isProbed = false
	return wasProbed
}

// advance runs before each heartbeat.
func (p *placementProbe) advance(promises *[api.MaxMembers]host.Time) {
	delay := p.meter.getMedian()
	if p.options.HandsOverWhenSlow && p.cpu.update(p.now, p.config.ReadCPUTimes) {
		p.lowestWaitPercent = min(p.lowestWaitPercent, p.cpu.waitPercent)
	}
	p.lowestDelay = min(cmp.Or(p.lowestDelay, delay), delay)
	switch {
	case delay == 0:
	case p.startedAt == 0:
		if delay <= slowDelay && !p.cpu.isStarved && p.now-p.endedAt >= settlingTime {
			p.backoffUntil = 0
		}
		if p.isProbeDue(delay) {
			p.startedAt = p.now
			p.reports = [api.MaxMembers]probeReport{}
			p.lowestDelay = delay
			p.lowestWaitPercent = maxWaitPercent
		}
	case p.now-p.startedAt < probeDuration:
	case p.now-p.startedAt < probeDuration+decisionDuration:
		p.compareReports(delay, promises)
		p.hasFoundFaster = p.hasFoundFaster || p.faster != 0
	case p.hasFoundFaster && p.now-p.startedAt < probeDuration+decisionDuration+handoverDuration:
		p.faster, p.adequate = 0, 0
	default:
		*p = placementProbe{
			localNode: p.localNode, placement: p.placement, meter: p.meter, cpu: p.cpu, endedAt: p.now,
			lowestWaitPercent: p.cpu.waitPercent, lowestDelay: p.lowestDelay,
		}
	}
}

func (p *placementProbe) isProbeDue(delay time.Duration) bool {
	isIntervalOver := p.now-p.endedAt >= probeInterval
	if p.options.HandsOverWhenSlow && isMuchSlower(delay, p.lowestDelay) {
		return true
	}
	isSlow := p.options.HandsOverWhenSlow && (delay > slowDelay || p.logReport.FasterStores != 0) && isIntervalOver
	isStarved := p.cpu.isStarved && (isIntervalOver || p.cpu.waitPercent > p.lowestWaitPercent*3/2)
	isStolen := p.cpu.hasLastingSteal() && isIntervalOver
	preferred := p.placement.selectPreferred()
	isMisplaced := preferred != 0 && !preferred.Contains(p.self) && isIntervalOver
	return ((isSlow || isStarved || isStolen) && p.now >= p.backoffUntil) || isMisplaced
}

// compareReports counts a node as faster only if the leader was much slower, or starved, throughout the probe. A stall
// that all nodes share reaches the leader's median before it reaches their reports.
func (p *placementProbe) compareReports(delay time.Duration, promises *[api.MaxMembers]host.Time) {
	state := p.latest.State
	var reporters, faster, adequate api.NodeSet
	for node := range state.GetCaughtUpReplicas().Without(p.self).All() {
		report := p.reports[node]
		if report.delay == 0 || p.now-promises[node] > p.options.Lease {
			continue
		}
		reporters = reporters.With(node)
		if isMuchSlower(report.delay, delay) {
			continue
		}
		adequate = adequate.With(node)
		if p.cpu.isOverloadedFor(report.coreCount) {
			continue
		}
		isFaster := p.options.HandsOverWhenSlow && isMuchSlower(p.lowestDelay, report.delay)
		hasMoreCPU := p.cpu.isStarved && p.lowestWaitPercent >= max(starvedPercent, 3*report.cpuWaitPercent)
		hasLessSteal := p.cpu.hasLastingSteal() && report.hasStealPercent && 3*report.stealPercent <= lastingStealPercent
		if isFaster || hasMoreCPU || hasLessSteal {
			faster = faster.With(node)
		}
	}
	// On machines that are all noisy, the best of many reports is far better than the leader's by chance.
	if 2*faster.Count() < reporters.Count() {
		faster = 0
	}
	if p.options.HandsOverWhenSlow {
		faster |= reporters & p.logReport.FasterStores
	}
	p.faster = faster
	p.adequate = adequate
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
		delay: c.meter.getMedian(), cpuWaitPercent: c.cpu.waitPercent, coreCount: c.cpu.times.CoreCount,
		stealPercent: c.cpu.stealPercent,
	}
}

func (c *candidacy) isCandidate() bool {
	member := c.latest.State.GetMember(c.self)
	isFit := member != nil && member.Role.IsVotingReplica() && !member.Leaving && !c.logReport.Unfit
	return c.isProbed && isFit && c.now >= c.backoffUntil && c.now < c.detector.promisedUntil
}

func (c *candidacy) advance() {
	if c.isCandidate() && c.takeTick(&c.pingAt, c.options.getRaftTick()) {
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
			c.meter.addRenewal(c.now-c.answeredAt, c.options.getRaftTick(), c.logReport.AppendDuration)
		}
		c.answeredAt = answeredAt
	}
}
