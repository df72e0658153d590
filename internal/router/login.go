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
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// The router knows no password hashes and no rights. A login that a node accepts becomes a pool, and a user in a
// metadata.State that the router makes up for its front end. Removing the user from that state ends the access of its
// connections, by the same means as on a node.

const (
	// loginSlotCount bounds the logins that are at the nodes, and loginQueueTimeout the wait for a turn.
	loginSlotCount    = 16
	loginQueueTimeout = 3 * time.Second
	// verifyTimeout bounds the leader's confirmation of a known password. Without one, the last known answer stands.
	verifyTimeout = time.Second
	// poolIdleTimeout is how long a pool outlasts its last login and connection, at least.
	poolIdleTimeout = 15 * time.Second
)

var (
	errLoginOverload = api.NewOverloadError("too many authentication attempts; retry later")
	errInvalidLogin  = api.Errorf(api.CodeNoAuth, "invalid user name or password")
)

// Authenticate implements respserver.Upstream.
func (r *Router) Authenticate(ctx context.Context, name, password string) (auth.Identity, error) {
	login := credentials{name, password}
	if name == "" {
		return auth.Identity{}, errInvalidLogin
	}
	p := r.findPool(login)
	if p != nil && p.verifyLogin(ctx) {
		return p.getIdentity(), nil
	}
	waitContext, cancel := context.WithTimeout(ctx, loginQueueTimeout)
	defer cancel()
	release, err := r.loginQueue.Acquire(waitContext, fairshare.GetOwner(ctx))
	if err != nil {
		return auth.Identity{}, errLoginOverload
	}
	defer release()
	p = r.findPool(login)
	if p == nil {
		p, err = r.openPool(ctx, login)
	}
	if err != nil {
		return auth.Identity{}, err
	}
	return p.getIdentity(), nil
}

func (r *Router) getPool(user string) *pool { return (*r.pools.Load())[user] }

// findPool returns the pool with that user and password, or nil.
func (r *Router) findPool(login credentials) *pool {
	p := r.getPool(login.user)
	if p == nil {
		return nil
	}
	expected, given := sha256.Sum256([]byte(p.login.password)), sha256.Sum256([]byte(login.password))
	if subtle.ConstantTimeCompare(expected[:], given[:]) == 0 {
		return nil
	}
	p.lastLoginAt.Store(time.Now().UnixNano())
	return p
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
		err = current.node.probeLeader(attemptContext)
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
		_, isRefusal := errors.AsType[*api.Error](err)
		if isRefusal {
			p.close()
			return nil, respserver.ConvertError(err)
		}
		if !sleep.For(ctx, dialInterval+rand.N(dialInterval)) {
			p.close()
			return nil, newUnreachableError(err)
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
	r.runOnLoop(func() {
		existing := r.findPool(p.login)
		if existing != nil {
			p.close()
			p = existing
			return
		}
		r.revokePool(r.getPool(p.login.user))
		r.setPool(p.login.user, p)
	})
	return p, nil
}

// revokePool ends the access of p's clients, and closes p once its calls have their replies. It runs on the loop, and
// ignores nil and the anonymous pool.
func (r *Router) revokePool(p *pool) {
	if p == nil || p == r.anonymous {
		return
	}
	p.lane.isRevoked = true
	if r.getPool(p.login.user) == p {
		r.setPool(p.login.user, nil)
	}
}

// setPool runs on the loop. A nil pool removes the user.
func (r *Router) setPool(user string, p *pool) {
	pools := maps.Clone(*r.pools.Load())
	if p == nil {
		delete(pools, user)
	} else {
		pools[user] = p
		r.forwarder.lanes = append(r.forwarder.lanes, p.lane)
	}
	r.pools.Store(&pools)
	r.publishState()
}

// publishState runs on the loop.
func (r *Router) publishState() {
	state, pools := &metadata.State{ClusterID: r.dialer.pin.GetID(), Leader: api.NoNode}, *r.pools.Load()
	for _, name := range slices.Sorted(maps.Keys(pools)) {
		// Any user in the state denies anonymous clients, and this one admits nobody.
		user := pools[name].user
		if name == "" {
			user.PasswordHash = "none"
		}
		if name != "" || !r.admitsAnonymous {
			state.Users = append(state.Users, user)
		}
	}
	r.addLaneStates(state)
	r.server.SetView(metadata.View{State: state})
}

// addLaneStates gives merged the newest members, and every user's tables. Of two with one name, the newer comes last.
func (r *Router) addLaneStates(merged *metadata.State) {
	var states []*metadata.State
	for _, l := range r.forwarder.lanes {
		if l.state != nil {
			states = append(states, l.state)
		}
	}
	slices.SortFunc(states, func(a, b *metadata.State) int { return cmp.Compare(a.Version, b.Version) })
	for _, state := range states {
		merged.Members, merged.RemovedNames = state.Members, state.RemovedNames
		merged.Tables = append(merged.Tables, state.Tables...)
	}
}

// closeIdlePools runs until the router closes.
func (r *Router) closeIdlePools() {
	for sleep.For(r.ctx, poolIdleTimeout) {
		cutoff := time.Now().Add(-poolIdleTimeout).UnixNano()
		connectedUsers := r.server.ListConnectedUsers()
		r.runOnLoop(func() {
			for name, p := range *r.pools.Load() {
				isIdle := !connectedUsers[name] && p.lastLoginAt.Load() < cutoff
				if isIdle && p != r.anonymous {
					r.revokePool(p)
				}
			}
		})
	}
}
