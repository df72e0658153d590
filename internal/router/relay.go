package router

import (
	"bufio"
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/fairshare"
	"github.com/tervola/quorate/internal/frontend"
	"github.com/tervola/quorate/internal/resp"
	"github.com/tervola/quorate/internal/sleep"
)

// CHANGES, LOSSES and ADMIN are answered by a node itself, may block for minutes, and may have replies of megabytes.
// Each is relayed on a connection that nothing else uses meanwhile, so closing that cancels it.

const (
	relayIdleTimeout = 5 * time.Second
	// relayReadSlotCount bounds the replies that are being read, and so their memory.
	relayReadSlotCount = 4
	relayBufferBytes   = 1 << 10
	// pinnedTimeout bounds a command for a node that the pool may not be watching.
	pinnedTimeout = time.Minute
)

// relayConnection is an ordinary RESP3 connection to a node.
type relayConnection struct {
	net.Conn
	address string
	reader  *bufio.Reader
}

// Relay implements frontend.Upstream.
func (r *Router) Relay(ctx context.Context, command *frontend.RelayedCommand) (resp.Value, error) {
	p := r.getPool(command.Identity.Name)
	if p == nil || p.getIdentity() != command.Identity {
		return resp.Value{}, errRevoked
	}
	if command.NodeAddress != "" {
		ctx, cancel := context.WithTimeout(ctx, pinnedTimeout)
		defer cancel()
		value, _, err := p.relayOnce(ctx, command.NodeAddress, command)
		return value, describeRelayError(err)
	}
	// failedAt is the start of the present run of failures.
	failedAt := time.Now()
	for {
		startTime := time.Now()
		value, wasSent, err := p.relayToActiveNode(ctx, command)
		_, isReply := errors.AsType[*api.Error](err)
		if wasSent && !command.IsRepeatable && err != nil && !isReply {
			return value, api.Errorf(api.CodeUnknown, "the node may have run the operation, but: %v", err)
		}
		if wasSent && time.Since(startTime) > requestTimeout/2 && !isCutOff(err) {
			failedAt = time.Now() // The node was working, or blocking, until now.
		}
		mayRepeat := isTransient(err) && (command.IsRepeatable || !wasSent) && time.Since(failedAt) < requestTimeout
		if !mayRepeat || !sleep.For(ctx, reopenBackoff) {
			return value, describeRelayError(err)
		}
	}
}

func isCutOff(err error) bool {
	failure, isReply := errors.AsType[*api.Error](err)
	return isReply && strings.HasPrefix(failure.Message, "no leader")
}

// isTransient reports whether another node, or the same one later, may not fail with err.
func isTransient(err error) bool {
	failure, isReply := errors.AsType[*api.Error](err)
	return err != nil && (!isReply || failure.Code == api.CodeRefused && !failure.IsOverload())
}

func describeRelayError(err error) error {
	_, isReply := errors.AsType[*api.Error](err)
	if err == nil || isReply {
		return err
	}
	return newUnreachableError(err)
}

func (p *pool) relayToActiveNode(
	ctx context.Context, command *frontend.RelayedCommand,
) (value resp.Value, wasSent bool, err error) {
	waitContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	current, err := p.waitForNode(waitContext)
	if err != nil {
		return value, false, err
	}
	node := current.node
	node.exchangeCount.Add(1)
	defer node.exchangeCount.Add(-1)
	attemptContext, stop := joinContexts(ctx, current.ctx)
	defer stop()
	if !command.IsRepeatable {
		// The command may have waited in a frozen router's socket, in which case this ends ctx. Only the second request
		// is sure to carry the contact from before that.
		err = errors.Join(node.refreshStatus(attemptContext), node.refreshStatus(attemptContext), ctx.Err())
		if err != nil {
			return value, false, err
		}
		// It cannot be repeated, so it stays with a node that only lags.
		attemptContext, stop = joinContexts(ctx, node.ctx)
		defer stop()
	}
	value, wasSent, err = p.relayOnce(attemptContext, node.address, command)
	if err == nil {
		command.NodeAddress = node.address
	}
	return value, wasSent, err
}

// relayOnce returns an error reply as a *api.Error.
func (p *pool) relayOnce(
	ctx context.Context, address string, command *frontend.RelayedCommand,
) (value resp.Value, wasSent bool, err error) {
	owner := fairshare.Owner{User: p.login.user, Address: command.ClientAddress}
	var connection *relayConnection
	if command.IsRepeatable {
		connection = p.takeIdleConnection(func(idle *relayConnection) bool { return idle.address == address })
	}
	if connection == nil {
		dialed, err := p.router.dialer.dial(ctx, address, p.login, owner)
		if err != nil {
			return value, false, err
		}
		connection = &relayConnection{dialed, address, bufio.NewReaderSize(dialed, relayBufferBytes)}
	}
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	value, err = p.router.exchangeCommand(ctx, connection, command.Encode(), owner)
	if stop() && err == nil {
		p.addIdleConnection(connection)
	} else {
		_ = connection.Close()
	}
	if err == nil && value.Type == resp.TypeError {
		err = api.ParseAttemptError(value.GetText())
	}
	return value, true, err
}

func (r *Router) exchangeCommand(
	ctx context.Context, connection *relayConnection, command []byte, owner fairshare.Owner,
) (resp.Value, error) {
	_, err := connection.Write(command)
	if err == nil {
		_, err = connection.reader.Peek(1)
	}
	if err != nil {
		return resp.Value{}, err
	}
	release, err := r.relayReadQueue.Acquire(ctx, owner)
	if err != nil {
		return resp.Value{}, err
	}
	defer release()
	return resp.NewReader(connection.reader, relayBufferBytes).ReadValue()
}

func (p *pool) addIdleConnection(connection *relayConnection) {
	// The copy identifies this period of idleness.
	idle := new(*connection)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.idle = append(p.idle, idle)
	time.AfterFunc(relayIdleTimeout, func() {
		if p.takeIdleConnection(func(other *relayConnection) bool { return other == idle }) != nil {
			_ = idle.Close()
		}
	})
}

// takeIdleConnection removes and returns the newest match, or nil.
func (p *pool) takeIdleConnection(matches func(*relayConnection) bool) *relayConnection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for i, connection := range slices.Backward(p.idle) {
		if matches(connection) {
			p.idle = slices.Delete(p.idle, i, i+1)
			return connection
		}
	}
	return nil
}
