// Package respserver serves the clients' RESP connections, in a node and in a router. It owns their sockets, parses
// their commands, and encodes the replies in order. Package service decides what a command may do, and runs it.
//
//	socket ──> reader: parse ──> service: prepare, submit ──> loop ──> write leader
//	socket <── flush: encode in order <── pipeline <── completion <──┘
//
// No step after the reader waits for a client: output that a socket does not accept goes to a bounded
// backlog, and a connection with too much outstanding work stops being read.
package respserver

import (
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/frontend/linkserver"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// Config holds a Server's settings.
type Config struct {
	// Version is the product version that HELLO and INFO report.
	Version string
	// DescribeProcess, unless it is nil, returns further sections of INFO for a client that has logged in as identity.
	DescribeProcess func(identity auth.Identity) string
	// IsRestart says that an earlier process may have served the same clients.
	IsRestart bool
	// Links takes the connections that send ROUTER. If it is nil, they are refused.
	Links *linkserver.Server
	// ReadBufferBytes bounds the buffers of pooledBufferBytes that are in use, since a reader that waits keeps its buffer, and
	// only an incomplete command is in the input budget. Further readers get buffers of routerBufferBytes.
	ReadBufferBytes int64
	// HasLittleMemory selects the smaller buffers and the stricter accounting of lowmemory.go.
	HasLittleMemory bool
	// IsOnlyAddress says that clients have no other address to repeat a command on. ADMIN and LOSSES then continue
	// during Shutdown.
	IsOnlyAddress bool
}

// Server serves RESP connections. FlushReplies runs on the service's loop; every other method is safe on any goroutine.
type Server struct {
	config      Config
	service     *service.Service
	startTime   time.Time
	registry    *registry
	poller      *poller
	inputQueues inputQueues
	goroutines  goroutinePool
	// pooledBufferCount counts the read buffers of pooledBufferBytes that are in use.
	pooledBufferCount atomic.Int64
	pausedCount       atomic.Int64

	// The remaining fields belong to the loop.
	flushList flushList
	// pollerPaused says that the poller waits to learn the time of the next batch.
	pollerPaused bool
}

// New returns a Server. Call it before the service's loop starts.
func New(clientService *service.Service, config Config) *Server {
	s := &Server{
		config: config, service: clientService, startTime: time.Now(),
		registry: newRegistry(), inputQueues: newInputQueues(),
		goroutines: goroutinePool{tasks: make(chan func()), stopped: clientService.GetShutdownContext().Done()},
	}
	s.poller = newPoller(s)
	clientService.AddReadRevoker(s.revokeReads)
	return s
}

// FlushReplies follows each service.Service.Advance. It resumes the poller, and writes the replies that are ready.
func (s *Server) FlushReplies() {
	if s.pollerPaused {
		s.pollerPaused = false
		s.poller.resumeWorker(s.service.GetBackend().GetNextBatchTime())
	}
	s.flushList.flushAll(s.service, &s.goroutines)
}

// CountConnections returns the number of open connections.
func (s *Server) CountConnections() int {
	s.registry.mutex.Lock()
	defer s.registry.mutex.Unlock()
	return len(s.registry.connections)
}

// CountPausedConnections returns the number of connections that are not read until the service's backlog shrinks.
func (s *Server) CountPausedConnections() int64 { return s.pausedCount.Load() }
