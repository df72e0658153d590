package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"syscall"
	"time"

	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/codec/clusterpin"
)

// noGeneration marks a connection whose failure does not move the pool.
const noGeneration = math.MaxUint64

// dialConnection returns an authenticated connection to the pool's cluster, which closes with the pool.
func (p *pool) dialConnection(ctx context.Context, address string, generation uint64) (*connection, error) {
	options := p.options
	errTimeout := fmt.Errorf("no reply within %v", options.DialTimeout)
	ctx, cancel := context.WithTimeoutCause(ctx, options.DialTimeout, errTimeout)
	defer cancel()
	c, clusterID, err := p.openConnection(ctx, address, generation)
	if _, isUntrusted := errors.AsType[*tls.CertificateVerificationError](err); isUntrusted && p.pin.GetID() != "" {
		// The other nodes may still be trusted, so the error must not be permanent.
		return nil, fmt.Errorf("%w, or its certificate is invalid: %s", ErrOtherCluster, err.Error())
	}
	if err != nil {
		return nil, err
	}
	err = p.pin.CheckNode(ctx, address, clusterID)
	if errors.Is(err, ErrMixedAddresses) {
		err = &Error{Code: ErrInvalid, Message: err.Error(), cause: err}
	}
	if err == nil {
		hello := newCommand("HELLO", "3")
		if options.User != "" || options.Password != "" {
			hello.appendText("AUTH", options.User, options.Password)
		}
		hello.replyTimeout = options.DialTimeout
		_, _, err = c.sendCommand(ctx, hello)
	}
	if err != nil {
		c.fail(err)
		return nil, err
	}
	return c, nil
}

// fetchClusterID is a clusterpin.FetchFunc.
func (p *pool) fetchClusterID(ctx context.Context, address string) (string, error) {
	c, clusterID, err := p.openConnection(ctx, address, noGeneration)
	if err == nil {
		c.closeWhenIdle()
	}
	return clusterID, err
}

// getMinAnswerTime returns dial.Options.MinAnswerTime. An answer of DNS from before the Client may lead to a former cluster,
// which only a known ID rejects.
func (p *pool) getMinAnswerTime() time.Time {
	if p.pin.GetID() != "" {
		return time.Time{}
	}
	return p.createdAt
}

// openConnection returns a connection that has only asked for its node's cluster ID, and that ID.
func (p *pool) openConnection(ctx context.Context, address string, generation uint64) (*connection, string, error) {
	config, err := p.options.loadCurrentTLS()
	if err != nil {
		return nil, "", err
	}
	dialOptions := dial.Options{TLS: config, MinAnswerTime: p.getMinAnswerTime()}
	if p.pin.GetID() == "" {
		// This connection selects the cluster, so it prefers a new answer of DNS even to this Client's last one.
		dialOptions.FreshAnswerTimeout = p.options.DialTimeout / 2
	}
	socket, err := dial.Open(ctx, address, dialOptions, dial.CompleteTLS)
	if err != nil {
		return nil, "", err
	}
	c := &connection{
		socket: socket, generation: generation, queue: make(chan *attempt, maxQueuedAttempts),
		abandonNode: func() { p.abandonNode(generation) },
	}
	c.ctx, c.fail = context.WithCancelCause(p.ctx)
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	go func() { c.fail(c.writeCommands()) }()
	go func() { c.fail(c.readReplies()) }()

	command := newCommand(clusterpin.CommandName)
	command.replyTimeout = p.options.DialTimeout
	reply, _, err := c.sendCommand(ctx, command)
	_, isErrorReply := errors.AsType[*Error](err)
	if clusterID, ok := clusterpin.DecodeReply(reply); ok && (err == nil || isErrorReply) {
		return c, clusterID, nil
	}
	c.fail(err)
	if config == nil && isClosedByNode(err) {
		err = fmt.Errorf("%w (the node may require TLS)", err)
	}
	return nil, "", err
}

func isClosedByNode(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET)
}
