package overload

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// Replies leave a connection in order, so a refusal can wait as long as an admitted request takes.
	minTargetLatency = 25 * time.Millisecond
	// maxLatencyFactor times the target is accepted before the limit shrinks.
	maxLatencyFactor = 4
	baseWindowCount  = 100
	// The target rises by extraLatencyStep in each window, up to maxExtraLatency, while the rate is below minRateShare of
	// the highest. It falls again above goodRateShare.
	extraLatencyStep, maxExtraLatency = 10 * time.Millisecond, 150 * time.Millisecond
	minRateShare, goodRateShare       = 0.65, 0.75
	// limitHeadroom lets the limit grow from nothing, and makes the limits of several servers converge.
	limitHeadroom = 64
	// Shedding ends after a reviewPeriod in which less than 1/exitDivisor of the served cost was refused.
	reviewPeriod = time.Second
	exitDivisor  = 8
	// maxSheddingTime ends the refusals of a closed loop that passes for an open one, and keeps them up by spinning.
	// An open loop is detected again.
	maxSheddingTime = 3 * time.Minute
)

// shedder limits the backlog to the product of the highest service rate and a target latency. While the latency is below
// the target, that limit raises the rate and so itself.
//
// The limit does not follow a falling rate at once. Refusals take CPU time, which raises the latency even without a
// queue, and a lower limit would then only lower the rate further. Where they take most of it, goodput comes first: a
// longer backlog gives each system call more requests.
type shedder struct {
	isActive bool
	// baseLatencies holds the lowest latency of the current and the last baseWindowCount windows with a short backlog.
	baseLatencies   [2]time.Duration
	baseSampleCount int
	targetLatency   time.Duration
	startedAt       host.Time
	extraLatency    time.Duration
	maxRate         float64
	period          reviewedPeriod
}

type reviewedPeriod struct {
	startedAt       host.Time
	refused, served float64
	maxLimit        int64
	minLatency      time.Duration
}

func findTargetLatency(baseLatency time.Duration) time.Duration {
	return max(minTargetLatency, 2*baseLatency)
}

func (s *shedder) getBaseLatency() time.Duration {
	return getLowerLatency(s.baseLatencies[0], s.baseLatencies[1])
}

func (s *shedder) start(now host.Time) {
	s.isActive, s.startedAt = true, now
	s.maxRate, s.extraLatency = 0, 0
	s.targetLatency = findTargetLatency(s.getBaseLatency())
	s.period = reviewedPeriod{startedAt: now}
}

func (s *shedder) getLimit(rate float64) int64 {
	latency := s.targetLatency + s.extraLatency
	return int64(min(max(s.maxRate, rate), maxLatencyFactor*rate)*latency.Seconds()) + limitHeadroom
}

func (s *shedder) observeBaseLatency(w *window) {
	if w.minLatency == 0 || w.backlog >= longBacklog {
		return
	}
	if s.baseSampleCount%baseWindowCount == 0 {
		s.baseLatencies = [2]time.Duration{0, s.baseLatencies[0]}
	}
	s.baseSampleCount++
	s.baseLatencies[0] = getLowerLatency(s.baseLatencies[0], w.minLatency)
}

func (s *shedder) observeWindow(w *window, rate float64) {
	if !s.isActive {
		s.observeBaseLatency(w)
		return
	}
	s.maxRate = max(s.maxRate, rate)
	if rate < minRateShare*s.maxRate && w.backlog < 2*s.getLimit(rate) {
		s.extraLatency = min(s.extraLatency+extraLatencyStep, maxExtraLatency)
	} else if rate > goodRateShare*s.maxRate {
		s.extraLatency = max(s.extraLatency-extraLatencyStep, 0)
	}
	p := &s.period
	p.refused += w.refused
	p.served += w.served
	p.maxLimit = max(p.maxLimit, s.getLimit(rate))
	p.minLatency = getLowerLatency(p.minLatency, w.minLatency)
	if w.end-p.startedAt < reviewPeriod {
		return
	}
	s.isActive = exitDivisor*p.refused > p.served && w.end-s.startedAt < maxSheddingTime
	// If the longest backlog does not restore the rate, the cluster itself has become slower.
	if s.extraLatency == maxExtraLatency && rate < minRateShare*s.maxRate {
		s.maxRate = rate
	}
	// A latency that stays above the target with almost no backlog is that of the path itself.
	if p.maxLimit < 4*limitHeadroom && p.minLatency > s.targetLatency {
		s.targetLatency = findTargetLatency(p.minLatency)
	}
	*p = reviewedPeriod{startedAt: w.end}
}
