// Package linkserver is a node's end of the routers' links, whose messages package routerlink defines. A link starts
// as a RESP connection, and carries the batches that a router's gateway has built. Those bypass the node's own gateway
// and admission, because the router has already applied both.
//
// Any client can open a link, so nothing in it is trusted. link.go reads its messages, logins.go and sessions.go
// establish its users, requests.go checks its requests, streams.go accounts for what the leader holds of them, state.go
// and catalog.go tell it about the cluster, output.go writes to it, and revocation.go restricts it once its logins have
// ended.
package linkserver

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// Config holds a Server's dependencies.
type Config struct {
	// SendRequests passes a router's batch to the leader, from any goroutine, and takes ownership of it. byteCount
	// bounds its encoded size.
	SendRequests func(leader api.NodeID, batch *forward.RequestBatch, byteCount int)
	// Propose commits the key of the login tokens, and may block. If it is nil, the cluster gets none from this node.
	Propose func(metadata.Command) error
	// GetAuthorities returns the cluster's certificate authorities. It is called only for a connection with TLS.
	GetAuthorities func() *x509.CertPool
	// MaxUnstampedWait is for routerlink.Status.
	MaxUnstampedWait time.Duration
	// BudgetBytes replaces DefaultBudgetBytes, unless it is 0.
	BudgetBytes int
}

// Conn is the connection of a link. Send and Abort are safe on any goroutine. The other methods belong to the
// goroutine of Server.ServeLink.
type Conn interface {
	io.Reader
	SetReadDeadline(deadline time.Time) error
	// Send does not block. It aborts the connection if that has failed, or if its unsent bytes exceed their budget.
	Send(data []byte)
	// WaitForOutput blocks while the router has left too much unread.
	WaitForOutput()
	// PaceInput charges byteCount to user's pace for large input, and may block.
	PaceInput(user string, byteCount int) error
	// GetPeerCertificates returns the unverified chain that the client has presented, if any.
	GetPeerCertificates() []*x509.Certificate
	// Abort makes all reads and writes fail.
	Abort()
}

// ErrNoRouter answers a command that is not a router's request for a link to a data node.
var ErrNoRouter = fmt.Errorf("%s is for routers, which connect to data nodes", routerlink.CommandName)

// Server serves the links. SetView and ExpireStreams run on the service's loop; the other methods are safe on any
// goroutine.
type Server struct {
	config  Config
	service *service.Service
	backend *nodebackend.Backend
	// releases counts the open links, and logins their sessions.
	releases       counter[api.RouterRelease]
	logins         counter[Login]
	tokens         *auth.TokenIssuer
	isProposingKey atomic.Bool
	budget         fairshare.Budget
	// self is nil before the first view.
	self atomic.Pointer[api.NodeID]
	// getTime is the clock of linkAccess.
	getTime func() time.Time

	// publishedVersion is the last state that every open link has in its output, or needs no copy of.
	publishedVersion atomic.Uint64
	replyBytes       atomic.Int64

	streamMutex sync.Mutex
	// streams is keyed by forward.StreamID.Router, and streamBudget counts its elements.
	streams      map[uint64]*routerStream
	streamBudget fairshare.Budget

	// The remaining fields belong to the loop.
	open     map[*link]bool
	expireAt host.Time
	// view is the last of SetView.
	view    metadata.View
	catalog catalog
}

// New returns a Server for the results of nodebackend.New.
func New(clientService *service.Service, backend *nodebackend.Backend, config Config) *Server {
	return &Server{
		config: config, service: clientService, backend: backend, getTime: time.Now, tokens: auth.NewTokenIssuer(),
		budget: fairshare.Budget{Limit: cmp.Or(config.BudgetBytes, DefaultBudgetBytes), HeadroomDivisor: 16},
		open:   map[*link]bool{}, streams: map[uint64]*routerStream{},
		streamBudget: fairshare.Budget{Limit: maxRouterStreamCount, HeadroomDivisor: 1},
	}
}

// ServeLink takes the arguments of a ROUTER command from a connection that has logged in as identity. It returns an
// error if it rejects them. Otherwise it calls upgrade, which confirms the command, and returns when the link has ended.
func (s *Server) ServeLink(
	accepted *clientlistener.Conn, identity auth.Identity, arguments [][]byte, upgrade func() Conn,
) error {
	isShared := len(arguments) == 4 && string(arguments[3]) == routerlink.SharedArgument
	switch {
	case len(arguments) < 2 || (len(arguments) > 3 && !isShared):
		return ErrNoRouter
	case s.service.GetState() == nil:
		return s.service.GetStartupRefusal()
	}
	release, err := parseRouterRelease(arguments)
	if err = cmp.Or(err, release.CheckClusterVersion(s.service.GetState().GetClusterVersion())); err != nil {
		return err
	}
	router := api.RouterRelease{Release: release}
	router.Address, _, _ = net.SplitHostPort(accepted.RemoteAddr().String()) // It stays empty without a port.
	s.releases.addCount(router, 1)
	defer s.releases.addCount(router, -1)
	digest := sha256.Sum256(fmt.Appendf(nil, "%q %s", identity.Name, arguments[1]))
	l := &link{
		server: s, accepted: accepted, identity: identity, owner: accepted.GetOwner(), release: release,
		router: max(binary.LittleEndian.Uint64(digest[:]), 1), connection: upgrade(),
		isShared: isShared, sessions: newSessionTable(identity), subscription: newSubscription(identity),
	}
	l.isCertified = s.isRouterCertificate(l.connection.GetPeerCertificates())
	l.output.wakeup = make(chan struct{}, 1)
	var writer sync.WaitGroup
	writer.Go(l.writeOutput)
	l.runOnLoop(l.register) // No reply may precede the first state.
	err = l.readMessages()
	s.service.Post(l.unregister)
	l.leaveStream()
	for id := range l.sessions.open {
		l.closeSession(id)
	}
	l.output.close()
	writer.Wait()
	s.service.GetLogger().Debug("a router's link has ended", "user", identity.Name, "error", err)
	l.connection.Abort()
	return nil
}

// SetView follows the service's change to the same view.
func (s *Server) SetView(view metadata.View) {
	previous := s.view.State
	s.view = view
	if previous != view.State {
		s.self.Store(new(view.Self))
		s.publishState(previous, view.State)
		s.publishedVersion.Store(view.State.Version)
		for l := range s.open {
			l.output.resumeReplies()
		}
	}
}

// ReportReplyProgress tells the routers that a large reply of node from is still arriving, if that is the leader.
func (s *Server) ReportReplyProgress(from api.NodeID) {
	s.streamMutex.Lock()
	defer s.streamMutex.Unlock()
	for _, stream := range s.streams {
		if stream.link != nil && from == s.service.GetState().Leader {
			stream.link.reportProgress()
		}
	}
}
