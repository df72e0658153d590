// Package probe tells a lagging gateway from a slow cluster, by comparing gateways. A timeout cannot: it must exceed
// the longest legitimate wait, which is seconds. See journal/gateway-probes.md and journal/router.md.
package probe

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
)

const (
	// ReturnInterval is how often a client that has moved tries its first gateway again. Otherwise clients
	// would collect on the leader, whose gateway never lags behind it.
	ReturnInterval = 5 * time.Second

	// A candidate wins by answering roundTripCount probes in sequence.
	roundTripCount   = 3
	maxHeadStart     = 400 * time.Millisecond
	smoothingSamples = 16
)

// Timing trades the cost of probes and of needless moves against the time to leave a gateway.
type Timing struct {
	// Interval is how long a client waits for a reply before it probes, and the time between two probes.
	Interval time.Duration
	// minHeadStart is how long the current gateway has, at least, before any other is probed.
	minHeadStart time.Duration
	// A candidate must win by minLead after its first reply. When a new leader starts, all gateways answer within
	// about that time.
	minLead time.Duration
	// candidateTimeout, times the head start over its minimum, ends the wait for a candidate that has failed too.
	candidateTimeout time.Duration
}

var (
	// ClientTiming suits thousands of processes that each open new connections when they move.
	ClientTiming = Timing{40 * time.Millisecond, 20 * time.Millisecond, 25 * time.Millisecond, 400 * time.Millisecond}
	// RouterTiming suits a few that are connected to their candidates.
	RouterTiming = Timing{4 * time.Millisecond, 6 * time.Millisecond, 6 * time.Millisecond, 80 * time.Millisecond}
)

// Func sends one probe through a gateway to the leader. It returns when ctx ends at the latest. POSITION is the
// probe: every user may send it, and the leader answers it at once.
type Func func(ctx context.Context, gatewayIndex int) error

// Detector decides when one client leaves its gateway. One goroutine at a time may use it.
//
// An idle candidate also wins if the delay is the client's own load, which would follow it. So the head start is twice
// the usual round trip of the current gateway, and doubles with each move. A client that overloads the cluster thus
// stops after a few moves, and is as quick as before once its probes are.
type Detector struct {
	Timing Timing
	// usualRoundTrip is a moving average.
	usualRoundTrip time.Duration
}

// FindFasterGateway probes currentIndex, and the other gateways in turn while that probe is unanswered. It
// reports false once that probe is answered or fails, or when ctx ends.
func (d *Detector) FindFasterGateway(
	ctx context.Context, currentIndex, gatewayCount int, send Func,
) (fasterIndex int, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	headStart := min(max(2*d.usualRoundTrip, d.Timing.minHeadStart), maxHeadStart)
	startTime := time.Now()
	var isAnswered atomic.Bool
	go func() {
		isAnswered.Store(send(ctx, currentIndex) == nil) // The client's own requests get the same failure.
		cancel()
	}()
	for attempt := 0; sleep.For(ctx, headStart) && gatewayCount > 1; attempt++ {
		candidateIndex := (currentIndex + 1 + attempt%(gatewayCount-1)) % gatewayCount
		if d.outpacesCurrent(ctx, candidateIndex, headStart, send) {
			d.usualRoundTrip = headStart
			return candidateIndex, true
		}
	}
	<-ctx.Done()
	if isAnswered.Load() {
		// The limit keeps one failover from counting for much.
		d.usualRoundTrip += (min(time.Since(startTime), 2*headStart) - d.usualRoundTrip) / smoothingSamples
	}
	return 0, false
}

// outpacesCurrent reports whether a candidate wins before ctx ends.
func (d *Detector) outpacesCurrent(ctx context.Context, candidateIndex int, headStart time.Duration, send Func) bool {
	timeout := d.Timing.candidateTimeout * (headStart / d.Timing.minHeadStart)
	var firstReplyAt time.Time
	for i := range roundTripCount {
		probeContext, cancel := context.WithTimeout(ctx, timeout)
		err := send(probeContext, candidateIndex)
		cancel()
		if err != nil {
			return false
		}
		if i == 0 {
			firstReplyAt = time.Now()
		}
	}
	return sleep.For(ctx, d.Timing.minLead-time.Since(firstReplyAt))
}
