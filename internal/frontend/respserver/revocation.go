package respserver

import (
	"cmp"
	"context"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/service"
)

// revokeReads implements service.ReadRevoker.
func (s *Server) revokeReads(check func(*api.Request) *api.Error, confirm func(context.Context) error) {
	var unconfirmed []*command
	for _, c := range s.registry.listConnections() {
		unconfirmed = append(unconfirmed, c.revokeReads(check)...)
	}
	if len(unconfirmed) == 0 {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(s.service.GetAbortContext(), service.DenialTimeout)
		defer cancel()
		err := confirm(ctx)
		s.service.Post(func() {
			for _, cmd := range unconfirmed {
				cmd.revocation = service.ErrAccessChanged
				if err == nil {
					cmd.revocation = cmp.Or(check(&cmd.call.Request), service.ErrAccessChanged)
				}
				cmd.markReady()
			}
		})
	}()
}

// revokeReads returns the commands that check denies with NOPERM. They are not ready, even if they were before.
func (c *connection) revokeReads(check func(*api.Request) *api.Error) (unconfirmed []*command) {
	c.flushMutex.Lock()
	defer c.flushMutex.Unlock()
	c.pipeline.mutex.Lock()
	defer c.pipeline.mutex.Unlock()
	for cmd := c.pipeline.commands.first; cmd != nil; cmd = cmd.next {
		if !cmd.forwarded || cmd.revocation != nil || service.HasEffect(&cmd.call.Request) {
			continue
		}
		if cmd.revocation = cmd.loginReview.ReviewError(check(&cmd.call.Request)); cmd.revocation == nil {
			continue
		}
		if !cmd.ready.Swap(false) {
			c.abandonedCount.Add(1)
		}
		if cmd.revocation.Code == api.CodeNoPerm {
			unconfirmed = append(unconfirmed, cmd)
		} else {
			cmd.markReady()
		}
	}
	return unconfirmed
}
