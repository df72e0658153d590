package respserver

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file holds what a Server does differently in a router.

// Forwarder takes calls toward the write leader. Its methods are those of gateway.Gateway, and run on the loop.
type Forwarder interface {
	Submit(call *gateway.Call)
	Advance() host.Time
	GetNextBatchTime() host.Time
	GetStats() gateway.Stats
	GetContact() api.Position
}

// Upstream is a router's connection to the nodes. GetContact and the methods beyond Forwarder are safe on any goroutine.
type Upstream interface {
	Forwarder
	// Authenticate returns an identity that is valid in the Server's state.
	Authenticate(ctx context.Context, name, password string) (auth.Identity, error)
	// Relay returns a node's reply to a command of ctx's fairshare.Owner. An error reply is a *api.Error.
	Relay(ctx context.Context, command *RelayedCommand) (resp.Value, error)
	// GetMaxInputAge replaces Config.MaxInputAge.
	GetMaxInputAge() time.Duration
	// GetNodeName returns the node that gets a user's commands, or "".
	GetNodeName(identity auth.Identity) string
}

// RelayedCommand is a command that a node answers by itself.
type RelayedCommand struct {
	Identity auth.Identity
	// Text is the command in RESP.
	Text         []byte
	IsRepeatable bool
	// NodeAddress selects the node, unless it is empty. Relay sets it to the node that has answered.
	NodeAddress string
}

// repeatableOperations change nothing, or the same thing again.
var repeatableOperations = slices.Concat(localOperations, diagnosticOperations, []string{
	api.AdminTableList, api.AdminScopeList, api.AdminScopeExplain, api.AdminScopeAdvise,
	api.AdminUserList, api.AdminConsumerList, api.AdminLossWrites,
})

func (s *Server) getMaxInputAge() time.Duration {
	if s.config.Upstream != nil {
		return s.config.Upstream.GetMaxInputAge()
	}
	return s.config.MaxInputAge
}

// waitForOtherUser keeps a connection in order when its user changes, since each user has its own queue of held calls,
// and in a router its own gateway.
func (d *dispatcher) waitForOtherUser() {
	c := d.connection
	if c.hasForwarded && c.identity != c.forwardedIdentity {
		d.prepareToBlock()
		c.pipeline.waitForWeight(0)
	}
	c.forwardedIdentity = c.identity
	c.hasForwarded = true
}

func (a Access) newRelayedCommand(arguments ...string) *RelayedCommand {
	return &RelayedCommand{Identity: a.identity, Text: resp.AppendCommand(nil, arguments...), IsRepeatable: true}
}

func (a Access) relayCommand(ctx context.Context, protocol resp.Protocol, command *RelayedCommand) ([]byte, error) {
	value, err := a.server.config.Upstream.Relay(fairshare.WithOwner(ctx, a.GetOwner()), command)
	if err != nil && ctx.Err() != nil && command.IsRepeatable {
		err = errConnectionClosing
	}
	return resp.AppendValue(nil, protocol, value), err
}

// relayAdmin keeps a backup on the node where it began.
func (c *connection) relayAdmin(access Access, operation string, body []byte) ([]byte, error) {
	if len(body) > maxAdministratorArgumentBytes {
		return nil, newArgumentSizeError(len(body), maxAdministratorArgumentBytes)
	}
	arguments, name := []string{"ADMIN", operation}, strings.ToLower(operation)
	if body != nil {
		arguments = append(arguments, string(body))
	}
	command := access.newRelayedCommand(arguments...)
	command.IsRepeatable = slices.Contains(repeatableOperations, name)
	if name == api.AdminBackupRead || name == api.AdminBackupEnd {
		command.NodeAddress = c.server.backupNodes.findAddress(body)
	}
	reply, err := access.relayCommand(c.getHookContext(), c.protocol, command)
	if name == api.AdminBackupBegin && err == nil {
		c.server.backupNodes.addBackup(reply, command.NodeAddress)
	}
	if err != nil {
		return reply, err
	}
	// The node has checked the argument and the user's rights.
	if own := c.server.describeOwnClients(name); own != nil {
		return resp.AppendBulk(nil, own), nil
	}
	return reply, err
}
