package control

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// minLinkRate, in bytes per second, is several times what Raft heartbeats need.
const minLinkRate = 8 << 10

// linkRateMonitor tells a nearly dead link from a full one. Both deliver bytes and queue messages, but only the first
// gains from copies through a third member. Each direct Raft heartbeat carries sentBytes, which the member echoes.
type linkRateMonitor struct {
	// sentBytes counts what this process has sent directly.
	sentBytes uint64
	// A measurement starts from the echo of startBytes, and ends with one of at least awaitedBytes, unless that is 0.
	startBytes, awaitedBytes uint64
	// excessDuration is the time of the measurement beyond a round trip, while the member was answering. A paused
	// process is no evidence about its link.
	excessDuration time.Duration
	heartbeatAt    host.Time
	wasAnswering   bool
	// isTooSlow lasts until a measurement has shown minLinkRate.
	isTooSlow bool
}

// recordHeartbeat precedes a heartbeat that carries sentBytes.
func (m *linkRateMonitor) recordHeartbeat(now host.Time, isAnswering bool, linkTimeout time.Duration) {
	if m.awaitedBytes == 0 {
		m.awaitedBytes, m.excessDuration, m.heartbeatAt = m.sentBytes, -2*linkTimeout, now
	} else if !isAnswering || !m.wasAnswering {
		m.awaitedBytes = m.sentBytes // The earlier heartbeats may be lost.
	}
	if isAnswering {
		m.excessDuration += min(now-m.heartbeatAt, linkTimeout)
		m.isTooSlow = m.isTooSlow || m.isOverdue(m.awaitedBytes)
	}
	m.heartbeatAt, m.wasAnswering = now, isAnswering
}

func (m *linkRateMonitor) isOverdue(endBytes uint64) bool {
	return m.excessDuration.Seconds()*minLinkRate > float64(endBytes-m.startBytes)
}

// recordEcho ignores a byteCount above sentBytes, which answers an earlier process.
func (m *linkRateMonitor) recordEcho(byteCount uint64) {
	if m.awaitedBytes != 0 && m.awaitedBytes <= byteCount && byteCount <= m.sentBytes {
		m.isTooSlow = m.isOverdue(byteCount)
		m.startBytes, m.awaitedBytes = byteCount, 0
	}
}
