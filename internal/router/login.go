package router

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sharedcall"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// The router knows no password hashes, and leaves rights to the nodes. A login that a node accepts becomes a session on
// every link, and a user in a metadata.State that the router makes up for its front end. Removing the user from that
// state ends the access of its connections, by the same means as on a node. A login has no goroutine, timer or
// connection of its own, so an idle one costs the cluster nothing.

const (
	// loginIdleTimeout is how long a login outlasts its last use and connection, at least. Beside a login of the same
	// user, rotatedLoginIdleTimeout applies, because the nodes count its sessions as a use of the old password.
	loginIdleTimeout, rotatedLoginIdleTimeout = 15 * time.Second, 2 * time.Second
	// maxUserLoginCount is the number of passwords that a user can have.
	maxUserLoginCount = 2
)

// login is one user and password, which all clients that have them share.
type login struct {
	router      *Router
	credentials credentials
	// user is the login's entry in the router's own metadata.State. Its PasswordHash is random, so an auth.Identity ends
	// with its login.
	user metadata.User
	// sessionID is the api.Request.Credential of its requests.
	sessionID uint64
	proof     atomic.Pointer[routerlink.Proof]
	// ctx ends at the revocation.
	ctx    context.Context
	cancel context.CancelFunc
	// lastUsedAt is the last AUTH, or sight of a connection, in Unix nanoseconds.
	lastUsedAt atomic.Int64
	// confirmedAt is the host.Time of the leader's last acceptance of the login, or 0.
	confirmedAt atomic.Int64
	// useCount counts the HTTP requests, and the clients that wait for the leader's confirmation. verifications shares one
	// among those: after a stall, thousands log in at once.
	useCount      atomic.Int32
	verifications sharedcall.Group

	// rights is the user's, as of the state of rightsVersion, or nil. Both belong to the loop.
	rights        *metadata.State
	rightsVersion uint64

	// mutex guards idle, the connections of relayed commands from oldest to newest.
	mutex sync.Mutex
	idle  []*relayConnection
}

func (r *Router) newLogin(given credentials) *login {
	l := &login{router: r, credentials: given}
	l.ctx, l.cancel = context.WithCancel(r.ctx)
	if given != (credentials{}) {
		// The nodes check the user's real rights.
		rights := map[string]string{auth.AllTables: auth.Admin.String()}
		l.user = metadata.User{Name: given.user, PasswordHash: rand.Text(), Rights: rights}
	}
	l.sessionID = l.getIdentity().GetCredential()
	l.recordUse()
	return l
}

func (l *login) getIdentity() auth.Identity { return auth.NewIdentity(&l.user) }

func (l *login) recordUse() { l.lastUsedAt.Store(time.Now().UnixNano()) }

func (l *login) recordConfirmation() { l.confirmedAt.Store(int64(l.router.service.ReadClock())) }

func (l *login) endUse() {
	l.recordUse()
	l.useCount.Add(-1)
}

// loginSet holds each user's logins, of which there is one for each password, the older first. It always has the
// anonymous one. It is immutable.
type loginSet map[string][]*login

func (s loginSet) listLogins() []*login { return slices.Concat(slices.Collect(maps.Values(s))...) }

// getLogin returns nil once the login has been revoked.
func (r *Router) getLogin(user string, sessionID uint64) *login {
	for _, l := range (*r.logins.Load())[user] {
		if l.sessionID == sessionID {
			return l
		}
	}
	return nil
}

func (r *Router) getIdentityLogin(identity auth.Identity) *login {
	return r.getLogin(identity.Name, identity.GetCredential())
}

// getSessionID implements gateway.Config.GetCredential.
func (r *Router) getSessionID(user string) uint64 {
	if logins := (*r.logins.Load())[user]; len(logins) > 0 {
		return logins[len(logins)-1].sessionID
	}
	return 0
}

// findLogin returns the login with that user and password, or nil.
func (r *Router) findLogin(given credentials) *login {
	digest := sha256.Sum256([]byte(given.password))
	for _, l := range (*r.logins.Load())[given.user] {
		expected := sha256.Sum256([]byte(l.credentials.password))
		if subtle.ConstantTimeCompare(expected[:], digest[:]) == 1 {
			l.recordUse()
			return l
		}
	}
	return nil
}

// addLogin runs on the loop, after l's session has been opened. It returns l, or an equal login that has been added
// meanwhile, or nil if l has been revoked.
func (r *Router) addLogin(l *login) *login {
	if existing := r.findLogin(l.credentials); existing != nil || l.ctx.Err() != nil {
		r.revokeLogin(l)
		return existing
	}
	user := l.credentials.user
	if others := (*r.logins.Load())[user]; len(others) == maxUserLoginCount {
		r.revokeLogin(others[0]) // No leader has said which of the passwords has ended.
	}
	l.recordUse()
	r.setLogins(user, append(slices.Clone((*r.logins.Load())[user]), l))
	r.publishState()
	return l
}

// revokeLogin ends the access of l's clients. The calls that have been sent keep their replies. It runs on the loop, and
// ignores nil and the anonymous login.
func (r *Router) revokeLogin(l *login) {
	if l == nil || l.credentials.user == "" || l.ctx.Err() != nil {
		return
	}
	l.cancel()
	r.catalog.closeSession(l)
	if logins := (*r.logins.Load())[l.credentials.user]; slices.Contains(logins, l) {
		r.setLogins(l.credentials.user, slices.DeleteFunc(slices.Clone(logins), func(other *login) bool { return other == l }))
	}
}

// setLogins runs on the loop.
func (r *Router) setLogins(user string, userLogins []*login) {
	logins := maps.Clone(*r.logins.Load())
	logins[user] = userLogins
	if len(userLogins) == 0 {
		delete(logins, user)
	}
	r.logins.Store(&logins)
	r.isStateOutdated = true
}

// publishState runs on the loop. It gives the service the logins and the catalog, if either has changed. That takes
// time in proportion to their sizes, so one call follows all changes of a loop pass.
func (r *Router) publishState() {
	if !r.isStateOutdated || !r.hasStatus {
		return
	}
	r.isStateOutdated = false
	state := &metadata.State{ClusterID: r.dialer.pin.GetID(), Leader: api.NoNode, Tables: r.catalog.listTables()}
	if cluster := r.forwarder.state; cluster != nil {
		state.Members, state.RemovedNames, state.FormerLeaders = cluster.Members, cluster.RemovedNames, cluster.FormerLeaders
		state.ClusterVersion = cluster.ClusterVersion
	}
	for name, logins := range *r.logins.Load() {
		user := logins[0].user
		if len(logins) > 1 {
			user.OldPasswordHash = logins[1].user.PasswordHash
		}
		if name == "" {
			user.PasswordHash = "none" // Any user in the state denies anonymous clients, and this one admits nobody.
		}
		if name != "" || !r.admitsAnonymous {
			state.Users = append(state.Users, user)
		}
	}
	state.SortUsers()
	r.service.SetState(state)
}

// maintainLogins runs until the router closes.
func (r *Router) maintainLogins() {
	for sleep.For(r.ctx, rotatedLoginIdleTimeout/2) {
		r.closeIdleLogins()
		r.fetchMissingTokens()
	}
}

func (r *Router) closeIdleLogins() {
	candidates := slices.DeleteFunc(r.logins.Load().listLogins(), func(l *login) bool { return !l.mayBeIdle() })
	if len(candidates) == 0 {
		return
	}
	connected := r.server.ListConnectedIdentities()
	r.runOnLoop(func() {
		for _, l := range candidates {
			if connected[l.getIdentity()] {
				l.recordUse()
			} else if l.mayBeIdle() && (l.isRotated() || !r.forwarder.gateway.NeedsLogin(l.credentials.user)) {
				r.revokeLogin(l)
			}
		}
	})
}

func (l *login) isRotated() bool { return len((*l.router.logins.Load())[l.credentials.user]) > 1 }

func (l *login) mayBeIdle() bool {
	timeout := loginIdleTimeout
	if l.isRotated() {
		timeout = rotatedLoginIdleTimeout
	}
	isExpired := time.Since(time.Unix(0, l.lastUsedAt.Load())) > timeout
	return isExpired && l.credentials.user != "" && l.useCount.Load() == 0
}
