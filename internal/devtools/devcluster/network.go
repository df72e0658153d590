package devcluster

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/node/config"
)

// A proxy cannot drop packets, so loss is modelled as the delay that TCP's recovery would add.
const (
	packetBytes = 1448
	// A loss on a connection that sent within busyInterval is repaired by a fast retransmit. Any other
	// loss, and the loss of a retransmission, waits for a timeout that doubles.
	busyInterval          = 10 * time.Millisecond
	fastRetransmitDelay   = 3 * time.Millisecond
	retransmissionTimeout = 200 * time.Millisecond
	maxLossDelay          = 3 * time.Second
)

// nodeConditions holds the faults of one node's links.
type nodeConditions struct {
	group string
	// delay applies to what the node sends; loss and the limiters apply to both directions.
	delay                       time.Duration
	loss                        float64
	sendLimiter, receiveLimiter *rate.Limiter
	isPartitioned, isOneWay     bool
	// isLogStalled blocks the replication channel to the nodes without it.
	isLogStalled bool
	// isControlStalled blocks the control channel to and from the nodes without it.
	isControlStalled bool
}

func (n *nodeConditions) setBandwidth(bytesPerSecond float64) {
	burstBytes := max(shapedChunkBytes, int(bytesPerSecond/200))
	n.sendLimiter = rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)
	n.receiveLimiter = rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)
}

// networkState is immutable. replaced is closed when a later state exists.
type networkState struct {
	nodes    map[string]*nodeConditions
	replaced chan struct{}
}

// network holds the conditions of all links. Changes are serialized by the caller.
type network struct {
	groupRoundTrip time.Duration
	state          atomic.Pointer[networkState]
}

// linkConditions applies to the bytes that flow in one direction of one connection.
type linkConditions struct {
	delay    time.Duration
	loss     float64
	limiters [2]*rate.Limiter
}

// route is one direction of a connection. Messages flow from the dialer, and only acknowledgements flow back.
type route struct {
	dialer, acceptor string
	channel          host.Channel
	isReverse        bool
}

func newNetwork(nodes []config.Node, groupRoundTrip time.Duration) *network {
	state := &networkState{map[string]*nodeConditions{}, make(chan struct{})}
	for _, n := range nodes {
		state.nodes[n.Name] = &nodeConditions{group: n.Group}
	}
	n := &network{groupRoundTrip: groupRoundTrip}
	n.state.Store(state)
	return n
}

func (n *network) changeConditions(change func(map[string]*nodeConditions)) {
	previous, next := n.state.Load(), &networkState{map[string]*nodeConditions{}, make(chan struct{})}
	for name, conditions := range previous.nodes {
		next.nodes[name] = new(*conditions)
	}
	change(next.nodes)
	n.state.Store(next)
	close(previous.replaced)
}

// unknownNode stands for a node that was added by hand.
var unknownNode = &nodeConditions{}

// getConditions also returns, if the route is blocked, a channel that is closed at the next change.
func (n *network) getConditions(r route) (link linkConditions, blockedUntil <-chan struct{}) {
	state := n.state.Load()
	source, target := cmp.Or(state.nodes[r.dialer], unknownNode), state.nodes[r.acceptor]
	link.loss = 1 - (1-source.loss)*(1-target.loss)
	isPartitioned := source.isPartitioned != target.isPartitioned && (source.isPartitioned || !target.isOneWay)
	isStalled := (r.channel == host.ChannelReplication && source.isLogStalled && !target.isLogStalled) ||
		(r.channel == host.ChannelControl && source.isControlStalled != target.isControlStalled)
	if link.loss == 1 || isPartitioned || isStalled {
		blockedUntil = state.replaced
	}
	if r.isReverse {
		source, target = target, source
	}
	link.delay = source.delay
	link.limiters = [2]*rate.Limiter{source.sendLimiter, target.receiveLimiter}
	if source.group != target.group {
		link.delay += n.groupRoundTrip / 2
	}
	return link, blockedUntil
}

// waitUntilOpen returns the conditions of r once it is not blocked.
func (n *network) waitUntilOpen(ctx context.Context, r route) (linkConditions, error) {
	for {
		link, blockedUntil := n.getConditions(r)
		if blockedUntil == nil {
			return link, nil
		}
		select {
		case <-blockedUntil:
		case <-ctx.Done():
			return link, ctx.Err()
		}
	}
}

// drawDelay returns the transit time of size bytes that follow a pause of idleTime.
func (l linkConditions) drawDelay(size int, idleTime time.Duration) time.Duration {
	if rand.Float64() < math.Pow(1-l.loss, math.Ceil(float64(size)/packetBytes)) {
		return l.delay
	}
	lossDelay := retransmissionTimeout
	if idleTime < busyInterval {
		lossDelay = fastRetransmitDelay + 2*l.delay
	}
	for timeout := retransmissionTimeout; lossDelay < maxLossDelay && rand.Float64() < l.loss; timeout *= 2 {
		lossDelay += timeout
	}
	return l.delay + lossDelay
}
