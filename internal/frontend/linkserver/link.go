package linkserver

import (
	"bufio"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/progress"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const (
	linkBufferBytes = 16 << 10
	// DefaultBudgetBytes bounds the messages of all links that are being read or wait for the leader, with the replies
	// that they allow.
	DefaultBudgetBytes = 512 << 20
	// smallMessageBytes fits a status query, a login or a session. A larger message needs a login, and a share of the budget.
	smallMessageBytes = 512
	// readTimeout bounds the wait for one message. A router sends status queries more often.
	readTimeout  = 30 * time.Second
	pollInterval = 2 * time.Millisecond
)

var errLinkOverload = api.NewOverloadError("this user's routers have used their share of the node")

type link struct {
	server     *Server
	accepted   *clientlistener.Conn
	connection Conn
	// identity is the connection's login. isShared says that the link has sessions instead.
	identity auth.Identity
	isShared bool
	// isCertified says that the router has shown the cluster's router certificate.
	isCertified bool
	// owner is charged for the link's messages, and belongs to its goroutine.
	owner   fairshare.Owner
	release api.Release
	// router is forward.StreamID.Router. It is a digest of the router's secret ID, so nobody else can replace the link's
	// streams or end its report.
	router                 uint64
	probeCount, loginCount atomic.Int32
	sessions               sessionTable
	// subscription belongs to the loop, which sets isAuthorized while any of its sessions is valid.
	subscription subscription
	isAuthorized atomic.Bool
	access       linkAccess
	// stream is nil until the first batch.
	stream *routerStream
	output linkOutput
}

func (l *link) register() {
	l.server.open[l] = true
	l.sendState(l.server.view.State, true)
}

func (l *link) unregister() { delete(l.server.open, l) }

func (l *link) readMessages() error {
	c := l.connection
	source := &progress.Reader{Source: c, Report: l.reportProgress}
	reader := bufio.NewReaderSize(source, linkBufferBytes)
	for {
		source.EndMessage()
		_ = c.SetReadDeadline(time.Now().Add(readTimeout)) // On a closed socket the read fails too.
		header, err := routerlink.ReadHeader(reader)
		if err != nil {
			return err
		}
		if header.Kind != routerlink.KindSession || len(l.sessions.changes) >= maxChangeCount {
			if err := l.publishSessions(); err != nil {
				return err
			}
		}
		if err := l.checkHeader(header); err != nil {
			return err
		}
		if err := l.readMessage(reader, header); err != nil {
			return err
		}
		c.WaitForOutput()
	}
}

func (l *link) reportProgress() { l.enqueue(routerlink.KindProbe, routerlink.ProgressTag, nil) }

func (l *link) readMessage(reader *bufio.Reader, header routerlink.Header) error {
	if budget := &l.server.budget; budget.GetTotal() > budget.Limit/2 && budget.GetUserTotal(l.owner.User) > budget.Limit/4 {
		l.changeOwner()
	}
	if header.BodyBytes > smallMessageBytes {
		if err := l.reserveBytes(header.BodyBytes); err != nil {
			return err
		}
		defer l.releaseBytes(header.BodyBytes)
	}
	body, err := header.ReadBody(reader)
	if err != nil {
		return err
	}
	switch header.Kind {
	case routerlink.KindBatch:
		return l.forwardBatch(body)
	case routerlink.KindLocalRead:
		return l.startLocalRead(header.Tag, body)
	case routerlink.KindStatus:
		return l.answerStatus(header.Tag, body)
	case routerlink.KindEpochCheck:
		return l.answerEpochQuery(body)
	case routerlink.KindProbe:
		return l.startProbe(header, body)
	case routerlink.KindLogin:
		return l.startLogin(header, body)
	case routerlink.KindSession:
		return l.changeSession(header.Tag, body)
	case routerlink.KindSubscribe:
		l.runOnLoop(func() { l.subscribe(header.Tag) })
		return nil
	default:
		return fmt.Errorf("a router cannot send a message of kind %d", header.Kind)
	}
}

// reserveBytes leaves the link unread until its owner has capacity in the budget.
func (l *link) reserveBytes(count int) error {
	if !l.waitUntil(func() bool { return l.server.budget.TryAcquire(l.owner, count, 0) }) {
		return errLinkOverload
	}
	return nil
}

func (l *link) releaseBytes(count int) { l.server.budget.Release(l.owner, count) }

// waitUntil times out after forward.HoldTimeout.
func (l *link) waitUntil(condition func() bool) bool {
	if condition() {
		return true
	}
	ctx, cancel := context.WithTimeout(l.accepted.Context, forward.HoldTimeout)
	defer cancel()
	for sleep.For(ctx, pollInterval) {
		if condition() {
			return true
		}
	}
	return false
}

// runOnLoop returns once call has run, so a link cannot fill the loop's inbox.
func (l *link) runOnLoop(call func()) {
	done := make(chan struct{})
	l.server.service.PostAndRun(func() {
		call()
		close(done)
	})
	select {
	case <-done:
	case <-l.server.service.GetAbortContext().Done():
	}
}
