package router

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/router/takeover"
)

// predecessor is the router that this one replaces; see package takeover.
type predecessor struct {
	channel *takeover.Channel
	offer   takeover.Offer
	sockets listeningSockets
	// deadline is takeover.Timeout after Ready.
	deadline time.Time
	// inputContext ends at a contact gap, after which none of the predecessor's connections may be read.
	inputContext context.Context
	discardInput context.CancelFunc
}

// findPredecessor returns nil unless options.TakesOver is set and a router serves options.ListenAddress. It completes
// options.ClusterID, because the connections must stay with their cluster.
func findPredecessor(options *Options) (*predecessor, error) {
	address, err := net.ResolveTCPAddr("tcp", options.ListenAddress)
	if err != nil || !options.TakesOver {
		return nil, err
	}
	p := new(predecessor)
	if p.channel, err = takeover.Dial(address); p.channel == nil {
		return nil, err
	}
	p.inputContext, p.discardInput = context.WithCancel(context.Background())
	p.channel.SetDeadline(time.Now().Add(takeover.Timeout))
	if err := p.receiveOffer(options); err != nil {
		p.sockets.close()
		return nil, errors.Join(p.explainFailure(err), p.channel.Close())
	}
	return p, nil
}

func (p *predecessor) explainFailure(err error) error {
	return fmt.Errorf("cannot take over from process %d, which keeps its clients: %w", p.channel.PeerPID, err)
}

func (p *predecessor) receiveOffer(options *Options) error {
	files, err := p.channel.Receive(&p.offer)
	if err != nil {
		return err
	}
	defer takeover.CloseFiles(files)
	switch offered := p.offer.ClusterID; {
	case p.offer.Version != takeover.Version:
		return fmt.Errorf("its takeover protocol has version %d, expected %d", p.offer.Version, takeover.Version)
	case p.offer.Refusal != "":
		return errors.New(p.offer.Refusal)
	case options.ClusterID == "":
		options.ClusterID = offered
	case offered != "" && offered != options.ClusterID:
		return fmt.Errorf("its cluster ID is %.64q, expected %.64q", offered, options.ClusterID)
	}
	var errs [3]error
	p.sockets.successors, errs[0] = openListener[*net.UnixListener](files, 0)
	p.sockets.clients, errs[1] = openListener[*net.TCPListener](files, 1)
	if options.HTTPAddress != "" && options.HTTPAddress == p.offer.HTTPAddress {
		p.sockets.http, errs[2] = openListener[*net.TCPListener](files, 2)
	}
	return errors.Join(errs[:]...)
}

func openListener[T net.Listener](files []*os.File, index int) (listener T, err error) {
	if index >= len(files) {
		return listener, fmt.Errorf("the offer has %d sockets, expected at least %d", len(files), index+1)
	}
	opened, err := net.FileListener(files[index])
	listener, ok := opened.(T)
	if err == nil && !ok {
		err = errors.Join(fmt.Errorf("socket %d is a %T, expected a %T", index, opened, listener), opened.Close())
	}
	return listener, err
}

// prepareTakeover returns nil once the router can serve the predecessor's users without a delay.
func (r *Router) prepareTakeover(ctx context.Context, p *predecessor, limits *clientlistener.Limits) error {
	if count, limit := p.offer.ConnectionCount, limits.GetIdentifiedLimit(); count > limit {
		return fmt.Errorf("it has %d connections, but this router's open file limit admits %d", count, limit)
	}
	ctx, cancel := context.WithTimeout(ctx, takeover.Timeout/2)
	defer cancel()
	if !waitUntil(ctx, func() bool { return r.service.GetState() != nil && r.pool.getActiveNode() != nil }) {
		return fmt.Errorf("this router reaches no node: %w", *r.pool.lastFailure.Load())
	}
	r.backupNodes.addEntries(p.offer.BackupNodes...)
	var logins errgroup.Group
	logins.SetLimit(loginSlotCount)
	for _, login := range p.offer.Logins {
		logins.Go(func() error {
			_, err := r.resumeLogin(ctx, login)
			return err
		})
	}
	return logins.Wait()
}

// resumeLogin returns the anonymous identity for a login that is no longer valid.
func (r *Router) resumeLogin(ctx context.Context, login takeover.Login) (auth.Identity, error) {
	if login.User == "" {
		return auth.Identity{}, nil
	}
	if l := r.findLogin(credentials{login.User, string(login.Password)}); l != nil {
		return l.getIdentity(), nil
	}
	identity, err := r.authenticate(ctx, login.User, string(login.Password))
	if err != nil && !hasCode(err, api.CodeNoAuth) {
		return identity, fmt.Errorf("log in as user %q: %w", login.User, err)
	}
	return identity, nil
}

// importConnections returns once the router serves all connections that the predecessor has sent in time. It fails
// only if the predecessor has dismissed it.
func (r *Router) importConnections(p *predecessor, listener *clientlistener.Listener) error {
	var imports sync.WaitGroup
	defer imports.Wait()
	p.deadline = time.Now().Add(takeover.Timeout)
	p.channel.SetDeadline(p.deadline)
	_ = p.channel.Send(takeover.Ready{}) // After a failure, Receive shows whether the predecessor has chosen another process.
	var err error
	count := 0
	for err == nil {
		var message takeover.Connection
		var files []*os.File
		if files, err = p.channel.Receive(&message); len(files) > 0 {
			count++
			takeover.CloseFiles(files[1:]) // Release 0.4.0 adds shared memory to a TLS connection.
			if accepted := listener.Adopt(files[0], message.Address); accepted != nil {
				imports.Go(func() { r.importConnection(p, accepted, &message) })
			}
		}
		if message.Refusal != "" {
			return p.explainFailure(errors.New(message.Refusal))
		}
		if message.IsSuperseded {
			return takeover.ErrSuperseded
		}
	}
	_ = p.channel.Close()
	if errors.Is(err, io.EOF) {
		r.logger.Info("took over from another router", "pid", p.channel.PeerPID, "connections", count)
	} else {
		r.logger.Warn("the takeover is incomplete", "pid", p.channel.PeerPID, "connections", count, "error", err)
	}
	return nil
}

func (r *Router) importConnection(p *predecessor, accepted *clientlistener.Conn, message *takeover.Connection) {
	identity, err := r.resumeLogin(accepted.Context, message.Login)
	if err != nil || p.inputContext.Err() != nil || time.Now().After(p.deadline) {
		_ = accepted.Close()
		return
	}
	r.server.ImportConnection(accepted, message.ConnectionState, identity)
}
