package respserver

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file tells which passwords are in use.

// setIdentity runs on the reader.
func (c *connection) setIdentity(identity auth.Identity) {
	c.service.GetAuthenticator().RecordUse(c.identity)
	c.identity = identity
	c.publishedIdentity.Store(&identity)
	c.loginReview = c.service.StartLoginReview(identity)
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
	for _, c := range s.registry.listConnections() {
		if identity := c.publishedIdentity.Load(); identity != nil && byIdentity[*identity] != nil {
			addresses := []string{c.accepted.GetOwner().Address.String()}
			byIdentity[*identity].Add(api.PasswordUse{ConnectionCount: 1, Addresses: addresses, IdleSeconds: new(int64)})
		}
	}
	return byName
}
