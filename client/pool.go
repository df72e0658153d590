package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/codec/clusterpin"
	"github.com/tervola/quorate/internal/flow/probe"
)

// A node answers a connection's commands in order, so commands that may wait for different things use
// different connections, one for each class. writeClass and awaitClass are followed by a scope.
const (
	readClass   = "read"
	writeClass  = "write "
	awaitClass  = "await "
	cancelClass = "cancel"
	probeClass  = "probe"
	// snapshotClass keeps reads from waiting for a log entry.
	snapshotClass = "snapshot"
	// waitingPrefix precedes the class of a call that may wait for a write of another class; see pendingKeys.
	waitingPrefix = "waiting "
	// exclusiveClass selects a connection that no other call uses meanwhile.
	exclusiveClass = ""
	// writeClass and awaitClass each have a connection for maxScopeCount scopes. The further ones share that of
	// overflowPrefix followed by the class.
	overflowPrefix     = "overflow "
	maxScopeCount      = 16
	maxIdleConnections = 4
)

var errClosed = errors.New("the client is closed")

// pool holds a Client's connections to its current node.
type pool struct {
	options *Options
	pin     *clusterpin.Pin
	// ctx ends when the Client closes.
	ctx    context.Context
	cancel func()
	// generation grows at each failover and renewal. Modulo the number of addresses, it selects the current node.
	generation atomic.Uint64
	// waitingCount is the number of attempts on shared connections. activity signals that it has left 0, or that
	// followNode has set needsProbe.
	waitingCount atomic.Int64
	needsProbe   atomic.Bool
	activity     chan struct{}
	// idle holds connections of exclusiveClass.
	idle chan *connection
	// followerCount is the number of calls of FollowChanges, each of which adds one to maxIdleConnections.
	followerCount atomic.Int64
	dials         singleflight.Group
	// names resolves every address from the first dial on, so that a later failover needs no DNS.
	names     dial.Prefetcher
	createdAt time.Time
	// detector belongs to watchNodes.
	detector probe.Detector

	mutex sync.Mutex
	// classes holds nil for a class whose first dial has not succeeded.
	classes map[string]*connection
	// dialContext bounds the dials of shared connections.
	dialContext context.Context
	cancelDials context.CancelCauseFunc
}

func newPool(options *Options) *pool {
	ctx, cancel := context.WithCancelCause(context.Background())
	p := &pool{
		options: options, ctx: ctx, cancel: func() { cancel(errClosed) },
		idle: make(chan *connection, maxIdleConnections+api.MaxPartitionCount), classes: map[string]*connection{}, activity: make(chan struct{}, 1),
		detector: probe.Detector{Timing: probe.ClientTiming}, createdAt: time.Now(),
	}
	p.pin = clusterpin.New(options.ClusterID, options.Addresses, p.fetchClusterID)
	p.dialContext, p.cancelDials = context.WithCancelCause(ctx)
	if len(options.Addresses) > 1 && !options.DisableProbes {
		go p.watchNodes()
	}
	return p
}

// abandonNode moves to the next node, unless another call has already left that of generation.
func (p *pool) abandonNode(generation uint64) { p.generation.CompareAndSwap(generation, generation+1) }

// renewConnections replaces the connections of generation by new ones to the same node, unless the pool has left it.
func (p *pool) renewConnections(generation uint64) {
	p.generation.CompareAndSwap(generation, generation+uint64(len(p.options.Addresses)))
}

// acquireConnection returns a connection of generation or a later one. Release one of exclusiveClass.
func (p *pool) acquireConnection(ctx context.Context, class string, generation uint64) (*connection, error) {
	if p.ctx.Err() != nil {
		return nil, errClosed
	}
	if class != exclusiveClass {
		return p.getSharedConnection(ctx, class, generation)
	}
	for {
		select {
		case candidate := <-p.idle:
			if isUsable(candidate, generation) {
				return candidate, nil
			}
			candidate.closeWhenIdle()
		default:
			return p.dialNode(ctx, generation)
		}
	}
}

// addFollower keeps one more idle connection until removeFollower, so that no page of a partition needs a dial.
func (p *pool) addFollower() (removeFollower func()) {
	p.followerCount.Add(1)
	return func() {
		p.followerCount.Add(-1)
		select {
		case surplus := <-p.idle:
			p.releaseConnection(surplus)
		default:
		}
	}
}

// releaseConnection takes back a connection of exclusiveClass that has no unanswered attempt.
func (p *pool) releaseConnection(released *connection) {
	if len(p.idle) >= maxIdleConnections+int(p.followerCount.Load()) {
		released.closeWhenIdle()
		return
	}
	select {
	case p.idle <- released:
	default:
		released.closeWhenIdle()
	}
}

func isUsable(candidate *connection, generation uint64) bool {
	return candidate != nil && candidate.generation >= generation && candidate.ctx.Err() == nil
}

func (p *pool) getSharedConnection(ctx context.Context, class string, generation uint64) (*connection, error) {
	class, current := p.findClass(class)
	if isUsable(current, generation) {
		return current, nil
	}
	// The dial outlives ctx, so callers whose deadlines are shorter than DialTimeout still fail over.
	select {
	case result := <-p.dials.DoChan(class, func() (any, error) { return p.reconnectClass(class, generation) }):
		current, _ = result.Val.(*connection)
		return current, result.Err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func (p *pool) findClass(class string) (string, *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	current, exists := p.classes[class]
	if exists {
		return class, current
	}
	for _, prefix := range []string{writeClass, awaitClass, waitingPrefix + writeClass} {
		if strings.HasPrefix(class, prefix) && p.countClassesLocked(prefix) >= maxScopeCount {
			return overflowPrefix + prefix, p.classes[overflowPrefix+prefix]
		}
	}
	p.classes[class] = nil
	return class, nil
}

func (p *pool) countClassesLocked(prefix string) (count int) {
	for class := range p.classes {
		if strings.HasPrefix(class, prefix) {
			count++
		}
	}
	return count
}

func (p *pool) reconnectClass(class string, generation uint64) (*connection, error) {
	if _, previous := p.findClass(class); isUsable(previous, generation) {
		return previous, nil
	} else if previous != nil {
		previous.closeWhenIdle()
	}
	p.mutex.Lock()
	ctx := p.dialContext
	p.mutex.Unlock()
	dialed, err := p.dialNode(ctx, generation)
	if err != nil {
		p.abandonNode(generation)
		return nil, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.classes[class] = dialed
	return dialed, nil
}

func (p *pool) dialNode(ctx context.Context, generation uint64) (*connection, error) {
	address := p.options.Addresses[generation%uint64(len(p.options.Addresses))]
	p.names.SetAddresses(p.ctx, p.options.Addresses)
	dialed, err := p.dialConnection(ctx, address, generation)
	if err != nil {
		return nil, fmt.Errorf("cannot connect to %s: %w", address, err)
	}
	return dialed, nil
}
