package respserver

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/progress"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file holds a node's end of a router's link; see package routerlink. Any client can open one, so nothing in it is
// trusted. routerrequests.go checks its requests, routerstreams.go accounts for what the leader holds of them,
// routerstate.go tells it about the cluster, and routerrevocation.go restricts it once its login has ended.

const (
	linkBufferBytes = 16 << 10
	// linkBudgetBytes bounds the messages of all links that are being read or wait for the leader, with the replies
	// that they allow.
	linkBudgetBytes = 512 << 20
	// smallMessageBytes fits a status query. A larger message needs a login, and a share of the budget.
	smallMessageBytes = 512
	maxLinkProbeCount = 64
)

var errLinkOverload = api.NewOverloadError("this user's routers have used their share of the node")

// routerLinks belongs to the loop, except for budget, releases and getTime.
type routerLinks struct {
	releases  routerReleases
	budget    fairshare.Budget
	open      map[*routerLink]bool
	unflushed []*routerLink
	// streams is keyed by forward.StreamID.Router, and streamBudget counts its elements.
	streams      map[uint64]*routerStream
	streamBudget fairshare.Budget
	expireAt     host.Time
	// view is the last of Server.SetView.
	view metadata.View
	// getTime is the clock of linkAccess.
	getTime func() time.Time
}

func newRouterLinks() *routerLinks {
	return &routerLinks{
		budget: fairshare.Budget{Limit: linkBudgetBytes, HeadroomDivisor: 16},
		open:   map[*routerLink]bool{}, streams: map[uint64]*routerStream{},
		streamBudget: fairshare.Budget{Limit: maxRouterStreamCount, HeadroomDivisor: 1},
		getTime:      time.Now,
	}
}

type routerLink struct {
	server     *Server
	connection *connection
	identity   auth.Identity
	owner      fairshare.Owner
	release    api.Release
	// router is forward.StreamID.Router. It depends on the user, so no other user can replace the link's streams.
	router     uint64
	probeCount atomic.Int32
	access     linkAccess
	// decodePacer belongs to the link's goroutine.
	decodePacer inputPacer
	// stream is nil until the first batch. The link's goroutine waits while the loop sets it.
	stream *routerStream
	// output belongs to the loop.
	output []byte
}

// runRouter serves the connection as a link until it ends.
func runRouter(d *dispatcher, _ Access, arguments [][]byte) ([]byte, error) {
	c, s := d.connection, d.connection.server
	switch {
	case len(arguments) < 2 || len(arguments) > 3 || s.config.SendRequests == nil:
		return nil, fmt.Errorf("%s is for routers, which connect to data nodes", routerlink.CommandName)
	case s.GetState() == nil:
		return nil, s.getStartupRefusal()
	}
	release, err := parseRouterRelease(arguments)
	if err = cmp.Or(err, release.CheckClusterVersion(s.GetState().GetClusterVersion())); err != nil {
		return nil, err
	}
	defer s.links.releases.addLink(c.accepted.RemoteAddr(), release)()
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %s", c.identity.Name, arguments[1]))
	link := &routerLink{
		server: s, connection: c, identity: c.identity, owner: c.accepted.GetOwner(), release: release,
		router: max(binary.LittleEndian.Uint64(digest[:]), 1),
	}
	d.addReply(newOKReply(), nil)
	d.prepareToBlock()
	c.waitForReplies(0)
	c.isLink.Store(true)
	s.config.Post(link.register)
	err = link.readMessages()
	s.config.Post(link.unregister)
	s.logger.Debug("a router's link has ended", "user", link.identity.Name, "error", err)
	c.abort()
	d.closeConnection()
	return nil, nil
}

func (l *routerLink) register() {
	l.server.links.open[l] = true
	l.sendState(l.server.GetState(), map[string][]byte{})
}

func (l *routerLink) unregister() {
	delete(l.server.links.open, l)
	l.leaveStream()
}

func (l *routerLink) readMessages() error {
	c := l.connection
	c.socket.remainingReadCount = math.MaxInt
	source := &progress.Reader{Source: c.stream, Report: func() { l.runOnLoop(l.reportProgress) }}
	reader := bufio.NewReaderSize(source, linkBufferBytes)
	for {
		source.EndMessage()
		_ = c.socket.SetReadDeadline(time.Now().Add(readTimeout)) // On a closed socket the read fails too.
		header, err := routerlink.ReadHeader(reader)
		if err != nil {
			return err
		}
		if err := l.checkHeader(header); err != nil {
			return err
		}
		if err := l.readMessage(reader, header); err != nil {
			return err
		}
		if c.socket.backlogBytes.Load() > maxBacklogBytes || l.server.outputBytes.Load() > l.server.getOutputBudget() {
			c.socket.waitForEmptyBacklog()
		}
	}
}

// reportProgress runs on the loop.
func (l *routerLink) reportProgress() { l.enqueue(routerlink.KindProbe, routerlink.ProgressTag, nil) }

func (l *routerLink) readMessage(reader *bufio.Reader, header routerlink.Header) error {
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
		l.startProbe(header.Tag)
		return nil
	default:
		return fmt.Errorf("a router cannot send a message of kind %d", header.Kind)
	}
}

// reserveBytes leaves the link unread until its owner has capacity in the budget.
func (l *routerLink) reserveBytes(count int) error {
	if !l.waitUntil(func() bool { return l.server.links.budget.TryAcquire(l.owner, count, 0) }) {
		return errLinkOverload
	}
	return nil
}

func (l *routerLink) releaseBytes(count int) { l.server.links.budget.Release(l.owner, count) }

// waitUntil gives up after forward.HoldTimeout.
func (l *routerLink) waitUntil(condition func() bool) bool {
	if condition() {
		return true
	}
	ctx, cancel := context.WithTimeout(l.connection.accepted.Context, forward.HoldTimeout)
	defer cancel()
	for sleep.For(ctx, statePollInterval) {
		if condition() {
			return true
		}
	}
	return false
}

// runOnLoop returns once call has run, so a link cannot fill the loop's inbox.
func (l *routerLink) runOnLoop(call func()) {
	done := make(chan struct{})
	l.server.config.PostAndRun(func() {
		call()
		close(done)
	})
	select {
	case <-done:
	case <-l.server.registry.abortContext.Done():
	}
}

func (l *routerLink) startProbe(tag uint64) {
	if l.probeCount.Load() >= maxLinkProbeCount {
		l.runOnLoop(func() { l.enqueue(routerlink.KindProbe, tag, []byte(errLinkOverload.FormatReply())) })
		return
	}
	l.probeCount.Add(1)
	go func() {
		defer l.probeCount.Add(-1)
		request := api.Request{Kind: api.KindPosition, User: l.identity.Name, Credential: l.identity.GetCredential()}
		var answer []byte
		if _, err := l.server.Execute(l.connection.accepted.Context, &request); err != nil {
			answer = []byte(ConvertError(err).FormatReply())
		}
		l.runOnLoop(func() { l.enqueue(routerlink.KindProbe, tag, answer) })
	}()
}

// enqueue runs on the loop, whose next Advance sends the message.
func (l *routerLink) enqueue(kind routerlink.Kind, tag uint64, body []byte) {
	if len(l.output) == 0 {
		l.server.links.unflushed = append(l.server.links.unflushed, l)
	}
	l.output = routerlink.AppendMessage(l.output, kind, tag, body)
}

func (r *routerLinks) flushAll() {
	for _, l := range r.unflushed {
		c := l.connection
		_, err := c.stream.Write(l.output)
		exceedsBudget := c.socket.backlogBytes.Load() > maxBacklogBytes && !c.addOutputBytes(0)
		if err != nil || exceedsBudget {
			c.abort()
		}
		l.output = l.output[:0]
		if cap(l.output) > writeSizeBytes {
			l.output = nil
		}
	}
	clear(r.unflushed)
	r.unflushed = r.unflushed[:0]
}
