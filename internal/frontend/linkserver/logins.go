package linkserver

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/netip"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file answers the messages that wait for the slow hash or for the leader. Each has a goroutine, so that it delays
// no other user of the link.

var errNoSession = api.Errorf(api.CodeNoAuth, "the link has no such session")

// Login is a password that a router's session uses.
type Login struct {
	Identity auth.Identity
	Address  netip.Addr
}

// ListLogins returns the number of sessions that each Login has on this node's links.
func (s *Server) ListLogins() map[Login]int { return s.logins.listCounts() }

// getLoginContext lets the link's logins take turns with those of the connections that have not failed, as
// service.Service.Authenticate names them. The router has already made its own clients take turns.
func (l *link) getLoginContext() context.Context {
	return fairshare.WithOwner(l.accepted.Context, fairshare.Owner{User: "false", Address: l.accepted.GetOwner().Address})
}

// startExchange answers with the result of run, or of refuse if count has reached maxCount.
func (l *link) startExchange(
	header routerlink.Header, count *atomic.Int32, maxCount int32, run func() []byte, refuse func(error) []byte,
) {
	if count.Load() >= maxCount {
		l.enqueue(header.Kind, header.Tag, refuse(errLinkOverload))
		return
	}
	count.Add(1)
	go func() {
		answer := run()
		count.Add(-1)
		l.enqueue(header.Kind, header.Tag, answer)
	}()
}

func formatError(err error) []byte {
	if err == nil {
		return nil
	}
	return []byte(service.ConvertError(err).FormatReply())
}

// startProbe asks as the node itself if body names no session, so that no user's backlog makes the node look slow.
func (l *link) startProbe(header routerlink.Header, body []byte) error {
	request := api.Request{Kind: api.KindPosition}
	switch {
	case len(body) == 8:
		request.Credential = binary.LittleEndian.Uint64(body)
	case len(body) != 0:
		return fmt.Errorf("a probe has %d bytes, expected 0 or 8", len(body))
	}
	var refusal error
	switch _, isOpen := l.sessions.open[request.Credential]; {
	case !l.isShared || isOpen:
		l.assignUser(&request)
	case l.sessions.pending[request.Credential] != nil:
		refusal = nodebackend.ErrStateLag
	case len(body) != 0 || !l.isAuthorized.Load():
		refusal = errNoSession
	}
	l.startExchange(header, &l.probeCount, routerlink.MaxProbeCount, func() []byte {
		if refusal == nil {
			_, refusal = l.server.backend.Execute(l.accepted.Context, &request)
		}
		return formatError(refusal)
	}, formatError)
	return nil
}

func (l *link) startLogin(header routerlink.Header, body []byte) error {
	var login routerlink.Login
	if err := json.Unmarshal(body, &login); err != nil {
		return err
	}
	if size := max(len(login.User), len(login.Password)); size > routerlink.MaxLoginBytes {
		return fmt.Errorf("a login's user or password has %d bytes; the limit is %d", size, routerlink.MaxLoginBytes)
	}
	refuse := func(err error) []byte {
		if service.HasCode(err, api.CodeNoAuth) {
			l.server.service.CountFailedLogin()
		}
		return metadata.EncodeJSON(routerlink.LoginResult{Error: string(formatError(err))})
	}
	l.startExchange(header, &l.loginCount, routerlink.MaxLoginCount, func() []byte {
		proof, err := l.server.verifyLogin(l.getLoginContext(), string(login.User), string(login.Password))
		l.auditLogin(string(login.User), "", err)
		if err != nil {
			return refuse(err)
		}
		return metadata.EncodeJSON(routerlink.LoginResult{Proof: proof})
	}, refuse)
	return nil
}

func (l *link) newAuditRecord(user string) audit.Record {
	return audit.Record{User: user, Address: l.accepted.GetOwner().Address, ViaRouter: true}
}

func (l *link) auditLogin(user, operation string, err error) {
	record := l.newAuditRecord(user)
	record.Operation = operation
	l.server.service.AuditLogin(record, err)
}

// verifyLogin also asks the leader, because a node that is behind may accept an old password, or the right one under its
// former hash. Every other node would then end the session.
func (s *Server) verifyLogin(ctx context.Context, name, password string) (routerlink.Proof, error) {
	s.requireTokenKey(s.service.GetState())
	identity, err := s.backend.VerifyPassword(ctx, s.service.GetState(), name, password)
	if err != nil {
		return routerlink.Proof{}, err
	}
	probeContext, cancel := context.WithTimeout(ctx, routerlink.VerifyTimeout)
	defer cancel()
	request := api.Request{Kind: api.KindPosition, User: name, Credential: identity.GetCredential()}
	_, denial := s.backend.Execute(probeContext, &request)
	isDenied := service.HasCode(denial, api.CodeNoAuth)
	if isDenied {
		if err := s.backend.ConfirmDenial(ctx, s.service.ReadClock(), denial); err != nil {
			return routerlink.Proof{}, err
		}
		if identity, err = s.backend.VerifyPassword(ctx, s.service.GetState(), name, password); err != nil {
			return routerlink.Proof{}, err
		}
	}
	state := s.service.GetState()
	return routerlink.Proof{
		Credential: identity.GetCredential(), StateVersion: state.Version - state.GrantUpdateCount,
		Token: s.tokens.IssueToken(state, identity, password), IsUnconfirmed: denial != nil && !isDenied,
	}, nil
}

// requireTokenKey does not wait. A router repeats each login that has got no token.
func (s *Server) requireTokenKey(state *metadata.State) {
	self := s.self.Load()
	if self == nil || s.config.Propose == nil {
		return
	}
	if command := s.tokens.BuildKeyCommand(state, *self); command != nil && s.isProposingKey.CompareAndSwap(false, true) {
		go func() {
			defer s.isProposingKey.Store(false)
			_ = s.config.Propose(*command) // The next login repeats it.
		}()
	}
}
