// Package client is the Go client of Quorate.
//
// A [Client] is safe for concurrent use, and pipelines concurrent calls. It gives every write a request
// ID, and resends it through another node when a node fails, so a write takes effect at most once.
// A failed write has had no effect, unless its error matches [ErrUnknown]. An error of authentication or
// permission speaks only for the attempt that it answers.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/codec/clusterpin"
)

// Causes of an [Error], for errors.Is.
var (
	// ErrOtherCluster reports a node outside the Client's cluster. Nothing was sent to it.
	ErrOtherCluster = clusterpin.ErrOtherCluster
	// ErrMixedAddresses reports that Options.Addresses name several clusters, and Options.ClusterID none.
	ErrMixedAddresses = clusterpin.ErrMixedSeeds
)

// maxRetryTimeout ends the resends of a write without SINCE well before the cluster may forget its request ID.
const maxRetryTimeout = 150 * time.Second

// Options configures a Client.
type Options struct {
	// Addresses lists client addresses of data nodes as HOST:PORT. The Client uses the first, and moves
	// to the next whenever its node fails or lags. It returns to the first once that has recovered.
	// Shuffle the list to spread clients over the nodes.
	Addresses []string
	// ClusterID names the only cluster to use, as in Status.ClusterID. The default is the one on which Addresses
	// agree at the first connection. A restore or a recovery creates another cluster, which needs a new Client.
	ClusterID string
	// TLS is nil for plain text, unless AuthorityFile is set.
	TLS *tls.Config
	// AuthorityFile holds PEM certificates that replace TLS.RootCAs. It is read for each new connection, so the cluster's
	// authority can change while the Client runs.
	AuthorityFile  string
	User, Password string
	// DialTimeout bounds the opening of one connection, authentication included. The default is 4 s.
	DialTimeout time.Duration
	// ReplyTimeout is how long a node may leave the oldest request of a connection unanswered, without sending a
	// byte of the reply, before it counts as failed. Keep it above the sum of your scopes' timeouts.
	// The default is 6 s.
	ReplyTimeout time.Duration
	// RetryTimeout is the age of a call after which it starts no further attempt. The default is 15 s,
	// and the limit is 150 s.
	RetryTimeout time.Duration
	// DisableProbes keeps the Client on a node that lags behind the others, until ReplyTimeout, and ends the
	// returns to the first.
	DisableProbes bool
}

// Client sends commands to a cluster. The errors of its commands are of type [*Error].
type Client struct {
	pendingKeys pendingKeys
	options     Options
	pool        *pool
	recent      positionCache
	// fallbackAddress is the last node that has served a cursor which the current one lacked, or nil.
	fallbackAddress atomic.Pointer[string]
}

// New returns a Client, which connects on first use.
func New(options Options) (*Client, error) {
	if _, err := options.loadCurrentTLS(); err != nil {
		return nil, err
	}
	if len(options.Addresses) == 0 {
		return nil, errors.New("no node address was given")
	}
	for _, address := range options.Addresses {
		if !isValidAddress(address) {
			return nil, fmt.Errorf("invalid node address %q: expected HOST:PORT, with a port from 1 to 65535", address)
		}
	}
	if min(options.DialTimeout, options.ReplyTimeout, options.RetryTimeout) < 0 || options.RetryTimeout > maxRetryTimeout {
		return nil, fmt.Errorf("timeouts must not be negative, and RetryTimeout must not exceed %v", maxRetryTimeout)
	}
	options.Addresses = slices.Clone(options.Addresses)
	options.DialTimeout = cmp.Or(options.DialTimeout, 4*time.Second)
	options.ReplyTimeout = cmp.Or(options.ReplyTimeout, 6*time.Second)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, 15*time.Second)
	return &Client{options: options, pool: newPool(&options)}, nil
}

func isValidAddress(address string) bool {
	host, port, err := net.SplitHostPort(address)
	if err != nil || strings.TrimSpace(host) != host {
		return false
	}
	number, err := strconv.ParseUint(port, 10, 16)
	return err == nil && number > 0
}

// Connect fails unless a node accepts the connection and the credentials. Unlike a command, it retries
// only while a node is listening but not ready, and for DialTimeout. Before that it waits up to RetryTimeout for
// DNS to resolve one address, because a resolver repeats a lost query only after 5 s. Calling it is optional.
func (c *Client) Connect(ctx context.Context) error {
	if err := c.awaitFirstAddress(ctx); err != nil {
		return convertError(err)
	}
	for deadline := time.Now().Add(c.options.DialTimeout); ; {
		err := c.tryEachAddress(ctx)
		if err == nil {
			return nil
		}
		// A node that has not joined its cluster yet closes the connection at HELLO.
		isNotReady := errors.Is(err, ErrRefused) || isClosedByNode(err)
		if !isNotReady || time.Now().After(deadline) || !sleepWithJitter(ctx, maxBackoff) {
			return convertError(err)
		}
	}
}

func (c *Client) awaitFirstAddress(ctx context.Context) error {
	errTimeout := fmt.Errorf("no answer of DNS within %v", c.options.RetryTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, c.options.RetryTimeout, errTimeout)
	defer cancel()
	defer context.AfterFunc(c.pool.ctx, cancel)()
	if err := dial.AwaitAnyAddress(ctx, c.options.Addresses, c.pool.getMinAnswerTime()); err != nil {
		return fmt.Errorf("cannot connect to %s: %w", strings.Join(c.options.Addresses, ","), err)
	}
	return nil
}

func (c *Client) tryEachAddress(ctx context.Context) error {
	var failures []error
	for range c.options.Addresses {
		generation := c.pool.generation.Load()
		nodeContext, stop := c.pool.followNode(ctx)
		connection, err := c.pool.acquireConnection(nodeContext, exclusiveClass, generation)
		stop()
		if err == nil {
			c.pool.releaseConnection(connection)
			return nil
		}
		if ctx.Err() != nil || isPermanent(err) {
			return err
		}
		failures = append(failures, err)
		c.pool.abandonNode(generation)
	}
	return errors.Join(failures...)
}

// GetClusterID returns the ID of the only cluster that the Client uses, or "" before it has one.
func (c *Client) GetClusterID() string { return c.pool.pin.GetID() }

// Close closes the connections, and fails the calls in progress.
func (c *Client) Close() { c.pool.cancel() }
