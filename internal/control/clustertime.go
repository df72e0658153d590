package control

import (
	"math"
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

// selectRecent returns those of nodes whose samples may still be used at now.
func (c *clockSamples) selectRecent(nodes api.NodeSet, now host.Time) (recent api.NodeSet) {
	for node := range nodes.All() {
		if sample := &c.samples[node]; sample.sentAt != 0 && now-sample.receivedAt <= metadata.MaxClockSampleAge {
			recent = recent.With(node)
		}
	}
	return recent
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
	for node := range c.selectRecent(peers, now).All() {
		samples = append(samples, c.samples[node])
	}
	lowerRank, upperRank := (len(samples)-1)/2, len(samples)/2
	getNoAge := func(clockSample) time.Duration { return 0 }
	getMinAge := func(s clockSample) time.Duration { return now - s.receivedAt }
	// A reading's age is known only to within its round trip, which a partition can make seconds long. So the upper bound
	// takes the possible age that agrees best with the leader's own clock. If that clock is behind, the loop below still
	// keeps the bound after every event below CheckedAt.
	getClosestAge := func(s clockSample) time.Duration {
		ageMicros := min(max(own.unixMicros-s.unixMicros, getMinAge(s).Microseconds()), (now - s.sentAt).Microseconds())
		return time.Duration(ageMicros) * time.Microsecond
	}
	result := metadata.ClusterTime{
		MeasuredAt:         now,
		PassedMicros:       selectReading(samples, lowerRank, getNoAge),
		UpperReadingMicros: selectReading(samples, upperRank, getNoAge),
		LowerMicros:        selectReading(samples, lowerRank, getMinAge),
		UpperMicros:        selectReading(samples, upperRank, getClosestAge),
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

// clusterClock holds this node's bounds on the cluster time.
type clusterClock struct {
	*localNode

	// time is computed by the leader. Any other member keeps it within the bounds of each heartbeat, with a CheckedAt of 0.
	time   metadata.ClusterTime
	anchor clockAnchor
}

// updateClusterTime runs on the leader, whose epoch a majority has confirmed at confirmedAt. Each change costs a View,
// so an answer that proves nothing new makes none.
func (c *clusterClock) updateClusterTime(samples *clockSamples, confirmedAt host.Time) {
	own := clockSample{sentAt: c.now, receivedAt: c.now, unixMicros: c.host.WallTime().UnixMicro()}
	peers, isAlone := c.members.Without(c.self)&^c.readReplicas, c.quorum.Count() == 1 && c.membership.HasOneMember()
	if isAlone {
		samples.addSample(c.self, c.anchor.carryForward(own))
		peers = api.NodeSet(0).With(c.self)
	} else {
		c.anchor = clockAnchor{}
	}
	next, isKnown := samples.computeTime(own, peers)
	if isAlone {
		next.CheckedAt = confirmedAt
	}
	if isKnown && (next.CheckedAt != c.time.CheckedAt || confirmedAt > c.time.MeasuredAt) {
		c.time = next
	}
}

func (n *localNode) encodeWallTime() []byte {
	return wire.AppendInt(nil, n.host.WallTime().UnixMicro())
}

// encodeClusterTime returns the body of a heartbeat, which is 0 while this leader has no recent bounds.
func (c *clusterClock) encodeClusterTime() []byte {
	if c.time.CheckedAt == 0 || c.now-c.time.MeasuredAt > metadata.MaxClockSampleAge {
		return wire.AppendInt(nil, 0)
	}
	return wire.AppendInt(nil, c.time.GetUpperBound(c.now).UnixMicro())
}

// encodeClockOffset returns whether node has a recent sample, and then what it must add to its wall clock to get the
// cluster time. A sample is older than its arrival, so the sum is an upper bound. Unlike a time, an offset does not age
// in transit.
func (c *clusterClock) encodeClockOffset(samples *clockSamples, node api.NodeID) []byte {
	if samples.selectRecent(api.NodeSet(0).With(node), c.now) == 0 {
		return wire.AppendBool(nil, false)
	}
	sample, unixMicros := &samples.samples[node], c.time.GetUpperBound(c.now).UnixMicro()
	return wire.AppendInt(wire.AppendBool(nil, true), unixMicros-sample.unixMicros-(c.now-sample.receivedAt).Microseconds())
}

// decodeClockOffset takes a result of encodeClockOffset.
func decodeClockOffset(encoded []byte) (offsetMicros int64, isFound bool) {
	reader := wire.NewReader(encoded)
	if isFound = reader.Bool(); isFound {
		offsetMicros = reader.Int()
	}
	return offsetMicros, isFound && reader.Err() == nil
}

// adoptClusterTime takes the heartbeat's time only as a lower bound, because a partition can delay a heartbeat for as long
// as it lasts. The upper bound corrects a member whose own clock has run ahead.
func (c *clusterClock) adoptClusterTime(heartbeat *message) {
	earliest, latest := heartbeat.unixMicros, int64(math.MaxInt64)
	offsetMicros, hasOffset := decodeClockOffset(heartbeat.clockOffset)
	switch {
	case earliest == 0:
		return
	case len(heartbeat.clockOffset) == 0: // Before cluster version 5, nothing else could correct this member.
		latest = earliest
	case hasOffset:
		latest = c.host.WallTime().UnixMicro() + offsetMicros
	case c.time.MeasuredAt == 0: // The answer to this heartbeat will give the leader a sample.
		return
	}
	c.time = c.time.ClampToInterval(c.now, c.host.WallTime(), earliest, latest)
	c.anchor = clockAnchor{}
}
