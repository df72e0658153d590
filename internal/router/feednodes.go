package router

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
)

// The feed's commands are spread over the active node and the standbys that are as healthy and as near, whether they vote
// or not. Each router has its own random standbys, so together they use every replica. One table and group of partitions stays
// with one node, which has therefore applied its consumers' cursors.
//
// The selector leaves a slow active node by a race of probes. A standby that has commands is probed as often, and a late
// probe sends them to the active node.

// standbyProbeTimeout is how long a standby's probe may take before it loses the feed's commands.
const standbyProbeTimeout = 250 * time.Millisecond

// publishFeedStandbys follows each change of the selector's nodes.
func (s *selector) publishFeedStandbys() {
	standbys := slices.DeleteFunc(slices.Clone(s.standbys), func(n *nodeConnection) bool {
		return s.active == nil || s.getRank(n) != rankHealthy || n.getRoundTrip() == 0 ||
			compareDistances(n.getRoundTrip(), s.active.getRoundTrip()) > 0
	})
	s.feedStandbys.Store(&standbys)
}

// chooseFeedStandby returns the standby for request, or nil for the active node. It uses rendezvous hashing, so a change of
// the nodes moves few consumers.
func (p *pool) chooseFeedStandby(request *api.ChangesRequest) (chosen *activeNodeContext) {
	seed := xxh3.HashStringSeed(request.Table, uint64(request.Partition.Index/api.PartitionGroupSize))
	bestScore := xxh3.HashStringSeed(getNodeName(p.getActiveNode()), seed)
	for _, n := range *p.feedStandbys.Load() {
		score, period := xxh3.HashStringSeed(getNodeName(n), seed), n.responsivePeriod.Load()
		if score > bestScore && period != nil && period.ctx.Err() == nil {
			chosen, bestScore = period, score
		}
	}
	return chosen
}

// backlogAge is about as long as a node caches the end of its log.
const backlogAge = 4 * time.Second

// backlogMark has an endIndex that a node had applied one to two backlogAges ago, or at its first status.
type backlogMark struct {
	endIndex, nextEndIndex uint64
	advancedAt             time.Time
}

func (m backlogMark) advance(appliedIndex uint64, now time.Time) backlogMark {
	switch {
	case m.advancedAt.IsZero():
		return backlogMark{appliedIndex, appliedIndex, now}
	case now.Sub(m.advancedAt) >= backlogAge:
		return backlogMark{m.nextEndIndex, appliedIndex, now}
	}
	return m
}

// isBacklog reports whether position is far behind the end of the log.
func (p *pool) isBacklog(position api.Position) bool {
	active := p.getActiveNode()
	return active != nil && position.Index < active.status.Load().backlog.endIndex
}

// isInUse reports whether the pool sends new commands to address.
func (p *pool) isInUse(address string) bool {
	hasAddress := func(n *nodeConnection) bool { return n != nil && n.address == address }
	return hasAddress(p.getActiveNode()) || slices.ContainsFunc(*p.feedStandbys.Load(), hasAddress)
}

func (n *nodeConnection) hasFeedCommands() bool {
	return n.exchangeCount.Load() > 0 && n.responsivePeriod.Load() != nil
}

// recordStandbyProbe starts or ends n's responsivePeriod.
func (n *nodeConnection) recordStandbyProbe(isTimely bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	switch period := n.responsivePeriod.Load(); {
	case isTimely && period == nil:
		n.responsivePeriod.Store(newActiveNodeContext(n.ctx, n))
	case !isTimely && period != nil:
		n.responsivePeriod.Store(nil)
		period.cancel()
	}
}

// relayToStandby makes one attempt, which ends with period.
func (l *login) relayToStandby(ctx context.Context, period *activeNodeContext, request api.ChangesRequest) (api.ChangesPage, error) {
	node := period.node
	node.pool.recordUse()
	node.exchangeCount.Add(1)
	defer node.exchangeCount.Add(-1)
	ctx, stop := joinContexts(ctx, period.ctx)
	defer stop()
	command := newChangesCommand(&request)
	_, _, err := l.relayOnce(ctx, node.address, command)
	return *command.page, err
}
