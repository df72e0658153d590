package control

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

// The measurements behind these values are in journal/lease-and-failover.md.
const (
	// renewalMargin is by how much the lease exceeds the slowest recent renewal.
	renewalMargin = 100 * time.Millisecond
	// A slow renewal counts for one to two times renewalMemory.
	renewalMemory = 5 * time.Minute
	// settlingTime is how long a new leader, which has measured nothing and has a backlog, keeps the longest lease.
	settlingTime = 2 * time.Second
	// From one heartbeat to the next, the length falls by at most 1/leaseDeclineDivisor of their distance.
	leaseDeclineDivisor = 2
)

// leaseLength chooses the length of the promises that a leader asks for.
//
// A frozen leader looks like a stalled one, so the lease is both the duration of a failover and the longest stall that
// causes none. The leader therefore measures its renewals: the time from a heartbeat that a majority has answered until
// a majority has answered a later one. That is the heartbeat interval, a round trip, and any stall of the leader or of
// the majority. The lease stays renewalMargin above the slowest, between Options.MinLease and Options.Lease.
//
// The length falls more slowly than time passes. So a promise for a later heartbeat never ends before one for an
// earlier heartbeat, and a majority may consist of both.
type leaseLength struct {
	startedAt host.Time
	// slowest holds the slowest renewal since periodAt, and that of the period before.
	slowest  [2]time.Duration
	periodAt host.Time
	// length is the lease that the heartbeat sent at chosenAt asked for.
	length   time.Duration
	chosenAt host.Time
}

func newLeaseLength(now host.Time) leaseLength { return leaseLength{startedAt: now, periodAt: now} }

// addRenewal reports whether duration is the slowest renewal that is remembered.
func (l *leaseLength) addRenewal(duration time.Duration) (isSlowest bool) {
	isSlowest = duration > max(l.slowest[0], l.slowest[1])
	l.slowest[0] = max(l.slowest[0], duration)
	return isSlowest
}

// chooseLength returns the length for a heartbeat that is sent at now.
func (l *leaseLength) chooseLength(now host.Time, options *Options) time.Duration {
	if now-l.periodAt >= renewalMemory {
		l.slowest = [2]time.Duration{0, l.slowest[0]}
		l.periodAt = now
	}
	target := max(l.slowest[0], l.slowest[1]) + renewalMargin
	if now-l.startedAt < settlingTime {
		target = options.Lease
	}
	lowest := max(options.MinLease, l.length-min(now-l.chosenAt, options.HeartbeatInterval)/leaseDeclineDivisor)
	l.length = min(max(target, lowest), options.Lease)
	l.chosenAt = now
	return l.length
}
