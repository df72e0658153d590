// Package router gives a stock Redis library, which has one address and often no timeout, a node that works.
//
//	clients ──RESP──>  service  ──> gateway ──batches──> write leader
//	                      └──STALE, AFTER, AT, CHANGES, ADMIN──> the replica that the selector has chosen
//
// It runs a node's RESP server and service, on a backend of its own. It has no credentials and no files, and
// holds nothing that outlives its clients' connections. All users share its gateway and its links, on which each login is a
// session. See journal/router.md and journal/multiplexed-links.md.
package router

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/httpapi"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata/auth"
)

const (
	// requestTimeout is how long a relayed command waits for a node, as a gateway does for a leader.
	requestTimeout  = 4500 * time.Millisecond
	retryInterval   = 20 * time.Millisecond
	headroomDivisor = 16
	// minClientDelay is the lowest Status.MaxClientDelay of any cluster.
	minClientDelay = 15 * time.Second
	// inputBudgetBytes and outputBudgetBytes bound the memory for the clients' commands and replies.
	inputBudgetBytes, outputBudgetBytes = 48 << 20, 32 << 20
	// readBufferBytes bounds the large buffers in which late input is read.
	readBufferBytes = 4 << 20
	// reservableBytes is the limit of the router's fairshare.Memory.
	reservableBytes = 64 << 20
)

var errNotConnected = errors.New("no node has answered yet")

// Options configures Run.
type Options struct {
	// ListenAddress serves RESP. HTTPAddress, unless empty, serves /v1/, /readyz, /healthz and /metrics.
	ListenAddress, HTTPAddress string
	// NodeAddresses holds client addresses of data nodes, from which the router learns the others.
	NodeAddresses []string
	// ClusterID names the only cluster to use. The default is the one on which NodeAddresses agree at the start.
	ClusterID string
	// ServerTLS is for clients and NodeTLS for nodes. Each is nil for plain text.
	ServerTLS, NodeTLS *tls.Config
	// TLSSource, which may be nil, is reported in the metrics.
	TLSSource *tlsreload.Source
	// RequireAuth rejects anonymous clients even while the cluster has no users. RequireHTTPAuth does so on
	// HTTPAddress alone.
	RequireAuth, RequireHTTPAuth bool
	// MemoryBytes, unless 0, is the memory of the machine or the control group. It bounds the connections and the queues.
	MemoryBytes int64
	// TakesOver replaces the router that serves ListenAddress, if there is one, and keeps its connections open.
	TakesOver bool
	// OnTakeover, if set, gets the ID of the process that is replacing this one.
	OnTakeover func(pid int)
	// Pprof serves Go's profiles under /debug/pprof/, as in node.Options.
	Pprof   bool
	Version string
	Logger  *slog.Logger
	// Audit may be nil.
	Audit *audit.Log
}

// Router holds the parts of a running router.
type Router struct {
	forwarder *forwarder
	options   Options
	logger    *slog.Logger
	// ctx outlasts the drain of the clients.
	ctx                           context.Context
	loop                          *eventloop.Loop
	service                       *service.Service
	server                        *respserver.Server
	httpClients                   httpapi.Clients
	backupNodes                   backupNodes
	metrics                       *metrics
	dialer                        *dialer
	addresses                     addressBook
	pool                          *pool
	loginQueue, verificationQueue fairshare.Queue
	sharedLogins                  sharedLogins
	relayLimits                   *relayLimits
	moveLog, failureLog           rate.Sometimes
	isServing                     atomic.Bool

	// Only the loop changes these.
	logins         atomic.Pointer[loginSet]
	clusterVersion atomic.Int64
	contact        atomic.Pointer[contact]
	maxClientDelay atomic.Int64
	// maxUnstampedWait is that of the last routerlink.Status, or 0.
	maxUnstampedWait atomic.Int64

	// These fields belong to the loop. discardClients is empty until the router has clients.
	discardClients []func()
	catalog        *catalog
	// admitsAnonymous is valid once hasStatus is set. isStateOutdated says that publishState has work.
	admitsAnonymous, hasStatus, isStateOutdated bool
}

func newRouter(ctx context.Context, options Options, upstreamCount int, previous *predecessor) (*Router, error) {
	r := &Router{
		options: options, logger: options.Logger, ctx: ctx,
		addresses:         addressBook{seeds: options.NodeAddresses, ctx: ctx},
		loginQueue:        fairshare.Queue{SlotCount: loginSlotCount},
		verificationQueue: fairshare.Queue{SlotCount: verificationSlotCount},
		sharedLogins:      sharedLogins{logins: map[credentials]*sharedLogin{}},
		relayLimits:       newRelayLimits(),
		moveLog:           rate.Sometimes{First: 20, Interval: time.Second},
		failureLog:        rate.Sometimes{Interval: 10 * time.Second},
	}
	r.dialer = newDialer(&options, upstreamCount)
	loop, err := eventloop.New(eventloop.Config{CountEvent: r.countEvent, Logger: r.logger})
	if err != nil {
		return nil, err
	}
	r.loop, r.metrics = loop, newMetrics(r)
	r.pool, r.catalog, r.forwarder = r.newPool(), newCatalog(r), newForwarder(r)
	r.service = service.New(service.Config{
		Host: loop, Post: loop.Post, PostAndRun: loop.PostAndRun, RunAfterPass: loop.RunAfterPass,
		RequireAuth: options.RequireAuth, Audit: options.Audit,
		Memory:       fairshare.NewMemory(options.scaleBudget(reservableBytes)),
		MaxCallBytes: options.scaleBudget(callBudgetBytes), InputBudgetBytes: options.scaleBudget(inputBudgetBytes),
		// Unsent replies may reach twice their budget.
		OutputBudgetBytes: options.scaleBudget(2*outputBudgetBytes) / 2,
	}, &backend{r.forwarder, newFeed(r), r})
	r.forwarder.gateway.ReportWrites(&r.service.Writes)
	r.server = respserver.New(r.service, respserver.Config{
		Version: options.Version, DescribeProcess: r.describeProcess, HasLittleMemory: true, IsOnlyAddress: true,
		ReadBufferBytes: readBufferBytes,
		// Any start may be a restart, or a library may have sent its first attempt through another router.
		IsRestart: true,
	})
	r.logins.Store(&loginSet{"": {r.newLogin(credentials{})}})
	r.contact.Store(new(contact))
	if previous != nil {
		r.contact.Store(&contact{previous.offer.Contact, previous.offer.SealedContact})
		r.discardClients = []func(){previous.discardInput}
	}
	loop.Start(r)
	go r.pool.selectNodes()
	go r.maintainLogins()
	return r, nil
}

// Receive implements host.Machine. The router's loop has no peers: its links post their messages to it.
func (*Router) Receive(api.NodeID, host.Channel, []byte) {}

// Advance implements host.Machine.
func (r *Router) Advance() host.Time {
	r.publishState()
	deadline := r.service.Advance()
	r.server.FlushReplies()
	return deadline
}

// runOnLoop returns once call has run. If the router has closed, call may never run instead.
func (r *Router) runOnLoop(call func()) {
	var isClaimed atomic.Bool
	done := make(chan struct{})
	r.loop.Post(func() {
		defer close(done)
		if isClaimed.CompareAndSwap(false, true) {
			call()
		}
	})
	select {
	case <-done:
	case <-r.ctx.Done():
		if !isClaimed.CompareAndSwap(false, true) {
			<-done
		}
	}
}

// wakeLoop has the forwarder look at its connections again.
func (r *Router) wakeLoop() { r.loop.Post(func() {}) }

func (r *Router) countEvent(name string) {
	if name == "gateway_resend_overtaken" {
		r.metrics.overtaken.Inc()
	}
}

func newUnreachableError(cause error) *api.Error {
	return api.NewNoLeaderError("the router reaches no node: %v", cause)
}

// getMaxInputAge returns how long a write may wait unread.
func (r *Router) getMaxInputAge() time.Duration {
	return max(time.Duration(r.maxClientDelay.Load()), minClientDelay)
}

// getMaxUnstampedWait returns how long input may wait where it gets no contact.
func (r *Router) getMaxUnstampedWait() time.Duration {
	return cmp.Or(time.Duration(r.maxUnstampedWait.Load()), minClientDelay)
}

// describeProcess returns the section of INFO that names the active node.
func (r *Router) describeProcess(auth.Identity) string {
	return "\r\n# Router\r\nrouter_node:" + getNodeName(r.pool.getActiveNode()) + "\r\n"
}

func getNodeName(n *nodeConnection) string {
	if n == nil {
		return ""
	}
	return n.status.Load().NodeName
}

func (r *Router) reportMove(from, to *nodeConnection, reason string) {
	if r.ctx.Err() != nil {
		return
	}
	r.metrics.moves.WithLabelValues(reason).Inc()
	r.moveLog.Do(func() {
		r.logger.Info("moved to another node", "from", getNodeName(from), "to", getNodeName(to), "reason", reason)
	})
}

// reportDialFailure follows a failed dial while the pool has no node.
func (r *Router) reportDialFailure(err error) {
	r.pool.recordFailure(err)
	if r.service.GetState() == nil {
		r.service.SetStartupWait(nil, "the router reaches no node: "+err.Error())
	}
	if r.ctx.Err() == nil {
		r.failureLog.Do(func() { r.logger.Warn("cannot reach a node; retrying", "error", err) })
	}
}

// checkReadiness returns the reason why the router cannot serve both reads and writes, or nil.
func (r *Router) checkReadiness() error {
	node := r.pool.getActiveNode()
	if node == nil {
		return fmt.Errorf("this router reaches no node: %w", *r.pool.lastFailure.Load())
	}
	switch status := node.status.Load(); {
	case !r.isServing.Load():
		return errors.New("this router is starting or shutting down")
	case time.Since(status.receivedAt) > standbyStatusInterval+activeStatusInterval*2:
		return fmt.Errorf("node %s does not answer, and no other is better", status.NodeName)
	case !status.HasContact:
		return fmt.Errorf("node %s reaches no write leader, and no other is better", status.NodeName)
	case status.WriteOutage != "":
		return errors.New("writes are refused: " + status.WriteOutage)
	default:
		return nil
	}
}
