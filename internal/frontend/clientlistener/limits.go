package clientlistener

import (
	"cmp"
	"context"
	"errors"
	"math"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// Each connection is in one of three pools:
//
//	silent      the server waits for a complete request with valid credentials
//	queued      the client waits for the server, for a TLS handshake's turn or for its first login
//	identified  it is charged to a user
//
// Anyone can open the first two kinds. When descriptors or memory run out, a new connection replaces one of those if they are a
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

// Limits bounds the connections of all listeners that share it. Its amounts are sums of weights.
type Limits struct {
	silent, queued, identified fairshare.Pool
	weights                    weights
	// admittedWeight is totalWeight without that of closingCount connections.
	totalWeight, admittedWeight, reservedWeight int
	// floodEndsAt, in Unix nanoseconds, is floodSilence after the last replacement of a silent connection.
	floodEndsAt atomic.Int64
	// open and openWeight have the weight of each connection that is not closed.
	open       *semaphore.Weighted
	openWeight atomic.Int64
	headers    fairshare.Pool
	isTLS      bool
}

// NewLimits returns Limits that allow descriptorCount connections.
func NewLimits(descriptorCount int) *Limits { return NewLimitsWithin(descriptorCount, Memory{}) }

// NewLimitsWithin returns Limits that allow descriptorCount connections, as far as they fit in memory.
func NewLimitsWithin(descriptorCount int, memory Memory) *Limits {
	l := &Limits{weights: memory.computeWeights(descriptorCount), isTLS: memory.IsTLS}
	l.totalWeight = descriptorCount * l.weights.descriptor
	l.admittedWeight = l.totalWeight - closingCount*l.weights.http
	l.reservedWeight = min(max(l.admittedWeight/reserveDivisor, minReservedCount*l.weights.http), l.admittedWeight/2)
	l.silent.Limit, l.queued.Limit = l.totalWeight, l.totalWeight
	l.identified.Limit, l.identified.MinAge = l.admittedWeight-l.reservedWeight, math.MaxInt64
	l.open = semaphore.NewWeighted(int64(l.totalWeight))
	l.headers.MinAge = minHeaderAge
	l.headers.Limit = min(cmp.Or(memory.LimitBytes/4, maxHeaderPoolBytes), maxHeaderPoolBytes)
	return l
}

// reserveWeight waits until it has added weight to open.
func (l *Limits) reserveWeight(weight int) {
	if int(l.openWeight.Load()) >= l.identified.Limit {
		background.Yield() // Clients that are refused or replaced dial again, by the thousand.
	}
	for isReserved := false; !isReserved; {
		if int(l.openWeight.Load()) >= l.admittedWeight {
			l.replaceFloodConnection()
		}
		if isReserved = l.open.TryAcquire(int64(weight)); !isReserved {
			ctx, cancel := context.WithTimeout(context.Background(), replaceInterval)
			isReserved = l.open.Acquire(ctx, int64(weight)) == nil
			cancel()
		}
	}
	l.openWeight.Add(int64(weight))
}

// replaceFloodConnection ends one unidentified connection if they are a flood. A pool with most of the descriptors is.
func (l *Limits) replaceFloodConnection() {
	halfWeight := l.totalWeight / 2
	if l.queued.RevokeExcess(halfWeight, 0) {
		return
	}
	now, minAge := time.Now(), floodSilence
	if now.UnixNano() < l.floodEndsAt.Load() || l.silent.GetTotal() > halfWeight {
		minAge = minSilence
	}
	if l.silent.RevokeExcess(l.reservedWeight/2, minAge) {
		l.floodEndsAt.Store(now.Add(floodSilence).UnixNano())
	}
}

// admitConnection waits until c fits the limits.
func (l *Listener) admitConnection(ctx context.Context, c *Conn) {
	c.Context, c.cancel = context.WithCancelCause(ctx)
	c.listenerName = l.name
	c.hold = &fairshare.Hold{Pool: &l.limits.silent}
	if c.weight = l.limits.weights.resp; l.IsHTTP {
		c.weight, c.header.hold = l.limits.weights.http, &fairshare.Hold{Pool: &l.limits.headers, Revoke: c.Abort}
	}
	l.limits.reserveWeight(c.weight)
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
	return c.hold.TryResize(fairshare.Owner{User: user, Address: c.address}, c.weight)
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
	c.releaseHeader()
	c.limits.openWeight.Add(-int64(c.weight))
	c.limits.open.Release(int64(c.weight))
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
