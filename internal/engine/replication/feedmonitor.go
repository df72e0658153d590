package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

// minFeedPercent of the bytes that the log grows by is the least that a sufficient feed delivers. It exceeds 100,
// because refusals lower the log rate to that of a feed that a scope waits for.
const minFeedPercent = 110

// maxInTransitExcess is how far the lag may exceed replica.feedDelay while all that the replica lacks is in transit. It
// allows for the log writes of source and replica, and equals the lag that ends the catch-up of a replica without delay.
const maxInTransitExcess = replicastate.MaxLiveLag / 2

// minFeedRoundTripCount is the shortest measurement of a feed. The recovery from one lost packet takes about three.
const minFeedRoundTripCount = 4

// feedMonitor detects a standing backlog that does not shrink. The leader knows no link's capacity, so it then tries
// another source. That costs round trips, and cannot help if the replica's own link is the limit, so each further
// change needs longer evidence. See journal/bugs/f169-lossy-replica-changes-source.md.
type feedMonitor struct {
	// isStarved says that a feed has been insufficient during this catch-up.
	isStarved bool
	// slowSources were insufficient although they fed no other replica.
	slowSources api.NodeSet
	// interval is the period over which a feed is measured. It doubles after each change that has not helped.
	interval time.Duration
	// start is the first sample of the present interval, all of which is in session and has had a backlog. wasShared
	// says that the source has had another feed since then.
	start     transferSample
	startLag  time.Duration
	session   Session
	wasShared bool
}

// observeProgress precedes each choice of a source for r, whose present one is source. appendedBytes is that of the
// leader's Log, and isShared says that source feeds another replica too.
func (m *feedMonitor) observeProgress(
	now host.Time, r, source *replica, lag time.Duration, appendedBytes int64, isShared bool,
) {
	m.interval = max(m.interval, transferSampleInterval)
	sample := transferSample{at: now, appendedBytes: appendedBytes, receivedBytes: int64(r.ReceivedBytes)}
	isLimitedByReplica := r.Rebuilding || r.awaitsPeer || r.IsDiskSlow || r.IsDiskFull || r.AwaitsControlState
	// A feed that has once delivered all that its source had is sufficient, however a stall raises the lag afterwards.
	hasBacklog := lag-r.feedDelay > maxInTransitExcess
	if hasBacklog && m.session == r.session && r.Source == r.directedSource && !isLimitedByReplica {
		m.wasShared = m.wasShared || isShared
		receivedBytes := sample.receivedBytes - m.start.receivedBytes
		// One frame can take longer than an interval. The replica itself detects a silent source.
		mayBeInTransfer := receivedBytes == 0 && source.Durable > r.Received
		if now-m.start.at < max(m.interval, minFeedRoundTripCount*r.feedDelay) || mayBeInTransfer {
			return
		}
		// The log grows with the feed if the replica's confirmations resume suspended writes. Only the lag falls then.
		hasGainedTime := 100*(m.startLag-lag) > (minFeedPercent-100)*(now-m.start.at)
		if !hasGainedTime && 100*receivedBytes <= minFeedPercent*(appendedBytes-m.start.appendedBytes) {
			m.recordInsufficientFeed(r.Source)
		}
	}
	m.start, m.startLag, m.session, m.wasShared = sample, lag, r.session, isShared
}

func (m *feedMonitor) recordInsufficientFeed(source api.NodeID) {
	m.isStarved = true
	if m.wasShared {
		return
	}
	if m.slowSources != 0 {
		m.interval = min(2*m.interval, maxHoldDuration)
	}
	if m.slowSources.Contains(source) {
		// No untried source was available, so the earlier ones are tried again.
		m.slowSources = 0
	}
	m.slowSources = m.slowSources.With(source)
}
