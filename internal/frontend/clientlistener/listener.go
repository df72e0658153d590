// Package clientlistener accepts clients' TCP connections within Limits, and keeps old requests out of them.
//
// A request that reaches the leader after its ID was forgotten takes effect a second time. Requests grow old in
// two buffers that no timeout of the node covers:
//
//   - While the node is paused, they wait in its sockets and in its accept backlog. Its clocks may have stopped too,
//     so it learns of the pause from the cluster, and then calls Discard.
//   - While the client is cut off, they wait in the client's kernel, which retransmits them for a quarter of an hour
//     or longer. Keepalives close the connection first, so that a retransmission gets a reset.
//
// See journal/client-request-age.md.
package clientlistener

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
)

const (
	keepAliveCount = 4
	// maxUnsentBytes lets the server notice a slow reader before it has produced 4 MiB of replies for each connection.
	maxUnsentBytes = 128 << 10
)

// ErrDiscarded is the cause of the end of a Conn's context.
var ErrDiscarded = errors.New("this node was out of contact with its cluster")

// Listener is a net.Listener of *Conn. One goroutine at a time may call Accept.
type Listener struct {
	*net.TCPListener
	// DefersOpen lets Accept return connections that need Conn.Open. One that is closed before that costs no system call
	// except accept and close. Set it, before the first Accept, if connections wait for a TLS handshake. Otherwise it
	// only adds calls. See journal/overload.md.
	DefersOpen bool
	// IsHTTP, which is set before the first Accept, selects the memory that a connection is charged.
	IsHTTP         bool
	name           string
	limits         *Limits
	silenceTimeout time.Duration
	current        atomic.Pointer[generation]
	// drained is the generation at whose start the accept backlog was last emptied. It belongs to Accept.
	drained *generation
}

// generation stands for the connections that reach the node between two calls of Discard.
type generation struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
}

func newGeneration() *generation {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &generation{ctx, cancel}
}

// New returns a Listener whose connections end when their client has not answered for silenceTimeout.
func New(listener *net.TCPListener, silenceTimeout time.Duration, limits *Limits) *Listener {
	l := &Listener{
		TCPListener: listener, name: listener.Addr().String(), limits: limits,
		silenceTimeout: max(silenceTimeout, time.Second), drained: newGeneration(),
	}
	l.current.Store(l.drained)
	return l
}

// Discard ends the context of every connection that has reached the node, accepted or not. It does not block.
func (l *Listener) Discard() {
	l.current.Swap(newGeneration()).cancel(ErrDiscarded)
	_ = l.SetDeadline(time.Unix(1, 0)) // It interrupts Accept, and fails only on a closed listener.
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		// The generation is read first, so that no connection gets a later one than that in which it arrived.
		current := l.current.Load()
		if current != l.drained {
			if err := l.drainBacklog(); err != nil {
				return nil, err
			}
			l.drained = current
		}
		accepted, err := l.acceptSocket()
		switch {
		case errors.Is(err, os.ErrDeadlineExceeded):
			_ = l.SetDeadline(time.Time{})
		case err != nil:
			return nil, err
		default:
			l.admitConnection(current.ctx, accepted)
			return accepted, nil
		}
	}
}

func (l *Listener) acceptSocket() (c *Conn, err error) {
	c = &Conn{limits: l.limits, silenceTimeout: l.silenceTimeout}
	if l.DefersOpen {
		// After any error, including an empty backlog, AcceptTCP waits or reports it.
		c.descriptor, c.address, err = acceptDescriptor(l.TCPListener)
		if err == nil {
			return c, nil
		}
	}
	tcp, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	c.Socket = tcp
	c.address = fairshare.ParseAddress(c.RemoteAddr().String())
	c.setSocketOptions(tcp)
	return c, nil
}

// drainBacklog closes the connections that wait to be accepted.
func (l *Listener) drainBacklog() error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	var acceptErr error
	err = raw.Control(func(listening uintptr) {
		for acceptErr == nil || errors.Is(acceptErr, syscall.ECONNABORTED) || errors.Is(acceptErr, syscall.EINTR) {
			var descriptor int
			descriptor, _, acceptErr = syscall.Accept(int(listening))
			if acceptErr == nil {
				_ = syscall.Close(descriptor)
			}
		}
	})
	if err != nil || errors.Is(acceptErr, syscall.EAGAIN) {
		return err
	}
	return &net.OpError{Op: "accept", Net: "tcp", Addr: l.Addr(), Err: acceptErr}
}

// setSocketOptions covers an idle connection with keepalives, and one with unacknowledged output with the user timeout.
// The calls fail only for a connection that has already ended.
func (c *Conn) setSocketOptions(tcp *net.TCPConn) {
	idle := c.silenceTimeout / 2
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{
		Enable: true, Idle: idle, Interval: idle / keepAliveCount, Count: keepAliveCount,
	})
	if raw, err := c.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = setUserTimeout(int(descriptor), c.silenceTimeout)
			_ = limitUnsentBytes(int(descriptor), maxUnsentBytes)
		})
	}
}

// Conn is an accepted connection.
type Conn struct {
	// Socket may be nil until Open if Listener.DefersOpen is set. Meanwhile the Conn owns descriptor, which is -1
	// once closed, and Open and Close belong to one goroutine at a time.
	Socket
	descriptor     int
	silenceTimeout time.Duration
	// Context has ended when Discard or Abort returns. No request of the connection may be submitted from then on.
	Context context.Context
	// HasFailedLogin makes the connection's later logins wait behind those of others.
	HasFailedLogin atomic.Bool
	// LastLoginName is the user of the last successful login, as a string.
	LastLoginName atomic.Value
	// HasSentRequest says that a data request has arrived over HTTP.
	HasSentRequest atomic.Bool
	cancel         context.CancelCauseFunc
	limits         *Limits
	address        netip.Addr
	// weight is what the connection counts toward limits.
	weight int
	header headerCharge
	// listenerName is the class of a silent connection, so that a flood of one protocol replaces none of the other.
	listenerName string
	// user is a string.
	user atomic.Value

	// mutex guards the remaining fields. hold is in one of the pools of limits.
	mutex       sync.Mutex
	hold        *fairshare.Hold
	isClosed    bool
	stopWaiting func() bool
}

// Open sets Socket, unless Accept has. After an error, call Close.
func (c *Conn) Open() error {
	if c.Socket != nil {
		return nil
	}
	file := os.NewFile(uintptr(c.descriptor), "client connection")
	c.descriptor = -1
	duplicate, err := net.FileConn(file)
	_ = file.Close() // The duplicate keeps the connection open.
	if err != nil {
		return err
	}
	tcp := duplicate.(*net.TCPConn)
	c.Socket = tcp
	if c.RemoteAddr() == nil {
		// The client has reset the connection. net.FileConn ignores that error of getpeername.
		return syscall.ENOTCONN
	}
	c.setSocketOptions(tcp)
	return nil
}

func (c *Conn) closeSocket() error {
	if c.Socket != nil {
		return c.Socket.Close()
	}
	descriptor := c.descriptor
	c.descriptor = -1
	return syscall.Close(descriptor)
}

// OnDiscard runs abort on a new goroutine when Context ends, unless Close precedes that. Call it once, before Close.
func (c *Conn) OnDiscard(abort func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stopWaiting = context.AfterFunc(c.Context, abort)
}
