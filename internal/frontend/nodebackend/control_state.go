package nodebackend

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file holds the commands that the node answers from its copy of the control state.

// RunAdmin implements service.Commands.
func (b *Backend) RunAdmin(ctx context.Context, a service.Access, operation string, body []byte) ([]byte, error) {
	if b.admin == nil {
		return nil, errors.New("this node serves no ADMIN operations")
	}
	state, name := b.service.GetState(), strings.ToLower(operation)
	if state == nil && !slices.Contains(service.StartupOperations, name) {
		return nil, b.service.GetStartupRefusal()
	}
	release, err := b.admitAdmin(ctx, a, name, len(body))
	if err != nil {
		return nil, err
	}
	defer release()
	unconfirmed, err := b.confirmOperation(ctx, a, name)
	if err != nil {
		return nil, err
	}
	if ctx.Err() != nil {
		return nil, service.ErrConnectionClosing
	}
	if err := b.service.GetAuthenticator().CheckIdentity(b.service.GetAdminState(), a.GetIdentity()); err != nil {
		return nil, err
	}
	var result []byte
	runOperation := func() (err error) {
		result, err = b.admin.Handle(auth.WithAuthor(ctx, a.GetIdentity()), a.GetIdentity().Name, operation, body)
		return err
	}
	switch err = runOperation(); {
	case !service.HasCode(err, api.CodeNoPerm):
	case unconfirmed != nil:
		err = newUnconfirmedError(unconfirmed, err)
	case slices.Contains(service.LocalOperations, name):
		err = a.ReviewDenial(ctx, b.service.ReadClock(), err, runOperation)
	}
	return result, err
}

// confirmOperation asks the write leader, as far as the operation called name needs that. A node that was paused or cut
// off has outdated users, and may hold an outdated command. The answer reveals both. If the operation may run without
// one, unconfirmed says why there is none.
func (b *Backend) confirmOperation(ctx context.Context, a service.Access, name string) (unconfirmed, err error) {
	if slices.Contains(service.LocalOperations, name) {
		if slices.Contains(service.StartupOperations, name) {
			return nil, nil
		}
		return nil, b.requireRecentState(ctx, a)
	}
	needsNoLeader := func() bool {
		return slices.Contains(service.ControlOperations, name) ||
			(slices.Contains(service.DiagnosticOperations, name) && b.isStateRecent())
	}
	switch state := b.service.GetState(); {
	case state == nil:
		return b.service.GetStartupRefusal(), nil
	case state.Leader == api.NoNode && needsNoLeader():
		return api.NewNoLeaderError("the failover to epoch %d is in progress", state.Epoch), nil
	}
	if _, err = b.fetchState(ctx, a); err == nil {
		// The gateway judges a gap only by a request that it sent after its last contact, and a reply from
		// before the pause may have become that contact after the first request had left.
		_, err = b.fetchState(ctx, a)
	}
	if service.HasCode(err, api.CodeRefused) && !errors.Is(err, ErrStateLag) && needsNoLeader() {
		return err, nil
	}
	return nil, err
}
