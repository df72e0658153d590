package respserver

import (
	"net/netip"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file tells which passwords are in use.

// setIdentity runs on the reader.
func (c *connection) setIdentity(identity auth.Identity) {
	c.service.GetAuthenticator().RecordUse(c.identity)
	c.identity = identity
	c.publishedIdentity.Store(&identity)
	c.loginReview = nil
}

func reviewError(review *service.LoginReview, err error) error {
	if service.HasCode(err, api.CodeNoAuth) {
		return review.ReviewError(service.ConvertError(err))
	}
	return err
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
	state := s.service.GetAdminState()
	for i := 0; state != nil && i < len(state.Users); i++ {
		if identity, exists := auth.NewOldIdentity(&state.Users[i]); exists {
			use := new(api.PasswordUse)
			if idleTime, wasUsed := s.service.GetAuthenticator().GetIdleTime(identity); wasUsed {
				use.Add(api.PasswordUse{IdleSeconds: new(int64(idleTime.Seconds()))})
			}
			byName[identity.Name] = use
			byIdentity[identity] = use
		}
	}
	addUse := func(identity auth.Identity, address netip.Addr, count int) {
		if use := byIdentity[identity]; use != nil {
			use.Add(api.PasswordUse{ConnectionCount: count, Addresses: []string{address.String()}, IdleSeconds: new(int64)})
		}
	}
	for _, c := range s.registry.listConnections() {
		if identity := c.publishedIdentity.Load(); identity != nil {
			addUse(*identity, c.accepted.GetOwner().Address, 1)
		}
	}
	if s.config.Links != nil {
		for login, sessionCount := range s.config.Links.ListLogins() {
			addUse(login.Identity, login.Address, sessionCount)
		}
	}
	return byName
}
