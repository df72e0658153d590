package router

import (
	"crypto/rand"
	"maps"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// callBudgetBytes bounds the memory of all users' unanswered calls.
	callBudgetBytes = 96 << 20
	// largeReadBytes is gateway.Options.LargeReadBytes. Each router has a window of its own, and all their replies pass
	// through the leader's loop.
	largeReadBytes = 1 << 20
	// idleProbeInterval only keeps the stream open at the leader, because the router's contact comes from the statuses.
	idleProbeInterval = forward.RouterStreamTimeout / 4
)

var errRevoked = api.Errorf(api.CodeNoAuth, "authentication required: the user was dropped, or its password changed")

// forwarder implements service.Forwarder with one gateway for all users, and is its host.Host. It belongs to the loop.
type forwarder struct {
	host.Host
	router  *Router
	gateway *gateway.Gateway
	// state is the newest routerlink.Update.State of any link, or nil. So a replica announces a frozen leader's successor.
	state *metadata.State
	// clusterTime follows the links' statuses. It timestamps the writes that the gateway retains.
	clusterTime metadata.ClusterTime
	// leader is the last dial of the present leader, or nil.
	leader *leaderDial
	// localLeader is the name of the last leader that was found to run on this router's machine, or empty.
	localLeader string
	// path carries the gateway's stream. It is leader.node, or else the pool's active node, or nil.
	path *nodeConnection
	// isMoving says that the stream is draining, and must then be reopened.
	isMoving bool
	reads    localReads
	// epochLinks is by address, and holds nil while a dial has not succeeded. It is empty without parallel_reads.
	epochLinks map[string]*nodeConnection
	// resendCount is the part of the gateway's count that the metrics have.
	resendCount uint64
}

func newForwarder(r *Router) *forwarder {
	f := &forwarder{
		Host: r.loop, router: r, reads: localReads{pending: map[uint64]localRead{}},
		epochLinks: map[string]*nodeConnection{},
	}
	config := gateway.Config{
		Host: f, SendBatch: f.sendBatch, ReadLocal: f.startLocalRead, GetContact: f.GetContact,
		GetCredential: r.getSessionID,
		DecodeValue:   func(stored []byte) ([]byte, *api.Error) { return r.service.DecodeValue(stored) },
		Options: gateway.Options{
			MaxBytes: r.options.scaleBudget(callBudgetBytes), LargeReadBytes: largeReadBytes, IdleProbeInterval: idleProbeInterval,
		},
	}
	_, _ = rand.Read(config.IDKey[:]) // It never fails.
	f.gateway = gateway.New(config)
	return f
}

// Submit implements service.Forwarder.
func (f *forwarder) Submit(call *gateway.Call) {
	l := f.router.getLogin(call.Request.User, call.Request.Credential)
	if l == nil {
		call.Response = api.Response{Kind: call.Request.Kind, Error: errRevoked}
		call.Done(call)
		return
	}
	if call.Request.IsRenewal() {
		l.relayIfLost(call)
	}
	f.gateway.Submit(call)
}

// Advance implements service.Forwarder.
func (f *forwarder) Advance() host.Time {
	f.changePath(f.selectPath(f.Now()))
	f.moveLocalReads()
	deadline := f.gateway.Advance()
	if count := f.gateway.GetResendCount(); count > f.resendCount {
		f.router.metrics.resends.Add(float64(count - f.resendCount))
		f.resendCount = count
	}
	if f.reads.node != nil {
		f.reads.node.link.flush()
	}
	if f.leader != nil && (f.path == nil || f.path != f.leader.node) {
		deadline = min(deadline, f.Now()+dialInterval) // selectPath dials again.
	}
	return deadline
}

// Send implements host.Host for the gateway, whose batches go to sendBatch instead.
func (f *forwarder) Send(to api.NodeID, _ host.Channel, parts ...[]byte) {
	f.sendEpochQuery(to, parts[0])
}

func (f *forwarder) sendBatch(batch *forward.RequestBatch) {
	if f.path != nil {
		batch.SharesLeaderMachine = batch.EnforcesRetention && f.leader != nil && f.leader.name == f.localLeader
		f.path.link.enqueueBatch(batch)
		f.path.link.flush()
	}
}

func (f *forwarder) receiveMessage(from *nodeConnection, received message) {
	if received.update != nil {
		f.router.catalog.applyUpdate(from, received.update)
		return
	}
	f.router.publishState() // The reply may need a new dictionary.
	switch received.Kind {
	case routerlink.KindBatch, routerlink.KindEpochCheck:
		f.gateway.Receive(api.NoNode, host.ChannelReply, received.body)
	case routerlink.KindLocalRead:
		response, isServed := routerlink.DecodeLocalRead(received.body)
		f.finishLocalRead(received.Tag, response, isServed)
	}
}

// observeClusterTime takes the time that a node has read at most maxAge ago. It ignores 0.
func (f *forwarder) observeClusterTime(unixMicros int64, maxAge time.Duration) {
	if unixMicros != 0 {
		f.clusterTime = f.clusterTime.ClampToInterval(f.Now(), f.WallTime(), unixMicros, unixMicros+maxAge.Microseconds())
		f.publishView()
	}
}

func (f *forwarder) publishView() {
	if f.state != nil {
		f.gateway.SetView(metadata.View{State: f.state, Self: api.NoNode, Run: metadata.SharedRouterRun, Time: f.clusterTime})
	}
}

func (f *forwarder) setState(state *metadata.State) {
	previous, r := f.state, f.router
	if previous != nil && state.Version <= previous.Version {
		return
	}
	f.state = state
	f.publishView()
	r.clusterVersion.Store(int64(state.GetClusterVersion()))
	r.catalog.reviewTokens(state)
	var addresses []string
	for _, member := range state.Members {
		if member.Role.HasData() && member.ClientAddress != "" {
			addresses = append(addresses, member.ClientAddress)
		}
	}
	r.addresses.setMembers(addresses)
	r.isStateOutdated = r.isStateOutdated || previous == nil || previous.ClusterVersion != state.ClusterVersion ||
		!slices.Equal(previous.Members, state.Members) || !maps.Equal(previous.RemovedNames, state.RemovedNames) ||
		!maps.Equal(previous.FormerLeaders, state.FormerLeaders)
}

// GetNextBatchTime implements service.Forwarder.
func (f *forwarder) GetNextBatchTime() host.Time { return f.gateway.GetNextBatchTime() }

// GetContact implements service.Forwarder.
func (f *forwarder) GetContact() api.Position { return f.router.contact.Load().position }

// GetPublishedContact implements service.Forwarder.
func (f *forwarder) GetPublishedContact() api.Position { return f.GetContact() }

// GetMaxInputAge implements service.Forwarder.
func (f *forwarder) GetMaxInputAge() time.Duration { return f.router.getMaxInputAge() }

// GetSnapshotExpiry implements service.Forwarder. A router stores no snapshot; see relayIfLost.
func (*forwarder) GetSnapshotExpiry(api.SnapshotID) int64 { return 0 }

// GetStats implements service.Forwarder.
func (f *forwarder) GetStats() gateway.Stats { return f.gateway.GetStats() }
