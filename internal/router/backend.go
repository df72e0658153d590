package router

import (
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// backend implements service.Backend. The service's state then holds only the users who have logged in, and is made up
// of the nodes' answers. The nodes check every command again, and confirm their own denials.
type backend struct {
	*forwarder
	*feed
	router *Router
}

// repeatableOperations change nothing, or the same thing again.
var repeatableOperations = slices.Concat(service.LocalOperations, service.DiagnosticOperations, []string{
	api.AdminTableList, api.AdminIndexList, api.AdminScopeList, api.AdminScopeExplain, api.AdminScopeAdvise,
	api.AdminUserList, api.AdminConsumerList, api.AdminLossWrites, api.AdminTableSizes, api.AdminHotKeys,
})

func (b *backend) VerifyPassword(ctx context.Context, _ *metadata.State, name, password string) (auth.Identity, error) {
	return b.router.authenticate(ctx, name, password)
}

func (*backend) ConfirmState(context.Context) error { return nil }

func (*backend) ConfirmDenial(_ context.Context, _ host.Time, denial error) error { return denial }

func (b *backend) GetConfirmationTime() host.Time { return b.router.loop.Now() }

func (*backend) IsFollowingLeader() bool { return true }

func (b *backend) IsLoginSettled(identity auth.Identity, startedAt host.Time) bool {
	l := b.router.getIdentityLogin(identity)
	return l != nil && host.Time(l.confirmedAt.Load()) >= startedAt
}

// HasAllTables returns false, because the state has only the tables that its users may read.
func (*backend) HasAllTables() bool { return false }

// AuthorizeFeed leaves the check to the node that serves the page.
func (*backend) AuthorizeFeed(_ context.Context, access service.Access, _ string) (*metadata.State, error) {
	return access.GetState(), nil
}

func (b *backend) ListLosses(ctx context.Context, access service.Access, cursor string) ([]service.Loss, error) {
	arguments := []string{"LOSSES"}
	if cursor != "" {
		arguments = append(arguments, "CURSOR", cursor)
	}
	command := &relayedCommand{text: resp.AppendCommand(nil, arguments...), isRepeatable: true}
	reply, err := b.relayCommand(ctx, access, command)
	if err != nil {
		return nil, err
	}
	return respserver.ParseLosses(reply)
}

// RunAdmin keeps a backup on the node where it began.
func (b *backend) RunAdmin(ctx context.Context, access service.Access, operation string, body []byte) ([]byte, error) {
	if len(body) > service.MaxAdministratorArgumentBytes {
		return nil, service.NewArgumentSizeError(len(body), service.MaxAdministratorArgumentBytes)
	}
	arguments, name := []string{"ADMIN", operation}, strings.ToLower(operation)
	if body != nil {
		arguments = append(arguments, string(body))
	}
	command := &relayedCommand{
		text: resp.AppendCommand(nil, arguments...), isRepeatable: slices.Contains(repeatableOperations, name),
	}
	if name == api.AdminBackupRead || name == api.AdminBackupEnd {
		command.nodeAddress = b.router.backupNodes.findAddress(body)
	}
	reply, err := b.relayCommand(ctx, access, command)
	if err != nil {
		return nil, err
	}
	if name == api.AdminBackupBegin {
		b.router.backupNodes.addBackup(reply.Bytes, command.nodeAddress)
	}
	// The node has checked the argument and the user's rights.
	if own := b.router.describeOwnClients(name); own != nil {
		return own, nil
	}
	return reply.Bytes, nil
}

// relayCommand sends command to a node as the user of access.
func (b *backend) relayCommand(
	ctx context.Context, access service.Access, command *relayedCommand,
) (resp.Value, error) {
	command.identity = access.GetIdentity()
	reply, err := b.router.relayCommand(fairshare.WithOwner(ctx, access.GetOwner()), command)
	if err != nil && ctx.Err() != nil && command.isRepeatable {
		err = service.ErrConnectionClosing
	}
	return reply, err
}

// describeOwnClients returns a router's result of an operation about the clients of the process that gets it, or nil
// for another operation.
func (r *Router) describeOwnClients(operation string) []byte {
	const name = "router"
	var result any
	switch operation {
	case api.AdminClientList:
		list := api.NewClientList(append(r.server.ListConnections(), r.httpClients.ListConnections()...))
		list.Node = name
		result = list
	case api.AdminSlowWrites:
		result = api.SlowRequests{Node: name, Requests: r.service.GetStages().ListSlowRequests()}.SelectWrites()
	case api.AdminSlowRequests:
		result = api.SlowRequests{Node: name, Requests: r.service.GetStages().ListSlowRequests()}
	default:
		return nil
	}
	encoded, _ := json.Marshal(result) // Its numbers are finite.
	return encoded
}
