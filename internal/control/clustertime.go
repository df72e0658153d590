package control

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// clockTolerance is how far two wall clocks may differ and still agree.
	clockTolerance = 50 * time.Millisecond
)

// clockSample is a member's wall time, read at some moment between two local times.
type clockSample struct {
	sentAt, receivedAt host.Time
	unixMicros         int64
}

// clockSamples holds the leader's latest sample of each other member.
type clockSamples struct {
	samples [api.MaxMembers]clockSample
	// pairedAt is since when exactly one other member has had a recent sample; 0 otherwise.
	pairedAt host.Time
}

func (c *clockSamples) addSample(node api.NodeID, sample clockSample) {
	if sample.sentAt >= c.samples[node].sentAt {
		c.samples[node] = sample
	}
}

// clockAnchor is the last reading of the wall clock that agreed with the monotonic clock, the only other clock of a
// sole member. It outlasts an epoch, and through Config.WallClockStep a process. It is zero once other members' clocks
// have been heard.
type clockAnchor clockSample

func newClockAnchor(config *Config) clockAnchor {
	wallTime := config.Host.WallTime().Add(-config.WallClockStep)
	return clockAnchor{sentAt: config.Host.Now(), unixMicros: wallTime.UnixMicro()}
}

// carryForward returns the wall time by the monotonic clock. After a step of the wall clock, it differs from own.
func (a *clockAnchor) carryForward(own clockSample) clockSample {
	carried := own
	carried.unixMicros = a.unixMicros + (own.sentAt - a.sentAt).Microseconds()
	step := max(own.unixMicros-carried.unixMicros, carried.unixMicros-own.unixMicros)
	if a.sentAt != 0 && step > clockTolerance.Microseconds() {
		return carried
	}
	*a = clockAnchor(own)
	return own
}

// computeTime combines the recent samples of peers with the leader's own. It returns false if that is the only one.
func (c *clockSamples) computeTime(own clockSample, peers api.NodeSet) (metadata.ClusterTime, bool) {
	now := own.receivedAt
	samples := append(make([]clockSample, 0, api.MaxMembers), own)
	for node := range peers.All() {
		if sample := c.samples[node]; sample.sentAt != 0 && now-sample.receivedAt <= metadata.MaxClockSampleAge {
			samples = append(samples, sample)
		}
	}
	lowerRank, upperRank := (len(samples)-1)/2, len(samples)/2
	getNoAge := func(clockSample) time.Duration { return 0 }
	getMinAge := func(s clockSample) time.Duration { return now - s.receivedAt }
	getMaxAge := func(s clockSample) time.Duration { return now - s.sentAt }
	result := metadata.ClusterTime{
		MeasuredAt:         now,
		PassedMicros:       selectReading(samples, lowerRank, getNoAge),
		UpperReadingMicros: selectReading(samples, upperRank, getNoAge),
		LowerMicros:        selectReading(samples, lowerRank, getMinAge),
		UpperMicros:        selectReading(samples, upperRank, getMaxAge),
	}
	// Either the leader's clocks are correct and so is the bound, or this peer's are and the bound covers it.
	agreementLimit := result.UpperMicros + clockTolerance.Microseconds()
	for _, sample := range samples[1:] {
		if sample.unixMicros <= agreementLimit {
			result.UpperMicros = max(result.UpperMicros, sample.unixMicros)
			result.CheckedAt = max(result.CheckedAt, sample.sentAt)
		}
	}
	if len(samples) != 2 {
		c.pairedAt = 0
	} else if c.pairedAt == 0 {
		c.pairedAt = now
	}
	// If the first two clocks disagree, a third is worth waiting for: rows would outlive their TTL by the difference.
	isAmbiguous := result.UpperMicros-result.LowerMicros > time.Second.Microseconds()
	if isAmbiguous && c.pairedAt != 0 && peers.Count() > 1 && now-c.pairedAt < metadata.MaxClockSampleAge {
		result.CheckedAt = 0
	}
	return result, len(samples) > 1
}

// selectReading adds its age to each reading, and returns the one at rank in ascending order.
func selectReading(samples []clockSample, rank int, getAge func(clockSample) time.Duration) int64 {
	readings := make([]int64, 0, api.MaxMembers)
	for _, sample := range samples {
		readings = append(readings, sample.unixMicros+getAge(sample).Microseconds())
	}
	slices.Sort(readings)
	return readings[rank]
}

// updateClusterTime runs on the leader. Each change costs a View, so an answer that proves nothing new makes none.
func (n *Node) updateClusterTime() {
	l := &n.lease
	own := clockSample{sentAt: n.now, receivedAt: n.now, unixMicros: n.host.WallTime().UnixMicro()}
	peers, isAlone := n.members.Without(n.self), n.quorum.Count() == 1
	if isAlone {
		l.clocks.addSample(n.self, n.clockAnchor.carryForward(own))
		peers = api.NodeSet(0).With(n.self)
	} else {
		n.clockAnchor = clockAnchor{}
	}
	next, isKnown := l.clocks.computeTime(own, peers)
	if isAlone {
		next.CheckedAt = l.confirmation.confirmedAt
	}
	if isKnown && (next.CheckedAt != n.clusterTime.CheckedAt || l.confirmation.confirmedAt > n.clusterTime.MeasuredAt) {
		n.clusterTime = next
	}
}

func (n *Node) encodeWallTime() []byte { return wire.AppendInt(nil, n.host.WallTime().UnixMicro()) }

// encodeClusterTime returns the body of a heartbeat, which is 0 while this leader has no recent bounds.
func (n *Node) encodeClusterTime() []byte {
	if n.clusterTime.CheckedAt == 0 || n.now-n.clusterTime.MeasuredAt > metadata.MaxClockSampleAge {
		return wire.AppendInt(nil, 0)
	}
	return wire.AppendInt(nil, n.clusterTime.GetUpperBound(n.now).UnixMicro())
}

func (n *Node) adoptClusterTime(heartbeat *message) {
	if unixMicros := heartbeat.unixMicros; unixMicros != 0 {
		n.clusterTime = metadata.ClusterTime{MeasuredAt: n.now, LowerMicros: unixMicros, UpperMicros: unixMicros}
		n.clockAnchor = clockAnchor{}
	}
}
