package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// CHANGES, LOSSES and ADMIN are answered by a node itself, may block, and may have replies of megabytes. Each is
// relayed on a connection that nothing else uses meanwhile, so closing that cancels it. It first waits for one of its
// user's slots, which bound the connections, the replies in progress, and the commands that a move repeats.

const (
	relayIdleTimeout = 5 * time.Second
	relayBufferBytes = 8 << 10
	relayStepBytes   = 64 << 10
	// defaultReplyTimeout is twice what the Go client allows a node for an administrative change.
	defaultReplyTimeout = time.Minute
	// A user gets as many slots of each kind as a node has for ADMIN.
	relaySlotCount, userRelaySlotCount = 64, 8
	relayQueueTimeout                  = 10 * time.Second
	relayBudgetBytes                   = 16 << 20
)

var (
	errRelayOverload = api.NewOverloadError(
		"the command waited %v in the router, behind others of its kind", relayQueueTimeout)
	errRelayMemory = api.NewOverloadError(
		"this client has used its share of the router's memory for ADMIN and LOSSES")
	errCutOff = api.NewNoLeaderError("the router could not reach one within %v", requestTimeout)
)

// relayLimits bounds LOSSES and ADMIN. A slow change does not delay the reports that explain it.
type relayLimits struct {
	reports, changes *fairshare.UserQueue
	commandBytes     fairshare.Budget
}

func newRelayLimits() *relayLimits {
	return &relayLimits{
		reports:      fairshare.NewUserQueue(relaySlotCount, userRelaySlotCount),
		changes:      fairshare.NewUserQueue(relaySlotCount, userRelaySlotCount),
		commandBytes: fairshare.Budget{Limit: relayBudgetBytes, HeadroomDivisor: headroomDivisor},
	}
}

// relayConnection is an ordinary RESP3 connection to a node.
type relayConnection struct {
	net.Conn
	address string
}

// relayedCommand is a command that a node answers by itself.
type relayedCommand struct {
	identity auth.Identity
	// text is the command in RESP.
	text         []byte
	isRepeatable bool
	// nodeAddress selects the node, unless it is empty. relayCommand sets it to the node that has answered.
	nodeAddress string
	// page, unless nil, gets a successful reply to CHANGES, and the returned value is then null.
	page *api.ChangesPage
	// replyTimeout is how long the connection may be silent, or 0 for defaultReplyTimeout. The pool's probes use another
	// connection, so they do not notice the loss of this one.
	replyTimeout time.Duration
	// timeoutCount counts the attempts that have ended at their timeout.
	timeoutCount int
}

// getReplyTimeout allows more time after a timeout, whose cause may have been a busy node.
func (c *relayedCommand) getReplyTimeout() time.Duration {
	return cmp.Or(c.replyTimeout, defaultReplyTimeout) << c.timeoutCount
}

func (c *relayedCommand) readReply(reader *resp.Reader) (resp.Value, error) {
	if c.page == nil {
		return reader.ReadValue()
	}
	return readChangesReply(reader, c.page)
}

// relayCommand returns a node's reply to a command of ctx's fairshare.Owner. An error reply is a *api.Error.
func (r *Router) relayCommand(ctx context.Context, command *relayedCommand) (resp.Value, error) {
	l := r.getIdentityLogin(command.identity)
	if l == nil {
		return resp.Value{}, errRevoked
	}
	limits, owner := r.relayLimits, fairshare.GetOwner(ctx)
	if !limits.commandBytes.TryAcquire(owner, len(command.text), 0) {
		return resp.Value{}, errRelayMemory
	}
	defer limits.commandBytes.Release(owner, len(command.text))
	queue := limits.changes
	if command.isRepeatable {
		queue = limits.reports
	}
	release, err := l.acquireRelaySlot(ctx, queue)
	if err != nil {
		return resp.Value{}, err
	}
	defer release()
	return l.relayCommand(ctx, command)
}

// acquireRelaySlot fails as soon as the commands in the slots would for lack of a leader.
func (l *login) acquireRelaySlot(ctx context.Context, queue *fairshare.UserQueue) (release func(), err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer time.AfterFunc(relayQueueTimeout, func() { cancel(errRelayOverload) }).Stop()
	defer time.AfterFunc(requestTimeout, func() {
		if !reachesLeader(l.router.pool.getActiveNode()) {
			cancel(errCutOff)
		}
	}).Stop()
	release, err = queue.Acquire(ctx, fairshare.GetOwner(ctx))
	if err != nil {
		return nil, describeRelayError(context.Cause(ctx))
	}
	return release, nil
}

func reachesLeader(node *nodeConnection) bool {
	return node != nil && node.status.Load().HasContact
}

// relayCommand repeats command while another attempt is safe and may succeed. A large reply takes ctx's fairshare.Turn.
func (l *login) relayCommand(ctx context.Context, command *relayedCommand) (resp.Value, error) {
	if command.nodeAddress != "" {
		value, _, err := l.relayOnce(ctx, command.nodeAddress, command)
		return value, describeRelayError(err)
	}
	// failedAt is the start of the present run of failures.
	failedAt := time.Now()
	for {
		startTime, startNode := time.Now(), l.router.pool.getActiveNode()
		value, wasSent, err := l.relayToActiveNode(ctx, command)
		_, isReply := errors.AsType[*api.Error](err)
		if wasSent && !command.isRepeatable && err != nil && !isReply {
			return value, api.Errorf(api.CodeUnknown, "the node may have run the operation, but: %v", err)
		}
		wasWorking := wasSent && time.Since(startTime) > requestTimeout/2 && !isCutOff(err)
		if node := l.router.pool.getActiveNode(); wasWorking || (isCutOff(err) && node != startNode && reachesLeader(node)) {
			failedAt = time.Now()
		}
		mayRepeat := isTransient(err) && (command.isRepeatable || !wasSent) && time.Since(failedAt) < requestTimeout
		if !mayRepeat || command.timeoutCount > 1 || cursor.IsBehind(err) || !sleep.For(ctx, retryInterval) {
			return value, describeRelayError(err)
		}
	}
}

func isCutOff(err error) bool { return api.GetErrorReason(err) == api.ErrorNoLeader }

// isTransient reports whether another node, or the same one later, may not fail with err.
func isTransient(err error) bool {
	failure, isReply := errors.AsType[*api.Error](err)
	return err != nil && (!isReply || (failure.Code == api.CodeRefused && !failure.IsOverload()))
}

func describeRelayError(err error) error {
	_, isReply := errors.AsType[*api.Error](err)
	if err == nil || isReply {
		return err
	}
	return newUnreachableError(err)
}

func (l *login) relayToActiveNode(
	ctx context.Context, command *relayedCommand,
) (value resp.Value, wasSent bool, err error) {
	waitContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	current, err := l.router.pool.waitForNode(waitContext)
	if err != nil {
		return value, false, err
	}
	node := current.node
	node.pool.recordUse()
	node.exchangeCount.Add(1)
	defer node.exchangeCount.Add(-1)
	attemptContext, stop := joinContexts(ctx, current.ctx)
	defer stop()
	if !command.isRepeatable {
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
	value, wasSent, err = l.relayOnce(attemptContext, node.address, command)
	if err == nil {
		command.nodeAddress = node.address
	}
	return value, wasSent, err
}

// relayOnce returns an error reply as a *api.Error.
func (l *login) relayOnce(
	ctx context.Context, address string, command *relayedCommand,
) (value resp.Value, wasSent bool, err error) {
	connection, err := l.acquireConnection(ctx, address, command.isRepeatable && command.timeoutCount == 0)
	if err != nil {
		return value, false, err
	}
	stop := context.AfterFunc(ctx, func() { _ = connection.Close() })
	timeout := command.getReplyTimeout()
	if err = connection.SetWriteDeadline(time.Now().Add(timeout)); err == nil {
		_, err = connection.Write(command.text)
	}
	if err == nil {
		value, err = command.readReply(resp.NewReader(&turnReader{ctx: ctx, source: connection, timeout: timeout}, relayBufferBytes))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		command.timeoutCount++
		err = fmt.Errorf("the connection to %s has been silent for %v", address, timeout)
	}
	if stop() && err == nil {
		l.addIdleConnection(connection)
	} else {
		_ = connection.Close()
	}
	if err == nil && value.Type == resp.TypeError {
		err = api.ParseAttemptError(value.GetText())
	}
	return value, true, err
}

// acquireConnection reuses an idle connection only if mayReuse is set, because the node may have closed it. A new
// connection replaces an idle one, unless that is to another node in use and descriptors abound. So the login has no more
// to each such node than it has used at once.
func (l *login) acquireConnection(ctx context.Context, address string, mayReuse bool) (*relayConnection, error) {
	idle := l.takeIdleConnection(func(idle *relayConnection) bool { return mayReuse && idle.address == address })
	if idle != nil {
		return idle, nil
	}
	replaced := l.takeIdleConnection(func(idle *relayConnection) bool {
		return idle.address == address || !l.router.pool.isInUse(idle.address) || !l.router.dialer.hasSpareDescriptors()
	})
	if replaced != nil {
		_ = replaced.Close()
	}
	dialed, err := l.router.dialer.dial(ctx, address, l.credentials, fairshare.GetOwner(ctx))
	if err != nil {
		return nil, err
	}
	return &relayConnection{dialed, address}, nil
}

// turnReader leaves the rest of a large reply in its socket until it has ctx's fairshare.Turn.
type turnReader struct {
	ctx    context.Context
	source net.Conn
	// timeout bounds each read of source.
	timeout   time.Duration
	byteCount int
}

func (r *turnReader) Read(buffer []byte) (int, error) {
	maxBytes := api.SmallPageBytes
	if r.byteCount >= api.SmallPageBytes {
		if err := fairshare.GetTurn(r.ctx).Take(r.ctx); err != nil {
			return 0, err
		}
		maxBytes = relayStepBytes
	}
	if err := r.source.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	count, err := r.source.Read(buffer[:min(len(buffer), maxBytes)])
	if r.byteCount > 0 {
		background.Yield() // A consumer that gets a small page from a watch yields by itself.
	}
	r.byteCount += count
	return count, err
}

func (l *login) addIdleConnection(connection *relayConnection) {
	// The copy identifies this period of idleness.
	idle := new(*connection)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.idle = append(l.idle, idle)
	time.AfterFunc(relayIdleTimeout, func() {
		if l.takeIdleConnection(func(other *relayConnection) bool { return other == idle }) != nil {
			_ = idle.Close()
		}
	})
}

// takeIdleConnection removes and returns the newest match, or nil.
func (l *login) takeIdleConnection(matches func(*relayConnection) bool) *relayConnection {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, connection := range slices.Backward(l.idle) {
		if matches(connection) {
			l.idle = slices.Delete(l.idle, i, i+1)
			return connection
		}
	}
	return nil
}
