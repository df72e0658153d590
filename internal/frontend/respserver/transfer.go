package respserver

import (
	"context"
	"errors"
	"io"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/base/tlsinput"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file moves open connections from one Server to another, between two commands; see package takeover.

// A connection is served until its batch's turn, and a batch waits for the exports of the earlier ones. So the pause of
// each does not grow with their number.
const exportBatchSize, exportBatchInterval = 32, time.Millisecond

// ConnectionState is what a Server knows about a connection without unanswered commands, except for its login.
type ConnectionState struct {
	Address         netip.Addr    `json:"address"`
	Protocol        resp.Protocol `json:"protocol"`
	InsideMulti     bool          `json:"inside_multi"`
	HasFailedSelect bool          `json:"has_failed_select"`
	HasReplyTimeout bool          `json:"has_reply_timeout"`
	// Name and Library are the labels of the client list.
	Name    *string `json:"name"`
	Library *string `json:"library"`
	// Input is the start of an incomplete command.
	Input []byte `json:"input"`
	// InputAge is how long Input and the socket's unread bytes may have waited. It is 0 if there are none.
	InputAge time.Duration `json:"input_age_ns"`
	// InputContact was the exporter's contact at that time.
	InputContact api.Position `json:"input_contact,omitzero"`
}

// Stream is a connection whose Read and Write block, and may run concurrently.
type Stream interface {
	io.ReadWriteCloser
	CloseWrite() error
	// GetArrivalTime returns a time before which no byte of the last Read had arrived.
	GetArrivalTime() time.Time
}

// ExportedConnection is the argument of an ExportFunc.
type ExportedConnection struct {
	ConnectionState
	Identity auth.Identity
	// Session belongs to the loop.
	Session *gateway.Session
	// Descriptor is the socket, until the ExportFunc returns.
	Descriptor int
	// PlainText is nil without TLS. It belongs to an ExportFunc that succeeds.
	PlainText Stream
}

// ExportFunc passes a connection on. If it fails, the Server closes the connection. Calls are concurrent.
type ExportFunc func(*ExportedConnection) error

// interruptedError ends the reads of a connection that is to be exported. It is temporary, so TLS stays usable.
type interruptedError struct{}

func (interruptedError) Error() string   { return "the connection is moving to another process" }
func (interruptedError) Timeout() bool   { return true }
func (interruptedError) Temporary() bool { return true }

// ExportConnections is a Shutdown that passes each connection to export instead of closing it. Serve must have
// returned.
func (s *Server) ExportConnections(ctx context.Context, export ExportFunc) {
	r := s.registry
	r.export.Store(&export)
	for batch := range slices.Chunk(r.listConnections(), exportBatchSize) {
		for _, c := range batch {
			c.interruptReader()
		}
		for sleep.For(ctx, exportBatchInterval) && r.exportingCount.Load() > exportBatchSize {
		}
	}
	s.endConnections(ctx)
}

// interruptReader does nothing during the TLS handshake, which it would end.
func (c *connection) interruptReader() {
	if c.hasStarted.Load() {
		c.socket.interruptReading()
		c.server.poller.wakeConnection(c)
	}
}

// markStarted follows the TLS handshake.
func (c *connection) markStarted() {
	c.hasStarted.Store(true)
	if c.server.registry.export.Load() != nil {
		c.interruptReader()
	}
}

// exportConnection replaces finish for a reader that was interrupted.
func (c *connection) exportConnection() {
	c.recordBlock()
	c.pipeline.waitForWeight(0)
	c.socket.waitForEmptyBacklog()
	exported := &ExportedConnection{Identity: c.identity, Session: &c.session, Descriptor: c.socket.descriptor}
	exported.ConnectionState = ConnectionState{
		Address: c.accepted.GetOwner().Address, Protocol: c.protocol, InsideMulti: c.insideMulti,
		HasFailedSelect: c.hasFailedSelect, HasReplyTimeout: c.hasReplyTimeout, Input: c.socket.prefix,
		Name: c.activity.name.Load(), Library: c.activity.library.Load(),
	}
	if len(exported.Input) > 0 || countUnreadBytes(c.socket.descriptor) > 0 {
		exported.InputAge, exported.InputContact = time.Since(c.inputAge.arrivedAfter), c.inputAge.contact
	}
	if secure, ok := c.stream.(*tlsinput.Conn); ok {
		c.socket.resumeReading()
		exported.PlainText = &plainTextStream{Conn: secure, connection: c}
	}
	registry := c.server.registry
	registry.exportingCount.Add(1)
	// failedHello is a hash that no other process can compute.
	isExported := !c.socket.readingStopped.Load() && c.failedHello == 0 &&
		(*registry.export.Load())(exported) == nil
	registry.exportingCount.Add(-1)
	if !isExported {
		c.finish(errQuit)
		return
	}
	if exported.PlainText == nil {
		c.closeSocket()
	}
	registry.removeConnection(c)
}

// interruptReading makes the current Read and all later ones fail with interruptedError, until resumeReading.
func (s *socket) interruptReading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.wasResumed {
		return
	}
	s.isInterrupted.Store(true)
	if s.file != nil {
		_ = s.file.SetReadDeadline(time.Unix(1, 0))
	}
}

func (s *socket) resumeReading() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isInterrupted.Store(false)
	s.wasResumed = true
	s.prefix = nil
	s.readMode = readBlocking
	_ = s.file.SetReadDeadline(time.Time{})
}

// plainTextStream implements Stream for a connection that the Server no longer reads.
type plainTextStream struct {
	*tlsinput.Conn
	connection *connection
}

func (s *plainTextStream) Read(buffer []byte) (int, error) {
	defer s.connection.recordBlock() // The caller may block before it reads again.
	return s.Conn.Read(buffer)
}

func (s *plainTextStream) GetArrivalTime() time.Time { return s.connection.inputAge.arrivedAfter }

func (s *plainTextStream) Write(data []byte) (int, error) {
	defer s.connection.socket.waitForEmptyBacklog()
	return s.Conn.Write(data)
}

func (s *plainTextStream) CloseWrite() error {
	err, socket := s.Conn.CloseWrite(), &s.connection.socket
	socket.waitForEmptyBacklog()
	socket.mutex.Lock()
	defer socket.mutex.Unlock()
	return errors.Join(err, syscall.Shutdown(socket.descriptor, syscall.SHUT_WR))
}

func (s *plainTextStream) Close() error {
	s.connection.closeSocket()
	return nil
}

// ImportConnection serves a connection that another Server has exported, without TLS. It does not block.
func (s *Server) ImportConnection(accepted *clientlistener.Conn, state ConnectionState, identity auth.Identity) {
	c, err := newConnection(s, accepted, nil)
	c.connectionMode = connectionMode{
		protocol: state.Protocol, insideMulti: state.InsideMulti, hasFailedSelect: state.HasFailedSelect,
	}
	c.setIdentity(identity)
	c.activity.name.Store(state.Name)
	c.activity.library.Store(state.Library)
	c.hasReplyTimeout = state.HasReplyTimeout
	c.socket.prefix = state.Input
	if state.InputAge > 0 {
		arrivedAfter := time.Now().Add(-state.InputAge)
		c.inputAge = inputAge{
			arrivedAfter: arrivedAfter, markTime: arrivedAfter, contact: state.InputContact, markContact: state.InputContact,
		}
	}
	if err == nil && !c.needsAuthentication() {
		err = s.service.IdentifyConnection(accepted, identity.Name)
		c.owner, c.isIdentified = accepted.GetOwner(), true
	}
	if err != nil || !s.registry.addConnection(c) {
		c.closeSocket()
		return
	}
	c.start(accepted.Context)
}
