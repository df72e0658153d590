package router

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file asks the nodes about a client's password. The active node verifies a new one, and the leader confirms a known
// one.

const (
	// loginSlotCount bounds the logins that are at the nodes, and loginQueueTimeout the wait for a turn. One further slot
	// of the link is for fetchMissingTokens.
	loginSlotCount    = routerlink.MaxLoginCount - 1
	loginQueueTimeout = 3 * time.Second
	// verificationSlotCount leaves half of a link's probes to the selector.
	verificationSlotCount = routerlink.MaxProbeCount / 2
	// verifyTimeout bounds the leader's confirmation of a known password. Without one, the last known answer stands.
	verifyTimeout = routerlink.VerifyTimeout
)

var (
	errLoginOverload = api.NewOverloadError("too many authentication attempts; retry later")
	// errEndedLogin is no denial: the node that accepted the password may have known only its former hash.
	errEndedLogin   = api.Errorf(api.CodeRefused, "the user has changed during the login; repeat it").WithReason(api.ErrorBehind)
	errInvalidLogin = api.Errorf(api.CodeNoAuth, "invalid user name or password")
)

// authenticate returns an identity that is valid in the service's state.
func (r *Router) authenticate(ctx context.Context, name, password string) (auth.Identity, error) {
	given := credentials{name, password}
	if name == "" || max(len(name), len(password)) > routerlink.MaxLoginBytes {
		return auth.Identity{}, errInvalidLogin
	}
	// An HTTP request has a password each time, and the nodes check its login anyway.
	isRequest := ctx.Value(httpConnectionKey{}) != nil
	l := r.findLogin(given)
	if l == nil || (!isRequest && !l.confirmPassword(ctx)) {
		var err error
		if l, err = r.sharedLogins.awaitAttempt(ctx, given, r.openLoginInTurn); err != nil {
			return auth.Identity{}, err
		}
	}
	if isRequest {
		l.useCount.Add(1)
		context.AfterFunc(ctx, l.endUse)
	}
	return l.getIdentity(), nil
}

func (r *Router) openLoginInTurn(ctx context.Context, given credentials) (*login, error) {
	waitContext, cancel := context.WithTimeout(ctx, loginQueueTimeout)
	defer cancel()
	release, err := r.loginQueue.Acquire(waitContext, fairshare.GetOwner(ctx))
	if err != nil {
		return nil, errLoginOverload
	}
	defer release()
	if l := r.findLogin(given); l != nil {
		return l, nil
	}
	// The node continues with a login whose clients have gone, so that keeps its slot.
	ctx, cancel = context.WithTimeout(r.ctx, requestTimeout)
	defer cancel()
	return r.openLogin(ctx, given)
}

func (r *Router) openLogin(ctx context.Context, given credentials) (*login, error) {
	proof, err := r.fetchProof(ctx, given)
	if err != nil {
		return nil, err
	}
	l := r.newLogin(given)
	l.proof.Store(proof)
	if proof.Token == nil {
		l.warmNodes(verifyTimeout) // The slow hash would otherwise delay every user of a link.
	}
	r.runOnLoop(func() { r.catalog.openSession(l) })
	// The status follows the session, so the router then has a position to stamp calls with, and the user's tables.
	if err := r.pool.exchangeWithActiveNode(ctx, (*nodeConnection).refreshStatus); err != nil {
		r.runOnLoop(func() { r.revokeLogin(l) })
		return nil, describeRelayError(err)
	}
	if proof.Token == nil {
		go l.warmNodes(dialTimeout) // The first login has just revealed the members.
	}
	for _, other := range (*r.logins.Load())[given.user] {
		other.confirmPassword(ctx) // It revokes a login whose password l's has replaced.
	}
	r.runOnLoop(func() { l = r.addLogin(l) })
	if l == nil {
		return nil, errEndedLogin
	}
	if !proof.IsUnconfirmed {
		l.recordConfirmation()
	}
	return l, nil
}

// fetchProof has the active node verify a password, and follows the pool if that moves meanwhile.
func (r *Router) fetchProof(ctx context.Context, given credentials) (*routerlink.Proof, error) {
	query, _ := json.Marshal(given.describeLogin())
	// A node that cannot confirm its users refuses a login that it would deny. The pool soon leaves it.
	var refusal *api.Error
	for {
		var result routerlink.LoginResult
		err := r.pool.exchangeWithActiveNode(ctx, func(n *nodeConnection, ctx context.Context) error {
			answer, err := n.link.exchange(ctx, routerlink.KindLogin, query)
			if err != nil {
				return err
			}
			return json.Unmarshal(answer, &result)
		})
		if err == nil && result.Error == "" {
			return &result.Proof, nil
		}
		if err == nil {
			refusal = api.ParseAttemptError(result.Error)
			if refusal.Reason != api.ErrorNoLeader && refusal.Reason != api.ErrorBehind {
				return nil, refusal
			}
		}
		if !sleep.For(ctx, dialInterval+rand.N(dialInterval)) {
			failure, _ := errors.AsType[*api.Error](describeRelayError(err))
			return nil, cmp.Or(refusal, failure)
		}
	}
}

func (c credentials) describeLogin() routerlink.Login {
	return routerlink.Login{User: []byte(c.user), Password: []byte(c.password)}
}

// confirmPassword returns false if the leader says that the login has ended, and has then revoked it.
func (l *login) confirmPassword(ctx context.Context) bool {
	l.useCount.Add(1)
	defer l.endUse()
	ctx, cancel := context.WithTimeout(ctx, verifyTimeout)
	defer cancel()
	_ = l.verifications.AwaitCall(ctx, l.probeLeader)
	return l.ctx.Err() == nil
}

func (l *login) probeLeader() error {
	r := l.router
	ctx, cancel := context.WithTimeout(l.ctx, verifyTimeout)
	defer cancel()
	release, err := r.verificationQueue.Acquire(ctx, fairshare.Owner{User: l.credentials.user})
	if err != nil {
		return err
	}
	defer release()
	err = r.pool.exchangeWithActiveNode(ctx, func(n *nodeConnection, ctx context.Context) error {
		return n.probeLeader(ctx, binary.LittleEndian.AppendUint64(nil, l.sessionID))
	})
	if err == nil {
		l.recordConfirmation()
	} else if hasCode(err, api.CodeNoAuth) {
		r.runOnLoop(func() { r.revokeLogin(l) })
	}
	return err
}

// warmNodes has each node run the slow hash for a login without a token, so that no failover waits for it. It returns
// after timeout at the latest.
func (l *login) warmNodes(timeout time.Duration) {
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	var dials sync.WaitGroup
	defer dials.Wait()
	for _, address := range l.router.addresses.listAddresses() {
		dials.Go(func() {
			connection, err := l.router.dialer.dial(ctx, address, l.credentials, fairshare.Owner{User: l.credentials.user})
			if err == nil {
				_ = connection.Close()
			}
		})
	}
}

// fetchMissingTokens repeats the logins that have preceded their node's key, or outlasted it.
func (r *Router) fetchMissingTokens() {
	if r.clusterVersion.Load() < api.ClusterVersion5 {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, verifyTimeout)
	defer cancel()
	for _, l := range r.logins.Load().listLogins() {
		if previous := l.proof.Load(); previous != nil && (previous.Token == nil || previous.IsOutdated) && ctx.Err() == nil {
			if proof, err := r.fetchProof(ctx, l.credentials); err == nil && proof.Token != nil && proof.Credential == previous.Credential {
				l.proof.Store(proof)
			}
		}
	}
}
