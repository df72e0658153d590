package node

import (
	"cmp"
	"context"
	"crypto/x509"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/frontend"
	"github.com/tervola/quorate/internal/frontend/feed"
	"github.com/tervola/quorate/internal/frontend/linkserver"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

const (
	clientDrainTimeout = 3 * time.Second
	// A shutdown waits for a successor for handoverTimeout and handoverRoundTripCount round trips.
	handoverTimeout, handoverRoundTripCount = time.Second, 8
	handoverPollInterval                    = 5 * time.Millisecond
	// resendGrace is how long a stopping leader confirms its successor's log. The writes that the handover has delayed
	// would otherwise also wait for their first step's timeout, or under ALL for this node's restart.
	resendGrace = 100 * time.Millisecond
)

// dataPlane is what a data node has and a witness lacks.
type dataPlane struct {
	instance                *instance
	log                     *wal.Log
	store                   *kvstore.Store
	archive                 *archive.Source
	catalogSaver            *catalogSaver
	engineLoop, gatewayLoop *eventloop.Loop
	engine                  *engine.Engine
	frontend                *frontend.Node
	feed                    *feed.Feed
	history                 *historyService
	clients                 *handoffListener
	reservedLog             reservedLog
	isDiskFull              atomic.Bool
	isShuttingDown          atomic.Bool
	// lacksRebuildSpace follows engine.Engine.LacksRebuildSpace. The log reads it before engine is set.
	lacksRebuildSpace atomic.Bool
	// memoryLevel is an api.MemoryLevel.
	memoryLevel atomic.Uint32
}

func openDataPlane(i *instance) (d *dataPlane, err error) {
	n := i.node
	d = &dataPlane{instance: i, clients: newHandoffListener()}
	if err := n.relocateLog(); err != nil {
		return nil, err
	}
	storeOpened := make(chan struct{})
	if d.log, err = wal.Open(datadir.GetLogPath(n.directory.Path), d.getLogOptions(storeOpened)); err != nil {
		return nil, err
	}
	i.closers = append(i.closers, d.log.Close)
	logState, err := d.log.LoadState(math.MaxUint64)
	if err != nil {
		return nil, err
	}
	// A log is trimmed only to what its store has flushed.
	if d.store, err = n.openStore(logState.Base.Index, d.instance.view.Load); err != nil {
		return nil, err
	}
	d.store.SetStateSource(func() *metadata.State { return cmp.Or(d.instance.view.Load(), new(metadata.View)).LatestState })
	close(storeOpened)
	i.closers = append(i.closers, d.store.Close)
	if d.engineLoop, err = i.createLoop("engine"); err != nil {
		return nil, err
	}
	if d.gatewayLoop, err = i.createLoop("gateway"); err != nil {
		return nil, err
	}
	d.archive = &archive.Source{Log: d.log, Store: d.store}
	d.archive.Catalogs.MaxBytes = int(n.options.Memory.ScaleSize(archive.DefaultRecordedBytes))
	d.catalogSaver = newCatalogSaver(d)
	d.reservedLog.Log = archivedLog{d.log, d.archive, 2 * n.options.Engine.Replication.RetainBytes}
	d.history = newHistoryService(d)
	d.engine, err = i.machines.OpenEngine(d.engineLoop, engine.Config{
		Link: i.machines.Control, Log: &d.reservedLog, Store: d.store, Options: n.options.Engine,
		GetArrivalTime: d.engineLoop.GetArrivalTime, Telemetry: d.history.recorder,
		Wake:              func() { d.engineLoop.Post(func() {}) },
		GetNonLogBytes:    func() int64 { return d.engineLoop.GetNonLogBytes() + d.frontend.Links.GetReplyBytes() },
		SendRouterReplies: func(batch *forward.ReplyBatch, version uint64) { d.frontend.Links.SendReplies(batch, version) },
	})
	if err != nil {
		return nil, err
	}
	d.frontend = d.newFrontend()
	i.machines.ConnectViews(d.gatewayLoop, d.engine.SetView, d.frontend.SetView)
	backups := backup.NewSource(d.store, &n.ioBudget)
	backups.Archive = d.archive
	cluster := feedCluster{d.frontend.Service, d.frontend.Backend, i}
	d.feed = d.newFeed(cluster)
	d.frontend.Backend.SetHooks(admin.New(adminCluster{cluster, backups}), d.feed)
	return d, nil
}

func (d *dataPlane) newFrontend() *frontend.Node {
	i, n, loop := d.instance, d.instance.node, d.gatewayLoop
	budget := n.options.Memory
	return frontend.NewNode(frontend.Config{
		Service: service.Config{
			Host: loop, Post: loop.Post, PostAndRun: loop.PostAndRun, RunAfterPass: loop.RunAfterPass,
			Memory:           d.engine.GetMemory(),
			InputBudgetBytes: budget.ScaleQueue(service.DefaultInputBudgetBytes),
			// Unsent replies may reach twice their budget.
			OutputBudgetBytes: budget.ScaleQueue(2*service.DefaultOutputBudgetBytes) / 2,
			MaxCallBytes:      budget.ScaleQueue(overload.DefaultMaxBytes),
			RequireAuth:       n.requiresAuthentication(), Stages: n.metrics.stages, Audit: n.options.Audit,
			Propose: func(command metadata.Command) error { return i.proposeCommand(i.ctx, command) },
		},
		Backend: nodebackend.Config{
			ReadLocal: i.machines.ReadLocal, Store: d.store, GetArrivalTime: loop.GetArrivalTime,
			AccessTimeout: cmp.Or(n.options.AccessTimeout, defaultAccessTimeout),
			MaxInputAge:   n.getMaxClientDelay(), OnContactGap: n.discardClients,
			Options: gateway.Options{BatchInterval: n.options.Engine.BatchInterval, MaxBytes: budget.ScaleQueue(gateway.DefaultMaxBytes)},
		},
		Links: linkserver.Config{
			BudgetBytes:    budget.ScaleQueue(linkserver.DefaultBudgetBytes),
			GetAuthorities: func() *x509.CertPool { return n.options.TLS.GetCredentials().Config.RootCAs },
			SendRequests:   d.sendRequests, MaxUnstampedWait: n.getMaxUnstampedWait(),
		},
		RESP: respserver.Config{
			Version: n.options.Version, IsRestart: d.engine.GetExtent().Last.Index > 0,
			ReadBufferBytes: budget.ScaleSize(respserver.DefaultReadBufferBytes),
		},
	})
}

func (d *dataPlane) start() {
	d.engineLoop.Start(d.engine)
	d.gatewayLoop.Start(d.frontend)
	d.history.start()
	d.instance.watchers.Go(d.catalogSaver.saveUntilStopped)
	d.instance.watchers.Go(d.instance.publishStartupState)
	d.instance.watchers.Go(func() { d.frontend.Backend.ConfirmStatePeriodically(d.instance.ctx) })
	d.instance.watchers.Go(func() {
		if err := d.frontend.RESP.Serve(d.clients, d.instance.node.clientTLS); err != nil {
			d.instance.fail(err)
		}
	})
}

func (d *dataPlane) setView(view metadata.View) {
	if previous := d.instance.view.Load(); previous == nil || previous.LatestState != view.LatestState {
		d.history.offerState(view.LatestState)
		d.engineLoop.Post(func() {
			d.archive.Catalogs.RecordState(view.LatestState, d.engine.GetExtent().Last.Index, d.instance.readClusterTime())
			d.catalogSaver.requestSave(view.Incarnation, view.LatestState.ClusterID)
		})
	}
	d.instance.machines.PublishView(view)
}

// sendRequests has the leader prepare a router's batch on the goroutine of its link, so routers share no such
// goroutine.
func (d *dataPlane) sendRequests(leader api.NodeID, batch *forward.RequestBatch, byteCount int) {
	if view := d.instance.view.Load(); view == nil || view.Self != leader {
		d.instance.node.transport.Send(leader, host.ChannelRequest, forward.EncodeRequests(batch))
		batch.Recycle()
		return
	}
	prepare := func() func() { return d.engine.PrepareDecoded(leader, batch, byteCount) }
	d.engineLoop.QueueDecoded(host.ChannelRequest, byteCount, prepare)
	d.engineLoop.RunPending()
}

// getLeaderStatus returns nil unless this node is the write leader and holds its lease.
func (d *dataPlane) getLeaderStatus(ctx context.Context) (*api.LeaderStatus, error) {
	return callOnLoop(ctx, d.instance, d.engineLoop, func(done func(*api.LeaderStatus)) {
		if view := d.instance.view.Load(); view == nil || d.engineLoop.Now() >= view.LeaseUntil {
			done(nil)
			return
		}
		done(d.engine.GetLeaderStatus())
	})
}

// shutDown answers the commands that were received and then, on the write leader, waits for a successor.
// Staying for that election adds this node's seal and log to it, so that it fences nothing. The routers' links
// close last: they carry the replies of the handover, and the name of the successor.
func (d *dataPlane) shutDown() {
	d.isShuttingDown.Store(true)
	ctx, cancel := context.WithTimeout(d.instance.ctx, clientDrainTimeout)
	defer cancel()
	abortTimer := time.AfterFunc(clientDrainTimeout/3, func() { d.engineLoop.Post(d.engine.AbortRevocable) })
	d.frontend.RESP.DrainClients(ctx)
	defer d.frontend.RESP.Shutdown(ctx)
	abortTimer.Stop()

	view := d.instance.view.Load()
	d.engineLoop.Post(d.engine.BeginShutdown)
	if view == nil || view.State.GetVotingReplicas().Count() == 1 {
		return
	}
	if view.State.Leader == view.Self {
		defer d.history.handOver()
	}
	ctx, cancel = context.WithTimeout(d.instance.ctx, handoverTimeout+handoverRoundTripCount*d.instance.node.transport.GetRoundTrip())
	defer cancel()
	for !hasOtherServingLeader(d.instance.getState(), view.Self) {
		if !sleep.For(ctx, handoverPollInterval) {
			return
		}
	}
	if view.State.Leader == view.Self {
		sleep.For(ctx, resendGrace)
	}
}

// hasOtherServingLeader reports whether a leader other than self has closed the earlier epochs' grants.
func hasOtherServingLeader(state *metadata.State, self api.NodeID) bool {
	return state.Leader != api.NoNode && state.Leader != self &&
		!slices.ContainsFunc(state.Grants, func(grant metadata.Grant) bool { return grant.Epoch < state.Epoch })
}

// closeClients drops the remaining client connections. The instance's context has ended.
func (d *dataPlane) closeClients() {
	_ = d.clients.Close()
	d.frontend.RESP.Shutdown(d.instance.ctx)
}
