// Package service is the database as the clients' protocols see it, in a node and in a router. It decides who may do
// what (Access), bounds the load and the memory of all clients together (Admission, OutputBudget), and passes their
// calls to a Backend. It knows no socket and no encoding: packages respserver and httpapi add those.
//
// Every data request of every protocol takes one path:
//
//	caller's goroutine:  Access.PrepareCall: validate, authorize, admit, compress ──> SubmitCalls ──> inbox
//	loop:                Advance: wait for credits ──> Backend.Submit ──> ... ──> Call.Done ──> FinishCall
//
// A protocol that pipelines takes these steps itself, so that it can pool its calls and submit many at once.
// Access.Execute takes them for a caller that waits for one response.
package service

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// Config holds a Service's dependencies.
type Config struct {
	// Host is the loop that calls Advance. Its Now must be safe on any goroutine.
	Host host.Host
	// Post runs a function on that loop, followed by Advance. It does not block.
	Post func(func())
	// PostAndRun is a Post that may use the calling goroutine, which holds no lock. The default is Post.
	PostAndRun func(func())
	// RunAfterPass is eventloop.Loop.RunAfterPass. The default runs the function at once.
	RunAfterPass func(func())
	// MaxCallBytes is overload.Controller.MaxBytes.
	MaxCallBytes int
	// InputBudgetBytes and OutputBudgetBytes replace their defaults, unless they are 0.
	InputBudgetBytes, OutputBudgetBytes int
	// Memory is the process's, for the encoding of large replies. It may be nil.
	Memory *fairshare.Memory
	// Propose commits a compression dictionary, and may block. If it is nil, none is trained.
	Propose func(metadata.Command) error
	// RequireAuth rejects anonymous clients even while the cluster has no users.
	RequireAuth bool
	// Stages receives the stage times of clients' writes. The default is a new one.
	Stages *stages.Recorder
	// Audit may be nil.
	Audit *audit.Log
}

// Stats is a snapshot of a Service's load and counters.
type Stats struct {
	gateway.Stats
	RejectedConnectionCount uint64
	// FailedLoginCount counts the RESP and HTTP logins with invalid credentials.
	FailedLoginCount uint64
	// OutputBytes is the size of the replies that wait for slow readers.
	OutputBytes int64
	// Backlog and IsShedding are read from the overload.Controller.
	Backlog    int64
	IsShedding bool
	// SuccessCount and ErrorCounts, indexed by api.Code, count the clients' requests that the backend completed.
	// Routers' probes and the node's own requests would hide the share of failures.
	SuccessCount uint64
	ErrorCounts  [api.CodeLost + 1]uint64
}

// Service serves the clients of all protocols. Its methods are safe on any goroutine, unless they say that they run on
// the loop, which is Config.Host.
type Service struct {
	// InputPool bounds the buffers of incomplete requests, and Output the unsent replies.
	InputPool fairshare.Pool
	Output    OutputBudget
	// Writes is for gateway.Gateway.ReportWrites.
	Writes overload.WriteMeter

	config                                      Config
	backend                                     Backend
	logger                                      *slog.Logger
	authenticator                               *auth.Authenticator
	codec                                       *storedvalue.Codec
	state                                       atomic.Pointer[metadata.State]
	startupWait                                 atomic.Pointer[startupWait]
	watchSet                                    watchSet
	readRevokers                                []ReadRevoker
	lifetime                                    *lifetime
	pageQueue, groupPageQueue, backlogPageQueue *fairshare.UserQueue
	overload                                    overload.Controller

	failedLoginCount, rejectedConnectionCount atomic.Uint64
	// refusalCounts is the part of Stats.ErrorCounts that has not reached the loop.
	refusalCounts [api.CodeLost + 1]atomic.Uint64

	// mutex guards inbox and publishedStats. While inbox is not empty, a wakeup of the loop is pending.
	mutex          sync.Mutex
	inbox          []Submission
	publishedStats Stats

	// The remaining fields belong to the loop.
	spareInbox []Submission
	heldCalls  overload.Queue[Submission]
	stats      Stats
}

// New returns a Service, which refuses requests until the first SetState.
func New(config Config, backend Backend) *Service {
	if config.Stages == nil {
		config.Stages = stages.NewRecorder()
	}
	if config.PostAndRun == nil {
		config.PostAndRun = config.Post
	}
	if config.RunAfterPass == nil {
		config.RunAfterPass = func(task func()) { task() }
	}
	s := &Service{
		InputPool:        fairshare.Pool{Limit: cmp.Or(config.InputBudgetBytes, DefaultInputBudgetBytes), MinAge: minInputAge},
		config:           config,
		backend:          backend,
		logger:           config.Host.Logger(),
		authenticator:    auth.NewAuthenticator(config.RequireAuth),
		codec:            storedvalue.NewCodec(config.Propose),
		watchSet:         watchSet{watches: map[*watch]struct{}{}},
		lifetime:         newLifetime(),
		backlogPageQueue: fairshare.NewUserQueue(backlogPageSlotCount, userPageSlotCount),
		pageQueue:        fairshare.NewUserQueue(pageSlotCount, userPageSlotCount),
		groupPageQueue:   fairshare.NewUserQueue(pageSlotCount, userPageSlotCount),
	}
	s.Output.initialize(cmp.Or(config.OutputBudgetBytes, DefaultOutputBudgetBytes))
	s.overload.MaxBytes = config.MaxCallBytes
	return s
}

// SetState runs on the loop. It applies a control state, and ends the waiting reads that it denies.
func (s *Service) SetState(state *metadata.State) {
	if previous := s.state.Load(); previous != state {
		s.codec.SetState(state) // Whoever sees the state has its dictionaries.
		s.state.Store(state)
		s.revokeAccess(previous, state)
	}
}

// Advance is host.Machine.Advance: it starts the submitted calls, and advances the backend. The caller then lets each
// protocol write the replies that have become ready.
func (s *Service) Advance() host.Time {
	s.mutex.Lock()
	calls := s.inbox
	s.inbox = s.spareInbox
	s.mutex.Unlock()
	deadline := s.advanceOverload()
	s.Writes.Advance(s.ReadClock())
	for _, next := range calls {
		s.Writes.CountStart(&next.Call.Ticket)
	}
	s.startCalls(calls)
	clear(calls)
	s.spareInbox = calls[:0]
	deadline = min(deadline, s.backend.Advance())
	s.stats.Stats = s.backend.GetStats()

	s.mutex.Lock()
	s.publishedStats = s.stats
	s.mutex.Unlock()
	return deadline
}

// GetState returns the latest control state, or nil before the first SetState.
func (s *Service) GetState() *metadata.State { return s.state.Load() }

// GetStats returns the current load and counters.
func (s *Service) GetStats() Stats {
	s.mutex.Lock()
	stats := s.publishedStats
	s.mutex.Unlock()
	stats.RejectedConnectionCount = s.rejectedConnectionCount.Load()
	stats.FailedLoginCount = s.failedLoginCount.Load()
	for code := range stats.ErrorCounts {
		stats.ErrorCounts[code] += s.refusalCounts[code].Load()
	}
	stats.OutputBytes = s.Output.usedBytes.Load()
	stats.Backlog = s.overload.GetBacklog()
	stats.IsShedding = s.IsShedding()
	return stats
}

// GetBackend returns the argument of New.
func (s *Service) GetBackend() Backend { return s.backend }

// GetAuthenticator returns the cache of verified passwords, which all protocols share.
func (s *Service) GetAuthenticator() *auth.Authenticator { return s.authenticator }

// GetCodec returns the codec that has the dictionaries of GetState.
func (s *Service) GetCodec() *storedvalue.Codec { return s.codec }

// DecodeValue returns the value whose stored form is stored.
func (s *Service) DecodeValue(stored []byte) ([]byte, *api.Error) { return s.codec.Decode(stored) }

// GetLogger returns the logger of Config.Host.
func (s *Service) GetLogger() *slog.Logger { return s.logger }

// GetStages returns Config.Stages.
func (s *Service) GetStages() *stages.Recorder { return s.config.Stages }

// ReadClock returns the time of Config.Host.
func (s *Service) ReadClock() host.Time { return s.config.Host.Now() }

// Post calls Config.Post.
func (s *Service) Post(call func()) { s.config.Post(call) }

// PostAndRun calls Config.PostAndRun.
func (s *Service) PostAndRun(call func()) { s.config.PostAndRun(call) }

// RunAfterPass runs on the loop, and calls Config.RunAfterPass.
func (s *Service) RunAfterPass(task func()) { s.config.RunAfterPass(task) }
