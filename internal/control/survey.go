package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Commits wait for the leader to run, for a round trip from it to a majority, and for its log's disk. The sum is a
// node's delay. The leader measures its own with each heartbeat. If that is high, if it is starved of CPU, or if it is
// outside the preferred group, it starts a survey: for surveyDuration the other data nodes measure their delay with
// pings, and report it in their promises. The verdict names the nodes that are faster, and those that are not much
// slower. placement.go decides whether one of them should lead.
//
// Leading is itself a load, so a successor may turn out as slow as its predecessor. Two rules keep leadership from
// oscillating. A node that has handed over for being slow is no candidate for candidacyBackoff. And a successor that
// is never fast starts no survey for successorBackoff, unless it becomes much slower still or is outside the
// preferred group.
//
// The measurements behind these values are in journal/leader-placement.md.
const (
	// A node is much slower than another if its delay exceeds twice the other's by slowDelay.
	slowDelay      = 20 * time.Millisecond
	surveyDuration = 2 * time.Second
	// surveyInterval separates surveys, unless the leader's delay or wait for a CPU has become much worse.
	surveyInterval = 10 * time.Second
	// verdictDuration is how long the engine has to act on a survey.
	verdictDuration  = 500 * time.Millisecond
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

// survey is the leader's side.
type survey struct {
	meter delayMeter
	cpu   cpuMeter
	// lowestWaitPercent is the lowest cpu.waitPercent since the last survey began or ended.
	lowestWaitPercent uint64
	// lowestDelay is the lowest median since the start of the last survey, or 0.
	lowestDelay time.Duration
	// startedAt is that of the survey in progress, or 0. endedAt is that of the last one, or the start of the epoch.
	startedAt, endedAt host.Time
	backoffUntil       host.Time
	reports            [api.MaxMembers]surveyReport
	// faster and adequate are empty outside verdictDuration. adequate holds the nodes that are not much slower.
	faster, adequate api.NodeSet
}

// surveyReport is what a member has last measured. delay is 0 if it is no candidate.
type surveyReport struct {
	delay                     time.Duration
	cpuWaitPercent, coreCount uint64
}

// candidacy is a member's side.
type candidacy struct {
	// isSurveyed is that of the last heartbeat.
	isSurveyed         bool
	meter              delayMeter
	cpu                cpuMeter
	answers            [api.MaxMembers]host.Time
	pingAt, answeredAt host.Time
	backoffUntil       host.Time
}

func (n *Node) newSurvey() survey {
	s := survey{endedAt: n.now}
	if n.candidacy.isSurveyed {
		s.backoffUntil = n.now + successorBackoff
	}
	n.candidacy.isSurveyed = false
	return s
}

// advanceSurvey runs before each heartbeat.
func (n *Node) advanceSurvey() {
	s := &n.lease.survey
	delay := s.meter.getMedian()
	if n.options.HandsOverWhenSlow {
		s.cpu.update(n.now, n.config.ReadCPUTimes)
	}
	s.lowestDelay = min(cmp.Or(s.lowestDelay, delay), delay)
	s.lowestWaitPercent = min(s.lowestWaitPercent, s.cpu.waitPercent)
	switch {
	case delay == 0:
	case s.startedAt == 0:
		if delay <= slowDelay && !s.cpu.isStarved && n.now-s.endedAt >= settlingTime {
			s.backoffUntil = 0
		}
		if n.isSurveyDue(delay) {
			s.startedAt, s.reports = n.now, [api.MaxMembers]surveyReport{}
			s.lowestDelay, s.lowestWaitPercent = delay, s.cpu.waitPercent
		}
	case n.now-s.startedAt < surveyDuration:
	case n.now-s.startedAt < surveyDuration+verdictDuration:
		n.judgeSurvey(delay)
	default:
		*s = survey{
			meter: s.meter, cpu: s.cpu, endedAt: n.now,
			lowestWaitPercent: s.cpu.waitPercent, lowestDelay: s.lowestDelay,
		}
	}
}

func (n *Node) isSurveyDue(delay time.Duration) bool {
	s := &n.lease.survey
	isIntervalOver := n.now-s.endedAt >= surveyInterval
	if n.options.HandsOverWhenSlow && isMuchSlower(delay, s.lowestDelay) {
		return true
	}
	isSlow := n.options.HandsOverWhenSlow && delay > slowDelay && isIntervalOver
	isStarved := s.cpu.isStarved && (isIntervalOver || s.cpu.waitPercent > s.lowestWaitPercent*3/2)
	preferred := n.selectPreferred()
	isMisplaced := preferred != 0 && !preferred.Contains(n.self) && isIntervalOver
	return ((isSlow || isStarved) && n.now >= s.backoffUntil) || isMisplaced
}

// judgeSurvey counts a node as faster only if the leader was much slower, or starved, throughout the survey. A stall that all nodes
// share reaches the leader's median before it reaches their reports.
func (n *Node) judgeSurvey(delay time.Duration) {
	s, state := &n.lease.survey, n.latest.State
	var reporters, faster, adequate api.NodeSet
	for node := range state.GetCaughtUpReplicas().Without(n.self).All() {
		report := s.reports[node]
		if report.delay == 0 || n.now-n.lease.promises[node] > n.options.Lease {
			continue
		}
		reporters = reporters.With(node)
		if isMuchSlower(report.delay, delay) {
			continue
		}
		adequate = adequate.With(node)
		if s.cpu.isOverloadedFor(report.coreCount) {
			continue
		}
		isFaster := n.options.HandsOverWhenSlow && isMuchSlower(s.lowestDelay, report.delay)
		hasMoreCPU := s.cpu.isStarved && s.lowestWaitPercent >= max(starvedPercent, 3*report.cpuWaitPercent)
		if isFaster || hasMoreCPU {
			faster = faster.With(node)
		}
	}
	// On machines that are all noisy, the best of many reports is far better than the leader's by chance.
	if 2*faster.Count() < reporters.Count() {
		faster = 0
	}
	s.faster, s.adequate = faster, adequate
}

// followSurvey runs for each heartbeat that a member answers, and returns what to report.
func (n *Node) followSurvey(isSurveyed bool) surveyReport {
	c := &n.candidacy
	if isSurveyed != c.isSurveyed {
		*c = candidacy{isSurveyed: isSurveyed, backoffUntil: c.backoffUntil}
	}
	if !n.isCandidate() {
		return surveyReport{}
	}
	c.cpu.update(n.now, n.config.ReadCPUTimes)
	return surveyReport{c.meter.getMedian(), c.cpu.waitPercent, c.cpu.times.CoreCount}
}

func (n *Node) isCandidate() bool {
	c, member := &n.candidacy, n.latest.State.GetMember(n.self)
	isFit := member != nil && !member.Witness && !member.Leaving && !n.logReport.Unfit
	return c.isSurveyed && isFit && n.now >= c.backoffUntil && n.now < n.detector.promisedUntil
}

func (n *Node) advanceCandidacy() {
	if n.isCandidate() && n.takeTick(&n.candidacy.pingAt, n.options.getRaftTick()) {
		n.sendToPeers(n.quorum, message{kind: kindPing, value: uint64(n.now)})
		n.receivePong(n.self, n.now)
	}
}

func (n *Node) receivePong(from api.NodeID, sentAt host.Time) {
	c := &n.candidacy
	if !c.isSurveyed || sentAt > n.now {
		return
	}
	c.answers[from] = max(c.answers[from], sentAt)
	if answeredAt := n.findMajorityTime(&c.answers); answeredAt > c.answeredAt {
		if c.answeredAt != 0 {
			c.meter.addRenewal(n.now-c.answeredAt, n.options.getRaftTick(), n.logReport.AppendDuration)
		}
		c.answeredAt = answeredAt
	}
}
