package router

import (
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// poolIdleTimeout is how long after its last local read or relayed command a pool measures its nodes often.
const poolIdleTimeout = 10 * time.Second

// pool holds the router's links to the nodes, which all users share.
type pool struct {
	router *Router
	// routerID tells the leader that the streams on all links are of one gateway. It is a secret, because whoever has it
	// can replace them.
	routerID string
	ctx      context.Context
	// isWaiting says that the pool has unanswered local reads. activity signals that it has become true.
	isWaiting atomic.Bool
	activity  chan struct{}
	// usedAt is the start of the last local read or relayed command, in Unix nanoseconds.
	usedAt atomic.Int64
	// activeNodeContext is never nil.
	activeNodeContext atomic.Pointer[activeNodeContext]
	// feedStandbys holds the standbys that may get the feed's commands. It is never nil.
	feedStandbys atomic.Pointer[[]*nodeConnection]
	// lastFailure explains why the pool has no active node.
	lastFailure atomic.Pointer[error]
}

// activeNodeContext lasts while one node is a pool's active one.
type activeNodeContext struct {
	// node is nil while the pool has no connection.
	node *nodeConnection
	// ended is closed when the next activeNodeContext begins.
	ended chan struct{}
	// ctx ends when the node fails, or is left because it lags. It outlasts a move that only balances the load.
	ctx    context.Context
	cancel context.CancelFunc
}

func newActiveNodeContext(parent context.Context, node *nodeConnection) *activeNodeContext {
	t := &activeNodeContext{node: node, ended: make(chan struct{})}
	if node != nil {
		parent = node.ctx
	}
	t.ctx, t.cancel = context.WithCancel(parent)
	return t
}

func (r *Router) newPool() *pool {
	p := &pool{router: r, routerID: rand.Text(), ctx: r.ctx, activity: make(chan struct{}, 1)}
	p.activeNodeContext.Store(newActiveNodeContext(p.ctx, nil))
	p.feedStandbys.Store(new([]*nodeConnection))
	p.recordFailure(errNotConnected)
	return p
}

func (p *pool) recordUse() { p.usedAt.Store(time.Now().UnixNano()) }

// isIdle reports whether no client depends on the choice of the active node, or has lately.
func (p *pool) isIdle() bool {
	active := p.getActiveNode()
	isInUse := p.isWaiting.Load() || (active != nil && active.exchangeCount.Load() > 0)
	return !isInUse && time.Since(time.Unix(0, p.usedAt.Load())) > poolIdleTimeout
}

// getActiveNode returns the node for the commands that need no leader, or nil.
func (p *pool) getActiveNode() *nodeConnection { return p.activeNodeContext.Load().node }

func (p *pool) recordFailure(err error) { p.lastFailure.Store(&err) }

// waitForNode returns an activeNodeContext that has a node, or an error when ctx ends.
func (p *pool) waitForNode(ctx context.Context) (*activeNodeContext, error) {
	for {
		current := p.activeNodeContext.Load()
		if current.node != nil && current.ctx.Err() == nil {
			return current, nil
		}
		select {
		case <-current.ended:
		case <-ctx.Done():
			return nil, newUnreachableError(*p.lastFailure.Load())
		}
	}
}

// exchangeWithActiveNode runs exchange, and again with the next active node if the pool leaves that one meanwhile. It
// returns the error of the last exchange.
func (p *pool) exchangeWithActiveNode(ctx context.Context, exchange func(*nodeConnection, context.Context) error) error {
	for {
		current, err := p.waitForNode(ctx)
		if err != nil {
			return err
		}
		current.node.exchangeCount.Add(1)
		attemptContext, stop := joinContexts(ctx, current.ctx)
		err = exchange(current.node, attemptContext)
		stop()
		current.node.exchangeCount.Add(-1)
		if _, isReply := errors.AsType[*api.Error](err); err == nil || isReply || current.ctx.Err() == nil || ctx.Err() != nil {
			return err
		}
	}
}

// joinContexts returns a context that ends with either.
func joinContexts(first, second context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(first)
	stop := context.AfterFunc(second, func() { cancel(context.Cause(second)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}
