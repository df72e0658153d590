package service

import (
	"context"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// Backend is what differs between a node and a router: how the Service reaches the cluster. Package nodebackend
// implements it with the node's gateway, control state and log. Package router implements it with links to nodes.
type Backend interface {
	Forwarder
	Authority
	Commands
}

// Forwarder takes calls toward the write leader. Its first five methods are those of gateway.Gateway, and run on the
// loop. The others are safe on any goroutine.
type Forwarder interface {
	Submit(call *gateway.Call)
	Advance() host.Time
	GetNextBatchTime() host.Time
	GetStats() gateway.Stats
	GetContact() api.Position
	// GetPublishedContact returns a recent result of GetContact.
	GetPublishedContact() api.Position
	// GetMaxInputAge returns how long a write may wait unread behind its connection's earlier commands.
	GetMaxInputAge() time.Duration
	// GetSnapshotExpiry returns the end of the lease of a snapshot that this process stores, or 0.
	GetSnapshotExpiry(id api.SnapshotID) (unixMillis int64)
}

// Authority verifies passwords, and tells how far the Service's control state can be trusted. That state may be
// outdated without any sign. It is confirmed at a time if it includes the one that the write leader had then or later.
// The methods are safe on any goroutine.
type Authority interface {
	// VerifyPassword returns an identity that is valid in the Service's state, which was state at the call.
	VerifyPassword(ctx context.Context, state *metadata.State, name, password string) (auth.Identity, error)
	// ConfirmState returns nil once the state is confirmed at some time during the call.
	ConfirmState(ctx context.Context) error
	// ConfirmDenial returns nil once the state is confirmed for a command that arrived at arrivedAt. The caller then
	// repeats the check that returned denial. Otherwise it returns the reply to that command.
	ConfirmDenial(ctx context.Context, arrivedAt host.Time, denial error) error
	// GetConfirmationTime returns the latest time at which the state is confirmed.
	GetConfirmationTime() host.Time
	// IsFollowingLeader returns false if the state is likely to be outdated.
	IsFollowingLeader() bool
	// IsLoginSettled reports whether the leader's state at some time after startedAt has accepted identity, or lacked its user.
	IsLoginSettled(identity auth.Identity, startedAt host.Time) bool
	// HasAllTables reports whether a table that the state lacks does not exist.
	HasAllTables() bool
}

// Commands answers the commands that are not calls. The methods are safe on any goroutine, and may block.
type Commands interface {
	// AuthorizeFeed returns a state in which the user of access may follow tableName.
	AuthorizeFeed(ctx context.Context, access Access, tableName string) (*metadata.State, error)
	// ReadChanges returns a page of the change feed for the login that GetIdentity finds in ctx.
	ReadChanges(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error)
	// ListLosses and RunAdmin implement the methods of Access with those names.
	ListLosses(ctx context.Context, access Access, cursor string) ([]Loss, error)
	RunAdmin(ctx context.Context, access Access, operation string, body []byte) ([]byte, error)
}
