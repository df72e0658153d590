package clientlistener

import (
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// Each connection is in one of three pools:
//
//	silent      the server waits for a complete request with valid credentials
//	queued      the client waits for the server, for a TLS handshake's turn or for its first login
//	identified  it is charged to a user
//
// Anyone can open the first two kinds. When descriptors run out, a new connection replaces one of those if they are a
// flood, and otherwise waits in the accept backlog until one has moved on. Identified connections cannot take the last
// descriptors, so a health check or a login always gets in. An identified connection is replaced only by one of a user,
// or else an address, that has fewer. So whoever came first cannot keep more than an equal share from those who ask.

const (
	// Silent connections may belong to busy clients until they have reached floodSilence. Then they are a flood, during
	// which a client on the same address has minSilence for its next message.
	floodSilence, minSilence = 2 * time.Second, 100 * time.Millisecond
	// Identified connections leave 1/reserveDivisor of the descriptors, and at least minReservedCount.
	reserveDivisor, minReservedCount = 128, 48
	// closingCount descriptors are left for connections that have been replaced but not yet closed.
	closingCount = 8
	// replaceInterval paces a new connection's search for one to replace.
	replaceInterval = 2 * time.Millisecond
)

var errAborted = errors.New("the connection was closed to free a resource for other clients")

// Limits bounds the connections of all listeners that share it.
type Limits struct {
	silent, queued, identified fairshare.Pool
	reservedCount              int
	// floodEndsAt, in Unix nanoseconds, is floodSilence after the last replacement of a silent connection.
	floodEndsAt atomic.Int64
	// open has one element for each connection that is not closed.
	open chan struct{}
}

// NewLimits returns Limits that allow descriptorCount connections.
func NewLimits(descriptorCount int) *Limits {
	admittedCount := descriptorCount - closingCount
	reservedCount := min(max(admittedCount/reserveDivisor, minReservedCount), admittedCount/2)
	return &Limits{
		silent:        fairshare.Pool{Limit: descriptorCount},
		queued:        fairshare.Pool{Limit: descriptorCount},
		identified:    fairshare.Pool{Limit: admittedCount - reservedCount, MinAge: math.MaxInt64},
		reservedCount: reservedCount,
		open:          make(chan struct{}, descriptorCount),
	}
}

// reserveDescriptor waits until it has added an element to open.
func (l *Limits) reserveDescriptor() {
	if len(l.open) >= l.identified.Limit {
		background.Yield() // Clients that are refused or replaced dial again, by the thousand.
	}
	for {
		if len(l.open) >= cap(l.open)-closingCount {
			l.replaceFloodConnection()
		}
		select {
		case l.open <- struct{}{}:
			return
		case <-time.After(replaceInterval):
		}
	}
}

// replaceFloodConnection ends one unidentified connection if they are a flood. A pool with most of the descriptors is.
func (l *Limits) replaceFloodConnection() {
	halfCount := cap(l.open) / 2
	if l.queued.RevokeExcess(halfCount, 0) {
		return
	}
	now, minAge := time.Now(), floodSilence
	if now.UnixNano() < l.floodEndsAt.Load() || l.silent.GetTotal() > halfCount {
		minAge = minSilence
	}
	if l.silent.RevokeExcess(l.reservedCount/2, minAge) {
		l.floodEndsAt.Store(now.Add(floodSilence).UnixNano())
	}
}

// admitConnection waits until c fits the limits.
func (l *Listener) admitConnection(ctx context.Context, c *Conn) {
	c.Context, c.cancel = context.WithCancelCause(ctx)
	c.listenerName = l.name
	c.hold = &fairshare.Hold{Pool: &l.limits.silent}
	l.limits.reserveDescriptor()
	c.MarkSilent()
}

// GetOwner returns the client's address, and the user of the last Identify. It is safe on any goroutine.
func (c *Conn) GetOwner() fairshare.Owner {
	user, _ := c.user.Load().(string)
	return fairshare.Owner{User: user, Address: c.address}
}

// MarkQueued says that the client waits for the server, until MarkSilent. A flood of queued connections replaces those
// of its own class first. The number of classes must be bounded. It ignores an identified connection.
func (c *Conn) MarkQueued(class string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isUnidentified() {
		c.moveHold(&c.limits.queued, class)
	}
}

// MarkSilent says that the server waits for the client from now on. It ignores an identified connection.
func (c *Conn) MarkSilent() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isUnidentified() {
		c.moveHold(&c.limits.silent, c.listenerName)
	}
}

func (c *Conn) isUnidentified() bool { return c.hold != nil && c.hold.Pool != &c.limits.identified }

// moveHold fails if the connection has been closed or replaced, or does not fit in pool. It requires mutex.
func (c *Conn) moveHold(pool *fairshare.Pool, user string) bool {
	if c.isClosed || !c.hold.Release() {
		return false
	}
	c.hold = &fairshare.Hold{Pool: pool, Revoke: c.Abort}
	return c.hold.TryResize(fairshare.Owner{User: user, Address: c.address}, 1)
}

// Identify charges the connection to user, who is "" in a cluster without users. It reports whether that user may have
// another connection. If not, close it.
func (c *Conn) Identify(user string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hold.Pool == &c.limits.identified && c.GetOwner().User == user {
		return true
	}
	c.user.Store(user)
	isIdentified := c.moveHold(&c.limits.identified, user)
	if !isIdentified {
		c.moveHold(&c.limits.silent, c.listenerName) // The client may delay the close.
	}
	return isIdentified
}

// Abort ends Context, as Discard does for every connection. It is safe on any goroutine.
func (c *Conn) Abort() { c.cancel(errAborted) }

// Close implements net.Conn.
func (c *Conn) Close() error {
	err := c.closeSocket()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return err
	}
	c.isClosed = true
	if c.stopWaiting != nil {
		c.stopWaiting()
	}
	c.cancel(net.ErrClosed)
	c.hold.Release()
	<-c.limits.open
	return err
}

type connKey struct{}

// GetRequestContext returns Context, with a value for FindConn.
func (c *Conn) GetRequestContext() context.Context { return context.WithValue(c.Context, connKey{}, c) }

// FindConn returns the connection from whose GetRequestContext ctx derives, or nil.
func FindConn(ctx context.Context) *Conn {
	c, _ := ctx.Value(connKey{}).(*Conn)
	return c
}
