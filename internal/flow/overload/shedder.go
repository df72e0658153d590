package overload

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// minRisingCount samples with a new peak tell a growing backlog from that of one burst.
	minRisingCount = 3
	// The window shrinks by shrinkFactor, down to minWindowScale, in each sample that has minRateShare of the rate at
	// the full window, unless the rate is rising. It grows by growthFactor in any other.
	shrinkFactor, growthFactor, minWindowScale, minRateShare = 0.8, 1.5, 0.125, 0.85
	// A sample's rate is rising if it exceeds the mean by risingRateFactor.
	risingRateFactor = 1.1
	// Shedding ends after a longDelay in which less than 1/exitDivisor of the served cost was refused.
	exitDivisor = 8
	// maxSheddingTime ends the refusals of a closed loop that passes for an open one, and keeps them up by spinning.
	// An open loop is detected again.
	maxSheddingTime = 3 * time.Minute
)

// sample describes one user in about sampleInterval.
type sample struct {
	end                     host.Time
	servedCost, refusedCost int64
	// rate covers this sample alone, and meanRate is smoothed.
	rate, meanRate           float64
	openBacklog, longBacklog int64
	wasStalled               bool
}

// isRateRising says that meanRate is no measure of the capacity yet.
func (s *sample) isRateRising() bool { return s.rate > risingRateFactor*s.meanRate }

// shedder decides whether one user's open loops are refused beyond the window. That begins once their backlog is long
// and still growing. The backlog of a leader change does not count, nor does that of the longest other stall.
//
// Replies leave a connection in order, so a refusal takes as long as an admitted request. The shedder therefore seeks
// the smallest part of the window that keeps the rate.
type shedder struct {
	// These describe the open loops' backlog since it was last empty, or had halved.
	peak, previous int64
	risingCount    int
	// stallCost has accumulated in the current run of samples without service.
	stallCost, exemptCost int64

	// windowScale is 0 unless the shedder is active. fullRate is the highest mean rate since it was last 1.
	windowScale, fullRate float64
	startedAt, reviewedAt host.Time
	// servedCost and refusedCost are sums since reviewedAt.
	servedCost, refusedCost int64
}

func (s *shedder) isActive() bool { return s.windowScale != 0 }

func (s *shedder) observeSample(next *sample) {
	switch {
	case next.wasStalled:
		*s = shedder{peak: next.openBacklog, previous: next.openBacklog, exemptCost: next.openBacklog}
	case s.isActive():
		s.scaleWindow(next)
		s.reviewRefusals(next)
	case s.detectGrowth(next):
		*s = shedder{windowScale: 1, fullRate: next.meanRate, startedAt: next.end, reviewedAt: next.end}
	}
}

func (s *shedder) detectGrowth(next *sample) bool {
	backlog := next.openBacklog
	if backlog <= s.peak/2 {
		*s = shedder{peak: backlog, previous: backlog, exemptCost: min(s.exemptCost, backlog)}
	}
	// A backlog at its memory limit grows only in refusals.
	isRising := backlog > max(s.peak, next.longBacklog/2) || next.refusedCost > 0
	s.stallCost += backlog - s.previous
	s.peak = max(s.peak, backlog)
	s.previous = backlog
	if next.servedCost == 0 {
		s.exemptCost = max(s.exemptCost, s.stallCost)
	} else {
		s.stallCost = 0
	}
	if isRising {
		s.risingCount++
	}
	return isRising && s.risingCount >= minRisingCount && backlog-s.exemptCost > next.longBacklog
}

func (s *shedder) scaleWindow(next *sample) {
	if s.windowScale == 1 || next.meanRate > s.fullRate {
		s.fullRate = next.meanRate
	}
	if next.rate >= minRateShare*s.fullRate && !next.isRateRising() {
		s.windowScale = max(s.windowScale*shrinkFactor, minWindowScale)
	} else {
		s.windowScale = min(s.windowScale*growthFactor, 1)
	}
}

func (s *shedder) reviewRefusals(next *sample) {
	s.servedCost += next.servedCost
	s.refusedCost += next.refusedCost
	switch {
	case next.end-s.reviewedAt < longDelay:
	case exitDivisor*s.refusedCost > s.servedCost && next.end-s.startedAt < maxSheddingTime:
		s.reviewedAt = next.end
		s.servedCost = 0
		s.refusedCost = 0
	default:
		*s = shedder{}
	}
}
