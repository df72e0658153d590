package router

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// The router knows no password hashes, and leaves rights to the nodes. A login that a node accepts becomes a pool, and
// a user in a metadata.State that the router makes up for its front end. Removing the user from that state ends the
// access of its connections, by the same means as on a node.

const (
	// loginSlotCount bounds the logins that are at the nodes, and loginQueueTimeout the wait for a turn.
	loginSlotCount    = 16
	loginQueueTimeout = 3 * time.Second
	// verifyTimeout bounds the leader's confirmation of a known password. Without one, the last known answer stands.
	verifyTimeout = time.Second
	// poolIdleTimeout is how long a pool outlasts its last login and connection, at least. Beside a pool with the same
	// user, rotatedPoolIdleTimeout applies, because the nodes count its connections as a use of the old password.
	poolIdleTimeout, rotatedPoolIdleTimeout = 15 * time.Second, 2 * time.Second
	// maxUserPoolCount is the number of passwords that a user can have.
	maxUserPoolCount = 2
)

var (
	errLoginOverload = api.NewOverloadError("too many authentication attempts; retry later")
	errInvalidLogin  = api.Errorf(api.CodeNoAuth, "invalid user name or password")
)

// authenticate returns an identity that is valid in the service's state.
func (r *Router) authenticate(ctx context.Context, name, password string) (auth.Identity, error) {
	login := credentials{name, password}
	if name == "" {
		return auth.Identity{}, errInvalidLogin
	}
	p := r.findPool(login)
	if p != nil && p.confirmLogin(ctx) {
		return p.getIdentity(), nil
	}
	p, err := r.sharedLogins.awaitAttempt(ctx, login, r.openPoolInTurn)
	if err != nil {
		return auth.Identity{}, err
	}
	return p.getIdentity(), nil
}

func (r *Router) openPoolInTurn(ctx context.Context, login credentials) (*pool, error) {
	waitContext, cancel := context.WithTimeout(ctx, loginQueueTimeout)
	defer cancel()
	release, err := r.loginQueue.Acquire(waitContext, fairshare.GetOwner(ctx))
	if err != nil {
		return nil, errLoginOverload
	}
	defer release()
	if p := r.findPool(login); p != nil {
		return p, nil
	}
	return r.openPool(ctx, login)
}

// poolSet holds each user's pools, of which there is one for each password, the older first. It is immutable.
type poolSet map[string][]*pool

func (s poolSet) listPools() []*pool { return slices.Concat(slices.Collect(maps.Values(s))...) }

// getPool returns nil once the login has been revoked.
func (r *Router) getPool(user string, credential uint64) *pool {
	for _, p := range (*r.pools.Load())[user] {
		if p.credential == credential {
			return p
		}
	}
	return nil
}

func (r *Router) getIdentityPool(identity auth.Identity) *pool {
	return r.getPool(identity.Name, identity.GetCredential())
}

// findPool returns the pool with that user and password, or nil.
func (r *Router) findPool(login credentials) *pool {
	given := sha256.Sum256([]byte(login.password))
	for _, p := range (*r.pools.Load())[login.user] {
		if expected := sha256.Sum256([]byte(p.login.password)); subtle.ConstantTimeCompare(expected[:], given[:]) == 1 {
			p.lastUsedAt.Store(time.Now().UnixNano())
			return p
		}
	}
	return nil
}

// confirmLogin is verifyLogin for a client, whose pool must not become idle meanwhile.
func (p *pool) confirmLogin(ctx context.Context) bool {
	p.verificationCount.Add(1)
	defer p.verificationCount.Add(-1)
	defer func() { p.lastUsedAt.Store(time.Now().UnixNano()) }()
	return p.verifyLogin(ctx)
}

// verifyLogin returns false if the leader says that the pool's password is no longer valid.
func (p *pool) verifyLogin(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	for ctx.Err() == nil && p.ctx.Err() == nil {
		current, err := p.waitForNode(ctx)
		if err != nil {
			break
		}
		attemptContext, stop := joinContexts(ctx, current.ctx)
		err = current.node.probeLogin(attemptContext)
		stop()
		if current.ctx.Err() == nil {
			return !hasCode(err, api.CodeNoAuth)
		}
	}
	return p.ctx.Err() == nil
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

// openPool logs in at the node that the anonymous pool watches, and follows that pool if it moves meanwhile.
func (r *Router) openPool(ctx context.Context, login credentials) (*pool, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	p := r.newPool(login)
	// A node that cannot confirm its users refuses a login that it would deny. The anonymous pool soon leaves it.
	var refusal *api.Error
	for {
		current, err := r.anonymous.waitForNode(ctx)
		if err != nil {
			p.close()
			return nil, err
		}
		dialContext, stop := joinContexts(ctx, current.ctx)
		node, err := p.connectNode(dialContext, current.node.address)
		stop()
		if err == nil {
			return r.startPool(ctx, p, node)
		}
		if reply, isReply := errors.AsType[*api.Error](err); isReply {
			refusal = reply
			if reply.Reason != api.ErrorNoLeader && reply.Reason != api.ErrorBehind {
				p.close()
				return nil, reply
			}
		}
		if !sleep.For(ctx, dialInterval+rand.N(dialInterval)) {
			p.close()
			return nil, cmp.Or(refusal, newUnreachableError(err))
		}
	}
}

// startPool returns p, or an equal pool that another login has started meanwhile.
func (r *Router) startPool(ctx context.Context, p *pool, first *nodeConnection) (*pool, error) {
	go p.selectNodes(first)
	// A node that is behind may accept an old password, which must not replace the pool of the new one.
	if !p.verifyLogin(ctx) {
		p.close()
		return nil, errInvalidLogin
	}
	for _, other := range (*r.pools.Load())[p.login.user] {
		other.verifyLogin(ctx) // It revokes a pool whose password p's has replaced.
	}
	r.runOnLoop(func() {
		existing := r.findPool(p.login)
		if existing != nil {
			p.close()
			p = existing
			return
		}
		if others := (*r.pools.Load())[p.login.user]; len(others) == maxUserPoolCount {
			r.revokePool(others[0]) // No leader has said which of the passwords has ended.
		}
		p.lastUsedAt.Store(time.Now().UnixNano())
		r.forwarder.userGateways = append(r.forwarder.userGateways, p.userGateway)
		r.setPools(p.login.user, append(slices.Clone((*r.pools.Load())[p.login.user]), p))
	})
	return p, nil
}

// revokePool ends the access of p's clients, and closes p once its calls have their replies. It runs on the loop, and
// ignores nil and the anonymous pool.
func (r *Router) revokePool(p *pool) {
	if p == nil || p == r.anonymous {
		return
	}
	p.userGateway.isRevoked = true
	if pools := (*r.pools.Load())[p.login.user]; slices.Contains(pools, p) {
		r.setPools(p.login.user, slices.DeleteFunc(slices.Clone(pools), func(other *pool) bool { return other == p }))
	}
}

// setPools runs on the loop.
func (r *Router) setPools(user string, userPools []*pool) {
	pools := maps.Clone(*r.pools.Load())
	pools[user] = userPools
	if len(userPools) == 0 {
		delete(pools, user)
	}
	r.pools.Store(&pools)
	r.publishState()
}

// publishState runs on the loop.
func (r *Router) publishState() {
	state, pools := &metadata.State{ClusterID: r.dialer.pin.GetID(), Leader: api.NoNode}, *r.pools.Load()
	for _, name := range slices.Sorted(maps.Keys(pools)) {
		// Any user in the state denies anonymous clients, and this one admits nobody.
		user := pools[name][0].user
		if len(pools[name]) > 1 {
			user.OldPasswordHash = pools[name][1].user.PasswordHash
		}
		if name == "" {
			user.PasswordHash = "none"
		}
		if name != "" || !r.admitsAnonymous {
			state.Users = append(state.Users, user)
		}
	}
	r.addUserGatewayStates(state)
	r.service.SetState(state)
}

// addUserGatewayStates gives merged the newest members, and every user's tables. Of two with one name, the newer comes
// last.
func (r *Router) addUserGatewayStates(merged *metadata.State) {
	var states []*metadata.State
	for _, l := range r.forwarder.userGateways {
		if l.state != nil {
			states = append(states, l.state)
		}
	}
	slices.SortFunc(states, func(a, b *metadata.State) int { return cmp.Compare(a.Version, b.Version) })
	for _, state := range states {
		merged.Members = state.Members
		merged.RemovedNames = state.RemovedNames
		merged.FormerLeaders = state.FormerLeaders
		merged.Tables = append(merged.Tables, state.Tables...)
	}
}

// closeIdlePools runs until the router closes.
func (r *Router) closeIdlePools() {
	for sleep.For(r.ctx, rotatedPoolIdleTimeout/2) {
		candidates := slices.DeleteFunc(r.pools.Load().listPools(), func(p *pool) bool { return !p.mayBeIdle() })
		if len(candidates) == 0 {
			continue
		}
		connected := r.server.ListConnectedIdentities()
		r.runOnLoop(func() {
			for _, p := range candidates {
				if connected[p.getIdentity()] {
					p.lastUsedAt.Store(time.Now().UnixNano())
				} else if p.mayBeIdle() && !p.userGateway.gateway.MayHavePendingReport() {
					r.revokePool(p)
				}
			}
		})
	}
}

func (p *pool) mayBeIdle() bool {
	timeout := poolIdleTimeout
	if len((*p.router.pools.Load())[p.login.user]) > 1 {
		timeout = rotatedPoolIdleTimeout
	}
	isExpired := time.Since(time.Unix(0, p.lastUsedAt.Load())) > timeout
	return isExpired && p != p.router.anonymous && p.verificationCount.Load() == 0
}
