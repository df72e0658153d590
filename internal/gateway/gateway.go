// Package gateway carries client requests to the write leader. It batches them, gives each write an ID, resends them
// across a failover, and reports each error truthfully for all attempts together.
//
// A Gateway is a state machine on one loop, and never blocks. Its problem is that a batch or its reply can be lost at
// any time, while a client must see each pipelined command run once and in order. It therefore keeps every call until
// its reply, and sends its calls on one *stream*: numbered batches to one leader, which sequences them in order or
// resets the stream. Nothing is ever retransmitted within a stream. After a gap, a reset, a silence or a new leader, the
// gateway closes the stream and starts again with what is unanswered, so one path recovers from every fault:
//
//	Submit ──> queues ──batch──> in flight ──reply──> Done
//	   │         ^ ^                 │
//	   v         │ └─────────────────┘ stream closed, read deferred, or write aborted
//	ReadLocal ───┘ not served
//
// A call has these stages:
//
//  1. Submit stamps it with the gateway's contact (contact.go), reserves its memory (memory.go), and gives a write an ID
//     (ids.go). The stamp comes first, because it must precede every wait. The ID precedes the first attempt, because
//     only the ID makes a resend safe.
//  2. A STALE or AFTER read goes to this node's store (local.go), and continues only if that cannot serve it.
//  3. It waits in the queues (queues.go). Small calls pass other sessions' large and pipelined ones. A call that waits
//     here for LeaderTimeout fails. In flight it has no timeout while the leader answers probes, because its scope has one.
//  4. Advance sends it in a batch (batch.go), as far as pacing, the leader's credits and the windows allow. The backlog
//     thus stays here, where a call can still be refused, and not on the leader. A call that waits there for its reads
//     leaves the windows, and delays only its own session (waiting.go).
//  5. Receive matches the response to the attempt by its tag (stream.go). It retains a write whose receipt a failover
//     could lose (retention.go), and with parallel reads it delays rows until the epoch is confirmed (epochcheck.go).
//  6. Three responses return the call to stage 3: a deferral of a read whose reply is too large (bytelimit.go), the abort
//     of a write that it has read (result.go), and a provisional abort, for which the ID is cancelled (finalerrors.go).
//  7. Done runs, with an error that is true of all attempts (result.go).
//
// A new stream takes these steps, in this order:
//
//   - It sends only probes until the leader has answered one. The leader has then discarded the older stream, so no
//     earlier attempt can be sequenced after its resend.
//   - It asks for the outcomes of the writes that a later command of their connection may have overtaken, and fails
//     the calls that a resend would reorder (order.go).
//   - It resends the others in their original order. A long backlog leaves session by session (backlog.go).
//
// These invariants hold:
//
//   - A call is in exactly one container: the local reads, the queues or the stream. Done runs exactly once.
//   - Stream numbers and tags only grow, so no reply can match a later attempt.
//   - The calls of one Session are sequenced in the order of Submit. A call that would violate that fails instead.
//   - Once an attempt of a write has had no reply, the write gets a receipt, an error from the leader's lookup of its ID,
//     or UNKNOWN. It never gets a refusal that speaks only for its last attempt.
//   - A write's retention precedes its Done, so the gateway can report a lost write whose receipt a client has.
//   - The leader's log bounds a call's age. This machine's clocks cannot, because they may stop with it.
package gateway

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/flow/pacing"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// callOverheadBytes approximates the memory of a call beyond its encoded request.
	callOverheadBytes = 640
	// tickInterval is the resolution of timeouts and probes while any call is waiting.
	tickInterval = 10 * time.Millisecond
	// idleProbeInterval paces the probes that keep an idle gateway's contact fresh.
	idleProbeInterval = 250 * time.Millisecond
)

// DefaultMaxBytes is the default of Options.MaxBytes.
const DefaultMaxBytes = 256 << 20

// Options tunes a Gateway. A zero field selects its default.
type Options struct {
	// BatchInterval is the minimum time between batches under load. Default 500 µs.
	BatchInterval time.Duration
	// LeaderTimeout is how long a call waits without a responsive leader. The default of 4.5 s answers
	// before the 5 s socket timeout of stock clients, which would resend silently.
	LeaderTimeout time.Duration
	// MaxBytes bounds the memory of all incomplete calls. Default 256 MiB.
	MaxBytes int
	// WindowBytes bounds the weight of the calls that have been sent but not sequenced, and separately
	// that of the local reads. Default 16 MiB.
	WindowBytes int
	// LargeWindowBytes bounds the weight of the unanswered large calls that are not overdue. A small call finds at most
	// that much ahead of it. Default 8 MiB.
	LargeWindowBytes int
	// LargeReadBytes is the part of that window in which a read may start. It also bounds the weight of the large local
	// reads. The default is the whole window.
	LargeReadBytes int
	// MinReplyByteLimit is the reply size up to which a read is never deferred. Default 16 KiB.
	MinReplyByteLimit int
	// MaxRetainedBytes replaces DefaultMaxRetainedBytes.
	MaxRetainedBytes int
	// IdleProbeInterval paces the probes of a gateway that has no call and no pending report. Default 250 ms.
	IdleProbeInterval time.Duration
}

// Store is the part of the node's storage.Store that a Gateway uses.
type Store interface {
	GetApplied() api.Position
	GetSnapshotExpiry(id api.SnapshotID) (unixMillis int64)
}

// Config holds a Gateway's dependencies.
type Config struct {
	Host host.Host
	// SendBatch, if set, replaces Host.Send for a batch to the leader. It keeps no reference to batch.
	SendBatch func(batch *forward.RequestBatch)
	// ReadLocal tries a STALE or AFTER read on this node, and calls done inside the gateway's machine.
	// If it is nil, or does not serve the read, the leader does. A LOST with served false says that the node neither
	// holds the read's snapshot nor will get it. After any other refusal, it may serve that snapshot later.
	ReadLocal func(request *api.Request, done func(response api.Response, served bool))
	// Store, unless it is nil, supplies the first contact and the leases of snapshots.
	Store Store
	// IDKey is a random secret from which this process derives its generated request IDs.
	IDKey [16]byte
	// OnContactGap runs inside the gateway's machine when the cluster's time has moved far ahead of this node's
	// last contact, so that unread requests may be older than the remembered IDs. Once it returns, the caller
	// submits no request that had reached the node before. It may be nil.
	OnContactGap func()
	// GetContact replaces the gateway's own contact in a router, which must notice a gap before any login.
	GetContact func() api.Position
	// GetCredential is set in a router, which may report a lost write only as its user. It returns the
	// api.Request.Credential of a login of user, or 0 if there is none.
	GetCredential func(user string) uint64
	// DecodeValue returns the value of a stored form. It is nil if no value is compressed.
	DecodeValue func(stored []byte) ([]byte, *api.Error)
	// GetArrivalTime returns when the message in Receive reached this process. The default is Host.Now.
	GetArrivalTime func() host.Time
	Options        Options
}

// Stats is a snapshot of a Gateway's load.
type Stats struct {
	overload.Upstream
	InFlightCount int
	UsedBytes     int
	// RetainedBytes is the memory of the acknowledged writes that no majority is known to hold.
	RetainedBytes int
	// HasContact is set once a leader has told this process where its log ends. Until then, OnContactGap may run.
	HasContact bool
	// Contact and StaleIndex are from one forward.Contact, and Self is this node.
	Contact    api.Position
	StaleIndex uint64
	Self       api.NodeID
	Leader     LeaderHealth
}

// Gateway is a host.Machine.
type Gateway struct {
	host           host.Host
	transmitBatch  func(*forward.RequestBatch)
	readLocal      func(*api.Request, func(api.Response, bool))
	store          Store
	getArrivalTime func() host.Time
	options        Options
	view           metadata.View

	ids         *idGenerator
	callCount   uint64
	resendCount uint64
	// contact is api.Request.Contact for new calls.
	contact      api.Position
	staleIndex   uint64
	hasContact   bool
	onContactGap func()
	getContact   func() api.Position
	// catalog is from the leader's last reply.
	catalog forward.Catalog
	// leaderHealth is what the leader reported in its last reply, which arrived at repliedAt.
	leaderHealth LeaderHealth
	repliedAt    host.Time
	// leaderLostAt is the gateway's start, or the end of the last confirmed stream, or the start of the silence before that.
	leaderLostAt host.Time
	// credits are the last of any leader, or nil.
	credits *overload.Credits

	// memory holds the incompleteCount calls that were admitted and have not completed.
	memory          *memory
	incompleteCount int
	queues          sendQueues
	local           localReads
	stream          stream
	scopeTexts      scopeTexts
	workRates       pacing.UserRates
	// confirmedStreamNumber identifies the last stream that a leader has answered.
	confirmedStreamNumber uint64
	// lastStreamNumber and lastTag only grow, so no reply can match a later stream or attempt.
	lastStreamNumber uint64
	lastTag          uint64
	// hasPacedCall says that a call with IsPaced has been submitted since the last Advance, and pacedAt is the last
	// Advance that had one.
	hasPacedCall bool
	pacedAt      host.Time
	// reopenAt is the earliest time for the next stream.
	reopenAt host.Time

	// retained has at most one element for each epoch.
	retained    []*retainedWrites
	report      report
	decodeValue func([]byte) ([]byte, *api.Error)

	// batch holds the requests of the batch under construction; it is empty outside Advance.
	batch []api.Request
	// batchByteLimit is the part of batchWeight that is for replies.
	batchWeight, batchByteLimit int
	batchTimes                  *stages.Batch
	responses                   []api.Response
}

// New returns a Gateway. It refuses every call until the first SetView.
func New(config Config) *Gateway {
	options := Options{
		BatchInterval:     cmp.Or(config.Options.BatchInterval, 500*time.Microsecond),
		LeaderTimeout:     cmp.Or(config.Options.LeaderTimeout, 4500*time.Millisecond),
		MaxBytes:          cmp.Or(config.Options.MaxBytes, DefaultMaxBytes),
		WindowBytes:       cmp.Or(config.Options.WindowBytes, 16<<20),
		LargeWindowBytes:  cmp.Or(config.Options.LargeWindowBytes, 8<<20),
		IdleProbeInterval: cmp.Or(config.Options.IdleProbeInterval, idleProbeInterval),
		MinReplyByteLimit: cmp.Or(config.Options.MinReplyByteLimit, 16<<10),
	}
	options.LargeReadBytes = cmp.Or(config.Options.LargeReadBytes, options.LargeWindowBytes)
	g := &Gateway{host: config.Host, readLocal: config.ReadLocal, store: config.Store, options: options}
	g.leaderLostAt = config.Host.Now()
	g.workRates = pacing.NewUserRates(workWeightPerSecond, workBurst)
	g.scopeTexts = scopeTexts{recent: map[string]bool{}, reused: map[string]bool{}}
	g.queues.bySession, g.local.queues.bySession = map[*Session]*bulkQueue{}, map[*Session]*bulkQueue{}
	g.memory = newMemory(options.MaxBytes, cmp.Or(config.Options.MaxRetainedBytes, DefaultMaxRetainedBytes))
	g.report.getCredential = config.GetCredential
	g.decodeValue = config.DecodeValue
	g.getContact = config.GetContact
	if g.getContact == nil {
		g.getContact = func() api.Position { return g.contact }
	}
	g.ids = newIDGenerator(config.IDKey)
	g.onContactGap = config.OnContactGap
	g.batchTimes = new(stages.Batch)
	g.getArrivalTime = config.GetArrivalTime
	if g.getArrivalTime == nil {
		g.getArrivalTime = config.Host.Now
	}
	g.transmitBatch = config.SendBatch
	if g.transmitBatch == nil {
		g.transmitBatch = g.sendThroughHost
	}
	if config.Store != nil {
		g.contact = config.Store.GetApplied()
	}
	// The queue empties with every batch; a base capacity stops it from shrinking and growing each time.
	g.queues.small.SetBaseCap(1024)
	return g
}

// SetView tells the gateway which node leads.
func (g *Gateway) SetView(view metadata.View) {
	previous := g.view.State
	g.view = view
	g.report.isReviewDue = g.report.isReviewDue || previous != view.State
	if previous != nil && previous.Epoch == view.State.Epoch && previous.Leader == view.State.Leader {
		return
	}
	g.closeStream()
	g.reopenAt = 0
}

// Submit starts call. call.Done runs exactly once, inside the machine, possibly before Submit returns.
func (g *Gateway) Submit(call *Call) {
	call.Request.Session = 0
	call.Request.ReplyByteLimit = 0
	call.Request.FirstEpoch = 0
	call.Request.CancelsID = false
	call.progress = progress{
		size: forward.EstimateRequestSize(&call.Request), workWeight: g.estimateWorkWeight(&call.Request),
		minByteLimit: g.getFirstByteLimit(&call.Request), queuedAt: g.host.Now(),
	}
	call.rankForBacklog()
	g.weighExpansion(call)
	g.stampContact(call)
	g.hasPacedCall = g.hasPacedCall || call.IsPaced
	isPipelined := g.detectPipeline(call)
	if err := g.checkAdmission(call); err != nil {
		call.Response = api.Response{Kind: call.Request.Kind, Error: g.explainRefusal(err, call.queuedAt)}
		call.Done(call)
		return
	}
	g.callCount++
	call.number = g.callCount
	g.ids.assignID(call)
	if call.Request.Consistency == api.Linearizable {
		call.joinSession()
		call.isPipelined = isPipelined
	} else if g.readLocal != nil {
		call.mayHaveSnapshot = true
		g.local.queues.push(call)
		g.startLocalReads(call.queuedAt)
		return
	}
	if call.Ticket.IsCounted() {
		call.queuedAt = call.Ticket.StartedAt // LeaderTimeout includes the wait for credit.
	}
	g.queues.push(call)
}

// Advance implements host.Machine.
func (g *Gateway) Advance() host.Time {
	now := g.host.Now()
	if g.hasPacedCall {
		g.hasPacedCall = false
		g.pacedAt = now
	}
	g.expireLocalReads(now)
	g.startLocalReads(now)
	g.expireCalls(now)
	g.advanceReport(now)
	deadline := now + tickInterval
	if g.hasForwardedCalls() {
		g.maintainStream(now, probeInterval)
		g.sendMirroredWrites(now)
		deadline = min(deadline, g.sendQueued(now))
		deadline = min(deadline, g.advanceEpochCheck(now))
		if g.reopenAt > now {
			deadline = min(deadline, g.reopenAt)
		}
	} else if g.view.State != nil {
		g.maintainStream(now, g.getIdleProbeInterval())
	}
	if !g.HasCalls() {
		deadline = g.getIdleDeadline(now)
	}
	return deadline
}

// GetStats returns the current load.
func (g *Gateway) GetStats() Stats {
	now := g.host.Now()
	lacksLeader := !g.stream.confirmed || g.stream.isSilentFor(suspectTimeout, now)
	return Stats{
		Upstream: overload.Upstream{
			Credits: g.credits, RoundTrip: g.stream.pipeline.roundTrip, QueuedCount: g.queues.getCount(),
			IsConnecting: g.hasForwardedCalls() && !g.stream.confirmed, IsStalled: g.hasForwardedCalls() && lacksLeader,
			HasOutage: g.hasOutage(now),
		},
		InFlightCount: len(g.stream.inFlight), UsedBytes: g.memory.all.GetTotal(),
		HasContact: g.hasContact, Leader: g.getLeaderHealth(now),
		RetainedBytes: g.memory.retained.GetTotal() + g.memory.abridged.GetTotal(),
		Contact:       g.contact, StaleIndex: g.staleIndex, Self: g.view.Self,
	}
}

func (g *Gateway) hasForwardedCalls() bool {
	return g.queues.getCount() > 0 || len(g.stream.inFlight) > 0
}

// checkAdmission reserves the call's memory unless it returns an error.
func (g *Gateway) checkAdmission(call *Call) *api.Error {
	if err := call.Request.ValidateStored(); err != nil {
		return err
	}
	if g.view.State == nil {
		return api.NewNoLeaderError("this node has not joined the cluster yet")
	}
	return g.reserveMemory(call)
}
