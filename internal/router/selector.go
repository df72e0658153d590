package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/probe"
)

// A pool has one active node for the commands that need no leader, and for the others while it cannot reach the leader.
// The pool also keeps links to two standbys, so that a move costs no handshake. It moves at once
// when its node fails or loses a race of probes, and at a review when a standby is better.

const (
	standbyCount = 2
	// dialInterval paces the rounds of dials, while nodes are down.
	dialInterval = 100 * time.Millisecond
	// A review follows the last by one to two reviewIntervals, so that routers do not all move to the same node.
	reviewInterval = time.Second
	// rotationInterval is how often a good standby is replaced, so that a pool finds the nearest nodes.
	rotationInterval = 10 * time.Second
	// A node is farther than another if its round trip is more than twice as long, and distanceMargin more.
	distanceMargin = 5 * time.Millisecond
	// avoidanceTimeout keeps a pool from returning to a node that lags again and again.
	avoidanceTimeout = 20 * time.Second
)

// Reasons for a move, which label a metric.
const (
	reasonFailed  = "failed"
	reasonLagging = "lagging"
	reasonReview  = "review"
)

// Ranks of a node, best first.
const (
	rankHealthy = iota
	// rankAvoided has lost a race lately, and rankSlow would probably lose the next one too.
	rankAvoided
	rankLagging
	rankLeader
	rankSlow
	rankCutOff
)

// selector chooses a pool's active node. It belongs to its own goroutine.
type selector struct {
	*pool
	active   *nodeConnection
	standbys []*nodeConnection
	// dialing holds the addresses whose result has not been taken from dialed.
	dialing map[string]bool
	dialed  chan dialResult
	// avoidedUntil is by node name.
	avoidedUntil map[string]time.Time
	// addressIndex is the position of the last dial in the router's addresses.
	addressIndex                 int
	dialAt, reviewAt, rotationAt time.Time
	detector                     probe.Detector
}

type dialResult struct {
	address string
	node    *nodeConnection
}

func (p *pool) newSelector() *selector {
	return &selector{
		pool: p, dialing: map[string]bool{}, dialed: make(chan dialResult, 1+standbyCount),
		addressIndex: rand.IntN(1 << 16), detector: probe.Detector{Timing: probe.RouterTiming},
		avoidedUntil: map[string]time.Time{},
	}
}

// selectNodes runs until the pool closes.
func (p *pool) selectNodes() {
	s := p.newSelector()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for p.ctx.Err() == nil {
		s.replaceFailedNodes()
		s.reviewNodes()
		s.publishFeedStandbys()
		s.startDials()
		if s.waitForProbeTime(timer) {
			s.leaveLaggingNode()
		}
	}
}

func (s *selector) replaceFailedNodes() {
	for len(s.dialed) > 0 {
		s.addDialedNode(<-s.dialed)
	}
	s.standbys = slices.DeleteFunc(s.standbys, func(n *nodeConnection) bool { return n.ctx.Err() != nil })
	s.standbys = slices.SortedStableFunc(slices.Values(s.standbys), s.compareNodes)
	switch {
	case s.active != nil && s.active.ctx.Err() == nil:
	case len(s.standbys) > 0:
		s.moveTo(s.standbys[0], reasonFailed)
	case s.active != nil:
		s.moveTo(nil, reasonFailed)
	}
}

func (s *selector) addDialedNode(result dialResult) {
	delete(s.dialing, result.address)
	if result.node == nil {
		return
	}
	// One node can have two addresses: one that the router was given, and the one in the cluster's configuration.
	name := result.node.status.Load().NodeName
	hasName := func(n *nodeConnection) bool { return n.ctx.Err() == nil && n.status.Load().NodeName == name }
	if slices.ContainsFunc(s.listNodes(), hasName) {
		result.node.close(errUnneeded)
		s.dialAt = time.Now().Add(reviewInterval)
		return
	}
	result.node.isCandidate.Store(true)
	s.standbys = append(s.standbys, result.node)
	if s.active != nil && s.getRank(s.active) != rankHealthy {
		s.reviewAt = time.Time{}
	}
}

// listNodes returns the active node, if there is one, and then the standbys.
func (s *selector) listNodes() []*nodeConnection {
	if s.active == nil {
		return s.standbys
	}
	return append([]*nodeConnection{s.active}, s.standbys...)
}

// moveTo makes next, which is a standby or nil, the active node.
func (s *selector) moveTo(next *nodeConnection, reason string) {
	previous := s.active
	s.standbys = slices.DeleteFunc(s.standbys, func(n *nodeConnection) bool { return n == next })
	s.active = next
	ended := s.activeNodeContext.Swap(newActiveNodeContext(s.ctx, next))
	s.router.wakeLoop()
	close(ended.ended)
	if previous == nil || reason != reasonReview {
		ended.cancel()
	}
	if previous == nil {
		return
	}
	if reason == reasonFailed {
		s.recordFailure(context.Cause(previous.ctx))
	} else {
		s.standbys = append(s.standbys, previous)
	}
	s.router.reportMove(previous, next, reason)
}

func (s *selector) getRank(n *nodeConnection) int {
	status := n.status.Load()
	isAvoided := time.Now().Before(s.avoidedUntil[status.NodeName])
	switch {
	case !status.HasContact || time.Since(status.receivedAt) > 2*standbyStatusInterval:
		return rankCutOff
	case isAvoided && s.isLastProbeSlow(n):
		return rankSlow
	case status.IsLeader:
		return rankLeader
	case status.isLagging:
		return rankLagging
	case isAvoided:
		return rankAvoided
	default:
		return rankHealthy
	}
}

func (s *selector) isLastProbeSlow(n *nodeConnection) bool {
	last := n.getLastRoundTrip()
	return slices.ContainsFunc(s.listNodes(), func(other *nodeConnection) bool {
		return compareDistances(last, other.getLastRoundTrip()) > 0
	})
}

// compareNodes returns a negative number if the pool would rather use a than b.
func (s *selector) compareNodes(a, b *nodeConnection) int {
	return cmp.Or(cmp.Compare(s.getRank(a), s.getRank(b)), compareDistances(a.getRoundTrip(), b.getRoundTrip()))
}

func compareDistances(a, b time.Duration) int {
	if a == 0 || b == 0 || max(a, b) <= 2*min(a, b)+distanceMargin {
		return 0
	}
	return cmp.Compare(a, b)
}

func (s *selector) reviewNodes() {
	now := time.Now()
	if s.active == nil || len(s.standbys) == 0 || (now.Before(s.reviewAt) && !s.hasBecomeLeader()) {
		return
	}
	s.reviewAt = now.Add(reviewInterval + rand.N(reviewInterval))
	// Only a better rank justifies a move to a node whose distance is not known yet.
	best := s.standbys[0]
	isKnown := best.getRoundTrip() != 0 || s.getRank(best) < s.getRank(s.active)
	if isKnown && s.compareNodes(best, s.active) < 0 {
		s.moveTo(best, reasonReview)
		return
	}
	worst := s.standbys[len(s.standbys)-1]
	isDue := s.getRank(worst) != rankHealthy || now.After(s.rotationAt)
	hasAlternative := len(s.standbys) >= standbyCount && s.router.addresses.getNodeCount() > 1+len(s.standbys)
	if isDue && hasAlternative && worst.exchangeCount.Load() == 0 {
		s.rotationAt = now.Add(rotationInterval)
		s.standbys = s.standbys[:len(s.standbys)-1]
		worst.close(errUnneeded)
	}
}

func (s *selector) hasBecomeLeader() bool {
	return s.active.status.Load().IsLeader && s.getRank(s.standbys[0]) < rankLeader
}

func (s *selector) startDials() {
	nodes := s.listNodes()
	expectedCount := min(1+standbyCount, s.router.addresses.getNodeCount())
	isNeeded := s.active == nil || s.getRank(s.active) >= rankSlow || s.router.dialer.hasSpareDescriptors()
	if len(nodes) >= expectedCount || !isNeeded || time.Now().Before(s.dialAt) {
		return
	}
	s.dialAt = time.Now().Add(dialInterval)
	addresses := s.router.addresses.listAddresses()
	for range addresses {
		if len(nodes)+len(s.dialing) > standbyCount {
			return
		}
		s.addressIndex++
		address := addresses[s.addressIndex%len(addresses)]
		isConnected := slices.ContainsFunc(nodes, func(n *nodeConnection) bool { return n.address == address })
		if !isConnected && !s.dialing[address] {
			s.dialing[address] = true
			go s.dialNode(address)
		}
	}
}

// dialNode runs on its own goroutine.
func (s *selector) dialNode(address string) {
	node, err := s.connectNode(s.ctx, address)
	if err != nil && s.getActiveNode() == nil {
		s.router.reportDialFailure(err)
	}
	s.dialed <- dialResult{address, node}
}

// waitForProbeTime returns false after any other event.
func (s *selector) waitForProbeTime(timer *time.Timer) bool {
	if s.active == nil {
		timer.Reset(dialInterval)
	} else {
		timer.Reset(activeStatusInterval)
	}
	current := s.activeNodeContext.Load()
	if s.active == nil || !s.isWaiting.Load() {
		select {
		case result := <-s.dialed:
			s.addDialedNode(result)
			return false
		case <-current.ctx.Done():
			return false
		case <-timer.C:
			return s.active != nil && s.active.isProbeDue()
		case <-s.activity:
		}
	}
	return s.active != nil && sleep.For(current.ctx, s.detector.Timing.Interval) && s.isWaiting.Load()
}

func (s *selector) leaveLaggingNode() {
	nodes := s.listNodes()
	ranks := make([]int, len(nodes))
	for i, n := range nodes {
		ranks[i] = s.getRank(n)
	}
	// While no node reaches a leader, the race must end for the next review.
	ctx, cancel := context.WithTimeout(s.active.ctx, reviewInterval)
	defer cancel()
	index, isFaster := s.detector.FindFasterGateway(ctx, 0, len(nodes), func(ctx context.Context, index int) error {
		// A node that is cut off wins by the probes of a router without a login, which do not go to the leader.
		if ranks[index] == rankCutOff && ranks[0] != rankCutOff {
			return errCutOff
		}
		return nodes[index].sendProbe(ctx)
	})
	if isFaster {
		s.avoidedUntil[s.active.status.Load().NodeName] = time.Now().Add(avoidanceTimeout)
		s.active.recordRoundTrip(reviewInterval)
		s.moveTo(nodes[index], reasonLagging)
	}
}
