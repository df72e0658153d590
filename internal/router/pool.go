package router

import (
	"context"
	"crypto/rand"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// pool holds one login's connections to the nodes. They are authenticated as that user, so a node applies its rights
// and its shares of every limit as if the clients had connected there.
type pool struct {
	router *Router
	login  credentials
	// routerID tells the leader that the streams on all of the pool's links are of one gateway.
	routerID string
	// user is the pool's entry in the router's own metadata.State. Its PasswordHash is random, so an auth.Identity ends
	// with its pool.
	user       metadata.User
	credential uint64
	ctx        context.Context
	close      context.CancelFunc
	// lastUsedAt is the last login, or sight of a connection, in Unix nanoseconds.
	lastUsedAt atomic.Int64
	// verificationCount counts the logins that wait for the leader's confirmation.
	verificationCount atomic.Int32
	// isWaiting says that the pool has unanswered local reads. activity signals that it has become true.
	isWaiting atomic.Bool
	activity  chan struct{}
	// activeNodeContext is never nil.
	activeNodeContext atomic.Pointer[activeNodeContext]
	// lastFailure explains why the pool has no active node.
	lastFailure atomic.Pointer[error]

	// userGateway belongs to the loop.
	userGateway *userGateway

	// mutex guards idle, the connections of relayed commands from oldest to newest.
	mutex sync.Mutex
	idle  []*relayConnection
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

func (r *Router) newPool(login credentials) *pool {
	p := &pool{router: r, login: login, routerID: rand.Text(), activity: make(chan struct{}, 1)}
	p.ctx, p.close = context.WithCancel(r.ctx)
	if login != (credentials{}) {
		// The nodes check the user's real rights.
		rights := map[string]string{auth.AllTables: auth.Admin.String()}
		p.user = metadata.User{Name: login.user, PasswordHash: rand.Text(), Rights: rights}
	}
	p.credential = p.getIdentity().GetCredential()
	p.lastUsedAt.Store(time.Now().UnixNano())
	p.activeNodeContext.Store(newActiveNodeContext(p.ctx, nil))
	p.userGateway = r.newUserGateway(p)
	p.recordFailure(errNotConnected)
	return p
}

func (p *pool) getIdentity() auth.Identity { return auth.NewIdentity(&p.user) }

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
