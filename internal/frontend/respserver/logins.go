package respserver

import (
	"context"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file tells which passwords are in use.

var errOutdatedLogin = api.Errorf(api.CodeRefused, "this node accepted the login while its users may have been "+
	"outdated, and the user has changed: repeat the command on a new connection").WithReason(api.ErrorClosing)

// setIdentity runs on the reader.
func (c *connection) setIdentity(identity auth.Identity) {
	c.server.authenticator.RecordUse(c.identity)
	c.identity = identity
	c.publishedIdentity.Store(&identity)
	c.unconfirmedLoginAt = 0
	if s := c.server; identity.Name != "" && s.config.Upstream == nil && !s.isFollowingLeader(new(s.GetStats())) {
		c.unconfirmedLoginAt = s.readClock()
	}
}

// hasOutdatedLogin reports whether the login has ended by a change that may have preceded it. Its password may still be
// valid under another hash, so NOAUTH could be false. It runs on the reader.
func (c *connection) hasOutdatedLogin() bool {
	if c.unconfirmedLoginAt == 0 {
		return false
	}
	s := c.server
	isConfirmed := host.Time(s.confirmation.confirmedAt.Load()) > c.unconfirmedLoginAt // The state is read after it.
	state := s.GetState()
	switch {
	case state == nil:
	case s.authenticator.CheckIdentity(state, c.identity) != nil:
		return state.FindUser(c.identity.Name) != nil
	case isConfirmed:
		c.unconfirmedLoginAt = 0
	}
	return false
}

// ListConnectedIdentities returns the logins of the open connections.
func (s *Server) ListConnectedIdentities() map[auth.Identity]bool {
	identities := map[auth.Identity]bool{}
	for _, c := range s.registry.listConnections() {
		if identity := c.publishedIdentity.Load(); identity != nil {
			identities[*identity] = true
		}
	}
	return identities
}

// ListOldPasswordUses describes this node's clients, for each user that has an old password.
func (s *Server) ListOldPasswordUses() map[string]*api.PasswordUse {
	byName, byIdentity := map[string]*api.PasswordUse{}, map[auth.Identity]*api.PasswordUse{}
	state := s.GetAdminState()
	for i := 0; state != nil && i < len(state.Users); i++ {
		if identity, exists := auth.NewOldIdentity(&state.Users[i]); exists {
			use := new(api.PasswordUse)
			if idleTime, wasUsed := s.authenticator.GetIdleTime(identity); wasUsed {
				use.Add(api.PasswordUse{IdleSeconds: new(int64(idleTime.Seconds()))})
			}
			byName[identity.Name] = use
			byIdentity[identity] = use
		}
	}
	for _, c := range s.registry.listConnections() {
		if identity := c.publishedIdentity.Load(); identity != nil && byIdentity[*identity] != nil {
			addresses := []string{c.accepted.GetOwner().Address.String()}
			byIdentity[*identity].Add(api.PasswordUse{ConnectionCount: 1, Addresses: addresses, IdleSeconds: new(int64)})
		}
	}
	return byName
}

type identityKey struct{}

// GetIdentity returns the login for which a Feed is called with ctx.
func GetIdentity(ctx context.Context) auth.Identity {
	identity, _ := ctx.Value(identityKey{}).(auth.Identity)
	return identity
}
