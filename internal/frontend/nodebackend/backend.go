// Package nodebackend is the service.Backend of a data node. It passes calls to the node's gateway, answers the other
// commands from the node's control state and log, and asks the write leader whether that state is current.
package nodebackend

import (
	"cmp"
	"context"
	"crypto/rand"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Admin runs administrative operations.
type Admin interface {
	// Handle checks the rights of the authenticated user, who is "" in a cluster without users.
	// body and the result are JSON.
	Handle(ctx context.Context, user, operation string, body []byte) ([]byte, error)
}

// Feed reads committed writes from the log.
type Feed interface {
	ReadChanges(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error)
}

// Config holds a Backend's dependencies.
type Config struct {
	// ReadLocal tries a STALE or AFTER read. It may call done on any goroutine.
	ReadLocal func(request *api.Request, done func(response api.Response, served bool))
	// Store, unless it is nil, supplies the gateway's first contact. LOSSES needs it for some records.
	Store Store
	// AccessTimeout, unless 0, is how long the node serves its own data by users that no leader has confirmed. It needs
	// ConfirmStatePeriodically.
	AccessTimeout time.Duration
	// MaxInputAge is how long a write may wait unread behind its connection's earlier commands. The default is 1 minute.
	MaxInputAge time.Duration
	// OnContactGap runs when unread requests may be older than the remembered IDs. It must end the Context of every client
	// connection.
	OnContactGap func()
	// GetArrivalTime returns when the message in Receive reached this process. The default is Host.Now.
	GetArrivalTime func() host.Time
	Options        gateway.Options
}

// Store is the part of kvstore.Store that a Backend uses.
type Store interface {
	gateway.Store
	metadata.MarkerStore
	GetSnapshotExpiry(id api.SnapshotID) (unixMillis int64)
}

// Backend implements service.Backend. SetView and the methods of Gateway run on the service's loop; every other method
// is safe on any goroutine.
type Backend struct {
	*gateway.Gateway
	service      *service.Service
	config       Config
	confirmation stateConfirmation
	admin        Admin
	adminQueues  *adminQueues
	feed         Feed
}

// New returns a Service and its Backend, which refuse requests until the first SetView.
func New(serviceConfig service.Config, config Config) (*service.Service, *Backend) {
	config.MaxInputAge = cmp.Or(config.MaxInputAge, time.Minute)
	b := &Backend{config: config, adminQueues: newAdminQueues()}
	b.service = service.New(serviceConfig, b)
	gatewayConfig := gateway.Config{
		Host: serviceConfig.Host, Store: config.Store, Options: config.Options, DecodeValue: b.service.DecodeValue,
		OnContactGap: config.OnContactGap, GetArrivalTime: config.GetArrivalTime,
	}
	_, _ = rand.Read(gatewayConfig.IDKey[:]) // It never fails.
	if config.ReadLocal != nil {
		gatewayConfig.ReadLocal = func(request *api.Request, done func(api.Response, bool)) {
			b.ReadLocal(request, func(response api.Response, served bool) {
				b.service.Post(func() { done(response, served) })
			})
		}
	}
	b.Gateway = gateway.New(gatewayConfig)
	b.ReportWrites(&b.service.Writes)
	return b.service, b
}

// SetHooks installs the handlers of ADMIN and CHANGES. Call it before serving.
func (b *Backend) SetHooks(admin Admin, feed Feed) {
	b.admin = admin
	b.feed = feed
}

// SetView applies a new view to the gateway and the service.
func (b *Backend) SetView(view metadata.View) {
	b.Gateway.SetView(view)
	if b.service.GetState() == nil {
		b.confirmation.confirmedAt.Store(int64(b.service.ReadClock()))
	}
	b.service.SetState(view.State)
}

// ReadLocal is Config.ReadLocal, except that it leaves the read to the leader while the users may be long outdated.
func (b *Backend) ReadLocal(request *api.Request, done func(response api.Response, served bool)) {
	if !b.isStateRecent() {
		done(api.Response{}, false)
		return
	}
	b.config.ReadLocal(request, done)
}

// GetAppliedIndex returns the index of the last entry in Config.Store, or 0 without a store.
func (b *Backend) GetAppliedIndex() uint64 {
	if b.config.Store == nil {
		return 0
	}
	return b.config.Store.GetApplied().Index
}

// GetSnapshotExpiry implements service.Forwarder.
func (b *Backend) GetSnapshotExpiry(id api.SnapshotID) (unixMillis int64) {
	if b.config.Store == nil {
		return 0
	}
	return b.config.Store.GetSnapshotExpiry(id)
}

// GetPublishedContact implements service.Forwarder.
func (b *Backend) GetPublishedContact() api.Position { return b.service.GetStats().Contact }

// GetMaxInputAge implements service.Forwarder.
func (b *Backend) GetMaxInputAge() time.Duration { return b.config.MaxInputAge }

// HasAllTables implements service.Authority.
func (*Backend) HasAllTables() bool { return true }

// AuthorizeFeed implements service.Commands. No leader checks a read of the node's own log, so the state must be
// recent.
func (b *Backend) AuthorizeFeed(ctx context.Context, a service.Access, tableName string) (*metadata.State, error) {
	if err := b.requireRecentState(ctx, a); err != nil {
		return nil, err
	}
	err := a.Authorize(ctx, func() error { return a.CheckFeedAccess(a.GetState(), tableName) })
	return a.GetState(), err
}

// ReadChanges implements service.Commands.
func (b *Backend) ReadChanges(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	return b.feed.ReadChanges(ctx, request)
}
