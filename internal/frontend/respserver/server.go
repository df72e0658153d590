// Package respserver is a data node's RESP server, and the concurrent entry point to its gateway.
//
//	socket ──> reader: parse, authorize ──> inbox ──> gateway loop ──> write leader
//	socket <── flush: encode in order   <── pipeline <── completion <──┘
//
// No step after the reader waits for a client: output that a socket does not accept goes to a bounded
// backlog, and a connection with too much outstanding work stops being read.
package respserver

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/frontend/arrival"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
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

// Config holds a Server's dependencies.
type Config struct {
	// Host is the loop that drives the Server as a host.Machine. Its Now must be safe on any goroutine.
	Host host.Host
	// Post runs a function on that loop, followed by Advance. It does not block.
	Post func(func())
	// PostAndRun is a Post that may use the calling goroutine, which holds no lock. The default is Post.
	PostAndRun func(func())
	// ReadLocal is called on the loop to try a STALE or AFTER read. It may call done on any goroutine.
	ReadLocal func(request *api.Request, done func(response api.Response, served bool))
	// Store, unless it is nil, supplies the gateway's first contact.
	Store gateway.Store
	// SendRequests passes a router's batch to the leader, from any goroutine, and takes ownership of it. byteCount
	// bounds its encoded size. If it is nil, routers are refused.
	SendRequests func(leader api.NodeID, batch *forward.RequestBatch, byteCount int)
	// Upstream, if set, makes the Server that of a router. Its state then holds only the users who have logged in.
	Upstream Upstream
	// InputBudgetBytes and OutputBudgetBytes replace inputBudgetBytes and outputBudgetBytes, unless they are 0.
	InputBudgetBytes, OutputBudgetBytes int
	// Propose commits a compression dictionary, and may block. If it is nil, none is trained.
	Propose func(metadata.Command) error
	// RequireAuth rejects anonymous clients even while the cluster has no users.
	RequireAuth bool
	// AccessTimeout, unless 0, is how long the node serves its own data by users that no leader has confirmed. It needs
	// ConfirmStatePeriodically.
	AccessTimeout time.Duration
	// Version is the product version that HELLO and INFO report.
	Version string
	// MaxInputAge is how long a write may wait unread behind its connection's earlier commands. The default is 1 minute.
	MaxInputAge time.Duration
	// MaxUnstampedWait is for routerlink.Status.
	MaxUnstampedWait time.Duration
	// IsRestart says that an earlier process of this node has served clients.
	IsRestart bool
	// OnContactGap runs when unread requests may be older than the remembered IDs. It must end the Context of every client
	// connection.
	OnContactGap func()
	// GetArrivalTime returns when the message in Receive reached this process. The default is Host.Now.
	GetArrivalTime func() host.Time
	// Stages receives the stage times of clients' writes. The default is a new one.
	Stages  *stages.Recorder
	Options gateway.Options
}

// Stats is a snapshot of a Server's load and counters.
type Stats struct {
	gateway.Stats
	ConnectionCount         int
	RejectedConnectionCount uint64
	// FailedLoginCount counts the RESP and HTTP logins with invalid credentials.
	FailedLoginCount uint64
	// OutputBytes is the size of the replies that wait for slow readers.
	OutputBytes int64
	// Backlog and IsShedding are read from the overload.Controller. PausedCount connections wait for it.
	Backlog, PausedCount int64
	IsShedding           bool
	// SuccessCount and ErrorCounts, indexed by api.Code, count the clients' requests that the gateway completed.
	// Routers' probes and the node's own requests would hide the share of failures.
	SuccessCount uint64
	ErrorCounts  [api.CodeLost + 1]uint64
}

// Server serves clients. SetView, Receive and Advance run on Config.Host's loop; every other method is
// safe on any goroutine.
type Server struct {
	config           Config
	logger           *slog.Logger
	authenticator    *auth.Authenticator
	failedLoginCount atomic.Uint64
	startTime        time.Time
	watchSet         watchSet
	confirmation     stateConfirmation
	codec            *storedvalue.Codec
	admin            Admin
	feed             Feed
	state            atomic.Pointer[metadata.State]
	startupWait      atomic.Pointer[startupWait]
	registry         *registry
	poller           *poller
	adminQueues      *adminQueues
	backupNodes      backupNodes
	arrivalTables    arrivalTables
	arrivalMonitor   arrival.Monitor
	pageQueue        *fairshare.UserQueue
	inputQueues      inputQueues
	// inputPool holds the buffers of incomplete requests, and outputPool the replies that outputBytes sums.
	inputPool, outputPool fairshare.Pool
	// pooledBufferCount counts the read buffers of pooledBufferBytes that are in use.
	pooledBufferCount atomic.Int64
	// outputBytes is Stats.OutputBytes.
	outputBytes atomic.Int64
	links       *routerLinks
	overload    overload.Controller
	pausedCount atomic.Int64

	// mutex guards inbox and publishedStats. While inbox is not empty, a wakeup of the loop is pending.
	mutex          sync.Mutex
	inbox          []submission
	publishedStats Stats

	// The remaining fields belong to the loop.
	gateway *gateway.Gateway
	// forwarder is gateway or Config.Upstream.
	forwarder  Forwarder
	spareInbox []submission
	heldCalls  overload.Queue[submission]
	stats      Stats
	flushList  flushList
	// delayedFailures holds completed calls before flushList gets their connections.
	delayedFailures delayedFailures
	// pollerPaused says that the poller waits to learn the time of the next batch.
	pollerPaused bool
}

// submission is a call on its way to the gateway, which gets it only if ctx has not ended by then.
type submission struct {
	ctx  context.Context
	call *gateway.Call
}

// New returns a Server, which refuses requests until the first SetView.
func New(config Config) *Server {
	gatewayConfig := gateway.Config{Host: config.Host, Store: config.Store, Options: config.Options}
	_, _ = rand.Read(gatewayConfig.IDKey[:]) // It never fails.
	gatewayConfig.OnContactGap = config.OnContactGap
	gatewayConfig.GetArrivalTime = config.GetArrivalTime
	if config.Stages == nil {
		config.Stages = stages.NewRecorder()
	}
	if config.PostAndRun == nil {
		config.PostAndRun = config.Post
	}
	config.MaxInputAge = cmp.Or(config.MaxInputAge, time.Minute)
	s := &Server{
		config:        config,
		logger:        config.Host.Logger(),
		authenticator: auth.NewAuthenticator(config.RequireAuth),
		startTime:     time.Now(),
		watchSet:      watchSet{watches: map[*watch]struct{}{}},
		codec:         storedvalue.NewCodec(config.Propose),
		links:         newRouterLinks(),
		registry:      newRegistry(),
		inputPool:     fairshare.Pool{Limit: cmp.Or(config.InputBudgetBytes, inputBudgetBytes), MinAge: minInputAge},
		outputPool:    fairshare.Pool{Limit: 2 * cmp.Or(config.OutputBudgetBytes, outputBudgetBytes), MinAge: minOutputAge},
		adminQueues:   newAdminQueues(),
		pageQueue:     fairshare.NewUserQueue(pageSlotCount, userPageSlotCount),
		inputQueues:   newInputQueues(),
	}
	s.arrivalMonitor.ReadClock = s.readClock
	if config.ReadLocal != nil {
		gatewayConfig.ReadLocal = func(request *api.Request, done func(api.Response, bool)) {
			s.readLocal(request, func(response api.Response, served bool) {
				config.Post(func() { done(response, served) })
			})
		}
	}
	gatewayConfig.DecodeValue = s.DecodeValue
	s.gateway = gateway.New(gatewayConfig)
	s.overload.MaxBytes = config.Options.MaxBytes
	s.forwarder = s.gateway
	if config.Upstream != nil {
		s.forwarder = config.Upstream
	}
	s.poller = newPoller(s)
	return s
}

// readLocal is Config.ReadLocal, except that it leaves the read to the leader while the users may be long outdated.
func (s *Server) readLocal(request *api.Request, done func(response api.Response, served bool)) {
	if !s.isStateRecent() {
		done(api.Response{}, false)
		return
	}
	s.config.ReadLocal(request, done)
}

// SetHooks installs the handlers of ADMIN and CHANGES. Call it before serving.
func (s *Server) SetHooks(admin Admin, feed Feed) {
	s.admin = admin
	s.feed = feed
}

// SetView applies a new control state.
func (s *Server) SetView(view metadata.View) {
	s.gateway.SetView(view)
	s.links.view = view
	if previous := s.state.Load(); previous != view.State {
		if previous == nil {
			s.confirmation.confirmedAt.Store(int64(s.readClock()))
		}
		s.codec.SetState(view.State) // Whoever sees the state has its dictionaries.
		s.state.Store(view.State)
		s.revokeAccess(previous, view.State)
		s.links.publishState(previous, view.State)
	}
}

// Receive implements host.Machine.
func (s *Server) Receive(from api.NodeID, channel host.Channel, payload []byte) {
	if !s.links.forwardReplies(payload) {
		s.gateway.Receive(from, channel, payload)
	}
}

// NoteReplyProgress runs gateway.Gateway.NoteReplyProgress on the loop, and tells the routers that this node relays for.
func (s *Server) NoteReplyProgress(from api.NodeID) {
	s.config.Post(func() {
		s.gateway.NoteReplyProgress(from)
		for _, stream := range s.links.streams {
			if stream.link != nil && from == s.GetState().Leader {
				stream.link.reportProgress()
			}
		}
	})
}

// Advance implements host.Machine.
func (s *Server) Advance() host.Time {
	s.mutex.Lock()
	calls := s.inbox
	s.inbox = s.spareInbox
	s.mutex.Unlock()
	deadline := s.advanceOverload()
	s.startCalls(calls)
	clear(calls)
	s.spareInbox = calls[:0]
	deadline = min(deadline, s.forwarder.Advance())
	deadline = min(deadline, s.delayedFailures.deliverDue(s.readClock()))
	s.stats.Stats = s.forwarder.GetStats()
	if s.pollerPaused {
		s.pollerPaused = false
		s.poller.resumeWorker(s.forwarder.GetNextBatchTime())
	}

	s.mutex.Lock()
	s.publishedStats = s.stats
	s.mutex.Unlock()
	s.links.expireStreams(s.readClock())
	s.links.flushAll()
	s.flushList.flushAll()
	return deadline
}

// GetState returns the latest control state, or nil before the first SetView.
func (s *Server) GetState() *metadata.State { return s.state.Load() }

// GetStats returns the current load and counters.
func (s *Server) GetStats() Stats {
	s.mutex.Lock()
	stats := s.publishedStats
	s.mutex.Unlock()
	stats.ConnectionCount, stats.RejectedConnectionCount = s.registry.getCounts()
	stats.FailedLoginCount = s.failedLoginCount.Load()
	stats.OutputBytes = s.outputBytes.Load()
	stats.Backlog = s.overload.GetBacklog()
	stats.IsShedding = s.overload.IsShedding()
	stats.PausedCount = s.pausedCount.Load()
	return stats
}

// submitCalls passes calls to the gateway, in order. The caller holds no lock.
func (s *Server) submitCalls(calls ...submission) {
	if s.appendToInbox(calls) {
		s.config.PostAndRun(func() {})
	}
}

func (s *Server) appendToInbox(calls []submission) (needsWakeup bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.inbox = append(s.inbox, calls...)
	return len(s.inbox) == len(calls)
}

// finishCall makes a completed call's response final. It runs on the loop.
func (s *Server) finishCall(call *gateway.Call, isFromClient bool) {
	response := &call.Response
	if response.Error == nil {
		if err := checkRead(s.GetState(), &call.Request); err != nil {
			if isFromClient && err.Code == api.CodeNoPerm {
				err = errAccessChanged // RevokeReads has not seen the call, and nothing has confirmed the state.
			}
			*response = api.Response{Kind: response.Kind, Error: err}
		}
	}
	switch {
	case !isFromClient:
	case response.Error == nil:
		s.stats.SuccessCount++
	default:
		s.stats.ErrorCounts[response.Error.Code]++
	}
	if response.Error != nil && hasClientID(call) {
		response.Error = response.Error.ExplainToResender(call.IDText)
	}
}
