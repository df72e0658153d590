package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

// FanOutAuto takes the first of three routes that the leader's link can carry. Direct fan-out is a hop faster. Stripes
// need less of the link, and hide a slow relay. Rotation needs least, but every replica waits for a slow relay. When a
// route's standing queue takes half of the scopes' timeout, half of the present log rate becomes its limit, and the
// next route is used whenever the rate is above that.
//
// A path can also lose most of its rate for a moment, as it does while BBR probes it. Every strict receipt then waits for
// that link, whereas stripes need a fifth of the rate from it and can do without it. So direct fan-out also ends once
// two links have had such a queue at different times. See journal/bugs/f1290-direct-fan-out-loses-strict-receipts.md.
//
// The queue may have had another cause, so a limit is retested, ever more rarely. A retest must not cause the overload
// that it looks for: it moves the stream to the earlier route in steps, and ends once the queue outweighs its gain.

const (
	// maxQueuedCount gives stripes time to drain the queue that direct fan-out has left.
	maxQueuedCount = 5
	// A larger cohort than maxRotatedCount keeps its stripes, since one relay takes too long to send all its copies.
	maxRotatedCount  = 12
	minLevelDuration = time.Second

	retestStepCount    = 8
	retestStepDuration = 250 * time.Millisecond
	maxHoldDuration    = 10 * time.Minute
	// A retest is too short to meet an intermittent queue, so it passes, and two more such queues follow.
	intermittentHoldDuration = maxHoldDuration / 4
)

// holdTimer delays a change that has had to be undone, four times as long each time that happens soon again.
type holdTimer struct {
	duration time.Duration
	endsAt   host.Time
}

func (t *holdTimer) start(now host.Time, minDuration time.Duration) {
	if now-t.endsAt > 4*t.duration {
		t.duration = 0
	}
	t.duration = min(max(4*t.duration, minDuration), maxHoldDuration)
	t.endsAt = now + t.duration
}

// The routes of FanOutAuto, by descending use of the leader's link.
const (
	levelDirect = iota
	levelStripe
	levelRotate
)

// relayPolicy decides for FanOutAuto.
type relayPolicy struct {
	level int
	// unsettledAt is the time of the last change or overload. A rate that has fallen soon after it proves nothing.
	unsettledAt host.Time
	// limitRates holds the limit of each level but the last; 0 if it has none. Each level below level has one.
	limitRates [levelRotate]float64
	// rate is the last pathEstimator.logRate. No limit is below minRate.
	rate, minRate float64
	// overloadDelay ends a route. For direct fan-out, both the round trips and the sockets' backlogs must show it.
	overloadDelay time.Duration
	// queuedCount rises in each linkInterval with a queue above overloadDelay that has not shrunk, and falls in each
	// with a lower one.
	queuedCount int
	queueDelay  time.Duration
	// lastQueue is the latest network queue above overloadDelay on a single link under direct fan-out, and isIntermittent
	// says that another link had one within retestInterval before that.
	lastQueue      linkQueue
	isIntermittent bool
	retest         holdTimer
	// retestStep of retestStepCount parts of the stream have used the previous level since steppedAt.
	retestStep int
	steppedAt  host.Time
}

// linkQueue records that the link to node had a queue at a time, which is 0 for none.
type linkQueue struct {
	node api.NodeID
	at   host.Time
}

// newRelayPolicy starts with relays if the previous leader used them. A new leader gets the backlog of every gateway
// at once, which is the worst time to find out that its link is no better.
func newRelayPolicy(now host.Time, log *Log) relayPolicy {
	p := relayPolicy{minRate: log.options.MinRelayedRate}
	if log.relayedAt != 0 && now-log.relayedAt < retestInterval && log.options.FanOut == FanOutAuto {
		p.level = levelStripe
		p.limitRates[levelDirect] = max(p.minRate, 1)
		p.retest.start(now, retestInterval)
		p.unsettledAt = now
	}
	return p
}

// setTimeout leaves half of a step's timeout for the round trip and the disk.
func (p *relayPolicy) setTimeout(timeout time.Duration) {
	p.overloadDelay = max(timeout/2, hopDelay)
}

// update takes the last pathEstimator.logRate and linkMonitor.slowestDelay.
func (p *relayPolicy) update(now host.Time, rate float64, queueDelay time.Duration) {
	p.rate = rate
	p.observeQueue(now, queueDelay)
	switch {
	case p.isOverloaded():
		p.limitRoute(now, retestInterval)
	case p.isIntermittent:
		p.limitRoute(now, intermittentHoldDuration)
	case p.exceedsLimit(p.rate):
		p.setLevel(now, p.level+1)
	case p.level == levelDirect:
	case queueDelay > hopDelay && p.retestStep == 0 &&
		p.minRate < p.rate/2 && p.rate/2 < p.limitRates[p.level-1]:
		// The limit came from a burst. If this route has a queue at the present rate, so would the previous.
		p.limitRates[p.level-1] = p.rate / 2
	case p.rate < 0.75*p.limitRates[p.level-1] && now-p.unsettledAt >= minLevelDuration:
		p.setLevel(now, p.level-1)
	case now >= p.retest.endsAt:
		p.advanceRetest(now)
	}
}

// limitRoute takes the next route whenever the rate exceeds half of the present one, for at least holdDuration.
func (p *relayPolicy) limitRoute(now host.Time, holdDuration time.Duration) {
	p.limitRates[p.level] = max(p.rate/2, p.minRate)
	p.retest.start(now, holdDuration)
	p.setLevel(now, p.level+1)
}

// observeLinkQueue precedes update under direct fan-out, if the link to node alone has a queue above overloadDelay.
func (p *relayPolicy) observeLinkQueue(now host.Time, node api.NodeID) {
	if p.rate <= p.minRate {
		return
	}
	p.isIntermittent = p.lastQueue.at != 0 && p.lastQueue.node != node && now-p.lastQueue.at < retestInterval
	p.lastQueue = linkQueue{node, now}
}

// observeBacklog precedes update while most replicas lag, and returns the rate for it. Refusals lower the log rate then,
// although the link is as busy as ever. So that rate neither keeps an overloaded route nor restores an earlier one.
func (p *relayPolicy) observeBacklog(now host.Time, rate float64) float64 {
	p.unsettledAt = now
	p.retestStep = 0
	p.retest.endsAt = max(p.retest.endsAt, now+minLevelDuration)
	return max(rate, 2*p.minRate)
}

func (p *relayPolicy) exceedsLimit(rate float64) bool {
	return p.level < levelRotate && p.limitRates[p.level] != 0 && rate > p.limitRates[p.level]
}

func (p *relayPolicy) setLevel(now host.Time, level int) {
	p.level = level
	p.unsettledAt = now
	p.retestStep = 0
	p.queuedCount = 0
	p.lastQueue, p.isIntermittent = linkQueue{}, false
}

func (p *relayPolicy) observeQueue(now host.Time, queueDelay time.Duration) {
	if queueDelay <= p.overloadDelay {
		p.queuedCount = max(p.queuedCount-1, 0)
	} else {
		p.unsettledAt = now
		if queueDelay >= p.queueDelay {
			p.queuedCount = min(p.queuedCount+1, maxQueuedCount)
		}
	}
	p.queueDelay = queueDelay
}

func (p *relayPolicy) isOverloaded() bool {
	isDirectOverloaded := p.level == levelDirect && p.queueDelay > p.overloadDelay
	return p.rate > p.minRate && (isDirectOverloaded || (p.level == levelStripe && p.queuedCount >= maxQueuedCount))
}

func (p *relayPolicy) advanceRetest(now host.Time) {
	// Direct fan-out gains only a hop. Stripes gain the strict receipts that a slow relay costs.
	gain := hopDelay / 2
	if p.level == levelRotate {
		gain = p.overloadDelay / 2
	}
	switch {
	case p.retestStep > 0 && p.queueDelay > gain:
		p.retestStep = 0
		p.retest.start(now, retestInterval)
	case now-p.steppedAt < retestStepDuration:
	case p.retestStep < retestStepCount:
		p.retestStep++
		p.steppedAt = now
	default:
		p.setLevel(now, p.level-1)
		p.limitRates[p.level] = 0
	}
}

func (f *fanOut) updatePolicy(now host.Time, sampled api.NodeSet) {
	if f.log.options.FanOut != FanOutAuto {
		// A fixed route has no retest, but its repairs and zones must follow a path that has become longer.
		if now >= f.policy.retest.endsAt {
			f.policy.retest.endsAt = now + retestInterval
			f.estimator.resetBases()
		}
		return
	}
	previous, wasRetesting := f.getRoute(), f.policy.retestStep > 0
	queueDelay := f.links.slowestDelay
	switch {
	case previous != FanOutDirect:
	case queueDelay > f.policy.overloadDelay:
		queueDelay = min(queueDelay, findSlowestDelay(f.subscribed&f.links.nodes, f.measureNetworkDelay))
	case f.links.nodes&^f.progress.states.GetLive() != 0 || f.progress.states.GetUnsettled() != 0:
		f.policy.lastQueue = linkQueue{} // A catch-up fills links too, and stripes would take the rate that it needs.
	default:
		for node := range (sampled & f.subscribed & f.links.nodes).All() {
			if limit := f.policy.overloadDelay; f.estimator.getQueueDelay(node) > limit && f.measureNetworkDelay(node) > limit {
				f.policy.observeLinkQueue(now, node)
			}
		}
	}
	rate := f.estimator.logRate
	if f.progress.states.GetMedianLag(now, f.self) > replicastate.MaxLiveLag {
		rate = f.policy.observeBacklog(now, rate)
	}
	f.policy.update(now, rate, queueDelay)
	if f.policy.retestStep > 0 && !wasRetesting {
		// A delay that relays have not removed belongs to the path.
		f.estimator.resetBases()
	}
	f.reportChange(previous)
}

// observeBurst leaves a route as soon as the present linkInterval has exceeded its limit. By the end of the interval,
// the backlog that follows a failover or a refusal would have been queued for every replica.
func (f *fanOut) observeBurst(now host.Time) {
	rate := float64(f.log.appendedBytes-f.estimator.intervalBytes) / linkInterval.Seconds()
	if previous := f.getRoute(); f.policy.exceedsLimit(rate) {
		f.policy.rate = rate
		f.policy.setLevel(now, f.policy.level+1)
		f.reportChange(previous)
	}
}

func (f *fanOut) reportChange(previous FanOut) {
	if route := f.getRoute(); route != previous {
		f.log.host.CountEvent("fan_out_changed")
		f.log.host.Logger().Info("changed the log's fan-out", "fan_out", route,
			"log_bytes_per_second", int64(f.policy.rate), "queue_delay", f.links.slowestDelay)
	}
}

// measureNetworkDelay returns the queueing delay of direct fan-out that the socket to node accounts for. The rest of a round
// trip is spent waiting for a processor, and relays would add to that.
func (f *fanOut) measureNetworkDelay(node api.NodeID) time.Duration {
	byteCount, rate := f.log.host.GetNetworkBacklog(node, host.ChannelReplication), max(f.policy.rate, f.policy.minRate, 1)
	return time.Duration(float64(byteCount)/rate*float64(time.Second)) - f.estimator.getBase(node)
}

// getRoute never returns FanOutAuto.
func (f *fanOut) getRoute() FanOut {
	if f.log.options.FanOut != FanOutAuto {
		return f.log.options.FanOut
	}
	return [...]FanOut{levelDirect: FanOutDirect, levelStripe: FanOutStripe, levelRotate: FanOutRotate}[f.policy.level]
}

// IsLinkScarce reports whether the leader's link has no capacity for another copy of each write. The route then saves
// copies, or has a standing queue. Only a leader may call it.
func (s *Sender) IsLinkScarce() bool {
	return s.fanOut.getRoute() != FanOutDirect || s.fanOut.policy.queueDelay > s.fanOut.policy.overloadDelay
}

// selectRelayed returns the subscribers that are not to be fed directly.
func (f *fanOut) selectRelayed() api.NodeSet {
	nodes := f.subscribed & f.links.nodes
	switch f.getRoute() {
	case FanOutDirect:
		return 0
	case FanOutStripe:
		for range nodes.Count() * f.policy.retestStep / retestStepCount {
			nodes &= nodes - 1
		}
	}
	return nodes
}

// chooseWidth returns the number of relays for the next chunk of cohort.
func (f *fanOut) chooseWidth(cohort api.NodeSet) int {
	f.chunkCount++
	mayRotate := f.log.options.FanOut == FanOutRotate || cohort.Count() <= maxRotatedCount
	if mayRotate && f.getRoute() == FanOutRotate && f.chunkCount%retestStepCount >= f.policy.retestStep {
		return 1
	}
	return stripeWidth
}
