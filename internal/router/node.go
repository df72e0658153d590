package router

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/progress"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

const (
	// activeStatusInterval paces the status requests to a pool's active node, and standbyStatusInterval those to the
	// others.
	activeStatusInterval, standbyStatusInterval = 250 * time.Millisecond, time.Second
	// idleInterval paces the probes of an idle pool, and the status requests that only keep a link open.
	idleInterval = 8 * time.Second
	// statusTimeout ends the connection to a silent node. It leaves time to answer before requestTimeout.
	statusTimeout = 4 * time.Second
	// A node lags if it has not applied, within lagTimeout, what the log held but for its last lagEntryCount entries.
	lagTimeout, lagEntryCount = 900 * time.Millisecond, 1000
	roundTripSampleCount      = 4
)

var (
	errSilentNode = fmt.Errorf("the node has not answered for %v", statusTimeout)
	errUnneeded   = errors.New("the router no longer needs the connection")
)

// nodeConnection is the pool's link to one node. Its methods are safe for concurrent use.
type nodeConnection struct {
	pool    *pool
	address string
	// ctx ends when the link fails, or at close.
	ctx   context.Context
	close context.CancelCauseFunc
	link  *link
	// status is the last one, and never nil.
	status atomic.Pointer[nodeStatus]
	// exchangeCount is the number of relayed commands and logins that rely on this connection to notice a failure of the node.
	exchangeCount atomic.Int64
	// isCandidate says that the selector has the connection, and so needs its status and its round trips.
	isCandidate atomic.Bool
	// responsivePeriod is nil unless the node's last probe as a standby was timely. It ends at a late one.
	responsivePeriod atomic.Pointer[activeNodeContext]

	mutex sync.Mutex
	// roundTrips holds the times of the last probes that were answered, or are 0.
	roundTrips [roundTripSampleCount]time.Duration
	probeCount int
	probedAt   time.Time
	// progressAt is the time of the last recordProgress.
	progressAt time.Time
}

// nodeStatus is immutable.
type nodeStatus struct {
	routerlink.Status
	requestedAt, receivedAt time.Time
	// isLagging says that the node has not applied markIndex, which the log had reached at markedAt, in time.
	isLagging bool
	markIndex uint64
	markedAt  time.Time
	backlog   backlogMark
}

func (n *nodeConnection) deliverMessages(group []message, mustWait bool) {
	p := n.pool
	receive := func() {
		for _, received := range group {
			p.router.forwarder.receiveMessage(n, received)
		}
	}
	if mustWait {
		p.router.runOnLoop(receive)
	} else {
		p.router.loop.PostAndRun(receive)
	}
}

// connectNode returns a connection that lasts until the pool closes at the latest. ctx bounds only the dial.
func (p *pool) connectNode(ctx context.Context, address string) (*nodeConnection, error) {
	n, err := p.openLink(ctx, address)
	if err == nil {
		err = n.startStatusWatch(ctx)
	}
	if err != nil {
		return nil, err
	}
	return n, nil
}

// openLink is connectNode without the round trip of startStatusWatch, which must follow.
func (p *pool) openLink(ctx context.Context, address string) (*nodeConnection, error) {
	n := &nodeConnection{pool: p, address: address}
	n.ctx, n.close = context.WithCancelCause(p.ctx)
	n.status.Store(new(nodeStatus))
	connection, err := p.router.dialer.dial(ctx, address, credentials{}, fairshare.Owner{})
	if err != nil {
		n.close(err)
		return nil, err
	}
	n.link = n.newLink(connection)
	reader, err := n.link.requestMessages(ctx, p.routerID)
	if err != nil {
		n.close(err)
		return nil, errors.Join(err, connection.Close())
	}
	n.link.start(reader, n.deliverMessages)
	r := p.router
	r.runOnLoop(func() { r.catalog.addLink(n) })
	context.AfterFunc(n.ctx, func() { r.loop.Post(func() { r.catalog.removeLink(n) }) })
	return n, nil
}

func (n *nodeConnection) newLink(connection *socket) *link {
	source := &progress.Reader{Source: connection, Report: n.recordProgress}
	return &link{connection: connection, source: source, ctx: n.ctx, fail: n.close}
}

// startStatusWatch returns once the connection has its first status, or has been closed.
func (n *nodeConnection) startStatusWatch(ctx context.Context) error {
	err := n.refreshStatus(ctx)
	if err != nil {
		n.close(err)
		return fmt.Errorf("ask %s for its status: %w", n.address, err)
	}
	go func() { n.close(n.watchStatus()) }()
	return nil
}

func (n *nodeConnection) isActive() bool { return n.pool.getActiveNode() == n }

func (n *nodeConnection) watchStatus() error {
	ticker := time.NewTicker(activeStatusInterval)
	defer ticker.Stop()
	for tickCount := 0; ; tickCount++ {
		isStandbyTick := tickCount%int(standbyStatusInterval/activeStatusInterval) == 0
		select {
		case <-ticker.C:
		case <-n.ctx.Done():
			return nil
		}
		isStandbyDue := isStandbyTick && n.isCandidate.Load()
		if !n.isActive() && ((isStandbyDue && n.isProbeDue()) || n.hasFeedCommands()) {
			go n.measureStandby()
		}
		if isStandbyDue || n.isActive() || time.Since(n.status.Load().receivedAt) >= idleInterval {
			err := n.refreshStatus(n.ctx)
			if err != nil {
				return err
			}
		}
	}
}

// isProbeDue is false while an idle pool knows the node's distance. Each probe costs the leader a request.
func (n *nodeConnection) isProbeDue() bool {
	isIdle := n.pool.isIdle()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return !isIdle || n.probeCount < roundTripSampleCount || time.Since(n.probedAt) >= idleInterval
}

func (n *nodeConnection) measureStandby() {
	ctx, cancel := context.WithTimeout(n.ctx, standbyStatusInterval)
	defer cancel()
	lateTimer := time.AfterFunc(standbyProbeTimeout, func() { n.recordStandbyProbe(false) })
	err := n.sendProbe(ctx)
	n.recordStandbyProbe(lateTimer.Stop() && err == nil)
	if err != nil {
		n.recordRoundTrip(standbyStatusInterval)
	}
}

// refreshStatus returns once the router has adopted the node's contact and control state.
func (n *nodeConnection) refreshStatus(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for timeout := statusTimeout; timeout > 0 && sleep.For(ctx, timeout); {
			timeout = statusTimeout - n.getTimeSinceProgress()
		}
		cancel(errSilentNode)
	}()
	r, previous := n.pool.router, n.status.Load()
	contact := r.contact.Load()
	query, _ := json.Marshal(routerlink.StatusQuery{Contact: contact.position, SealedContact: contact.sealed})
	requestedAt := time.Now()
	answer, err := n.link.exchange(ctx, routerlink.KindStatus, query)
	if err != nil {
		return err
	}
	status := &nodeStatus{requestedAt: requestedAt, receivedAt: time.Now()}
	err = json.Unmarshal(answer, &status.Status)
	if err != nil {
		return err
	}
	status.measureLag(previous)
	status.backlog = previous.backlog.advance(status.AppliedIndex, status.receivedAt)
	r.runOnLoop(func() { r.observeStatus(n, status, contact) })
	return nil
}

// recordProgress says that a large message is in transit, in either direction. The link's answers wait behind it.
func (n *nodeConnection) recordProgress() {
	n.mutex.Lock()
	n.progressAt = time.Now()
	n.mutex.Unlock()
	n.pool.router.loop.Post(func() {
		if f := n.pool.router.forwarder; f.path == n {
			f.gateway.RecordReplyProgress(f.state.Leader)
		}
	})
}

func (n *nodeConnection) getTimeSinceProgress() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return time.Since(n.progressAt)
}

func (s *nodeStatus) measureLag(previous *nodeStatus) {
	s.markedAt = previous.markedAt
	s.markIndex = previous.markIndex
	s.isLagging = previous.isLagging
	hasReachedMark := s.AppliedIndex+lagEntryCount >= s.markIndex
	if hasReachedMark || s.receivedAt.Sub(s.markedAt) >= lagTimeout {
		s.markedAt = s.receivedAt
		s.markIndex = s.Contact.Index
		s.isLagging = !hasReachedMark
	}
}

// sendProbe makes a round trip through the node to the leader, or only to the node if the link may send nothing else.
func (n *nodeConnection) sendProbe(ctx context.Context) (err error) {
	startTime := time.Now()
	if n.status.Load().IsAuthorized {
		err = n.probeLeader(ctx, nil)
	} else {
		_, err = n.link.exchange(ctx, routerlink.KindStatus, []byte("{}"))
	}
	if err == nil {
		n.recordRoundTrip(time.Since(startTime))
	}
	return err
}

// probeLeader takes the body of a routerlink.KindProbe.
func (n *nodeConnection) probeLeader(ctx context.Context, body []byte) error {
	answer, err := n.link.exchange(ctx, routerlink.KindProbe, body)
	if len(answer) > 0 {
		return api.ParseError(string(answer))
	}
	return err
}

func (n *nodeConnection) recordRoundTrip(roundTrip time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.roundTrips[n.probeCount%roundTripSampleCount] = roundTrip
	n.probeCount++
	n.probedAt = time.Now()
}

// getRoundTrip returns the shortest recent round trip, which a short stall does not change. It is 0 until there have
// been enough probes.
func (n *nodeConnection) getRoundTrip() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Min(n.roundTrips[:])
}

func (n *nodeConnection) getLastRoundTrip() time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.roundTrips[(n.probeCount+roundTripSampleCount-1)%roundTripSampleCount]
}
