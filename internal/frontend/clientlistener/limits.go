package clientlistener

import (
	"context"
	"errors"
	"math"
	"net"
	"time"

	"github.com/tervola/quorate/internal/flow/fairshare"
)

// A connection is *unidentified* until it has sent a complete request with valid credentials. Anyone can open those, so
// when descriptors run out, a new connection replaces the oldest of them. Identified connections cannot take the last
// descriptors, so a health check or a login always gets in. An identified connection is replaced only by one of a user,
// or else an address, that has fewer. So whoever came first cannot keep more than an equal share from those who ask.

const (
	// minUnidentifiedAge is the time that a connection has to identify itself during a flood from its own address.
	minUnidentifiedAge = 100 * time.Millisecond
	// Unidentified connections keep 1/unidentifiedDivisor of the descriptors, and at least minUnidentifiedCount.
	unidentifiedDivisor, minUnidentifiedCount = 128, 48
	// closingCount descriptors are left for connections that have been replaced but not yet closed.
	closingCount = 8
)

var errAborted = errors.New("the connection was closed to free a resource for other clients")

// Limits bounds the connections of all listeners that share it.
type Limits struct {
	identified   fairshare.Pool
	unidentified fairshare.Pool
	// open has one element for each connection that is not closed.
	open chan struct{}
}

// NewLimits returns Limits that allow descriptorCount connections.
func NewLimits(descriptorCount int) *Limits {
	limits := &Limits{open: make(chan struct{}, descriptorCount)}
	admittedCount := descriptorCount - closingCount
	reservedCount := min(max(admittedCount/unidentifiedDivisor, minUnidentifiedCount), admittedCount/2)
	limits.identified = fairshare.Pool{Limit: admittedCount - reservedCount, MinAge: math.MaxInt64}
	limits.unidentified = fairshare.Pool{Limit: admittedCount, Shared: &limits.identified, MinAge: minUnidentifiedAge}
	return limits
}

// admitConnection waits until c fits the limits, or closes it and returns false.
func (l *Listener) admitConnection(ctx context.Context, c *Conn) bool {
	c.Context, c.cancel = context.WithCancelCause(ctx)
	c.hold = &fairshare.Hold{Pool: &l.limits.unidentified, Revoke: c.Abort}
	// The listener stands for the user, so that a flood of one protocol replaces no connection of the other.
	isAdmitted := c.hold.Resize(fairshare.Owner{User: l.name, Address: c.address}, 1)
	l.limits.open <- struct{}{}
	if !isAdmitted {
		_ = c.Close()
	}
	return isAdmitted
}

// GetOwner returns the client's address, and the user of the last Identify. It is safe on any goroutine.
func (c *Conn) GetOwner() fairshare.Owner {
	user, _ := c.user.Load().(string)
	return fairshare.Owner{User: user, Address: c.address}
}

// StartLogin moves an unidentified connection to an owner of its own kind, so that a flood of silent connections, or of
// another user's logins, does not replace it while its password is verified. knownUser is empty for a name that the
// server does not know, which bounds the number of owners.
func (c *Conn) StartLogin(knownUser string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hold != nil && c.hold.Pool == &c.limits.unidentified {
		c.hold.ChangeOwner(fairshare.Owner{User: "login " + knownUser, Address: c.address})
	}
}

// Identify charges the connection to user, who is "" in a cluster without users. It reports whether that user may have
// another connection. If not, close it.
func (c *Conn) Identify(user string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hold.Pool == &c.limits.identified && c.GetOwner().User == user {
		return true
	}
	if c.isClosed || !c.hold.Release() {
		return false
	}
	c.user.Store(user)
	c.hold = &fairshare.Hold{Pool: &c.limits.identified, Revoke: c.Abort}
	return c.hold.TryResize(c.GetOwner(), 1)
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
