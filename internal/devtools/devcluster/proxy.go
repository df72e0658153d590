package devcluster

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/transport"
)

const (
	proxyBufferBytes = 128 << 10
	// A shaped direction has at most maxDelayedChunks of shapedChunkBytes in transit: 16 MiB.
	shapedChunkBytes = 16 << 10
	maxDelayedChunks = 1024
	acceptBackoff    = 20 * time.Millisecond
)

// startProxies serves each node's dial address. The handshake tells the proxy which node has dialled.
func (c *Cluster) startProxies(listeners []net.Listener) {
	for i, listener := range listeners {
		c.servers.Go(func() { c.network.serveProxy(c.ctx, listener, c.config.Nodes[i]) })
	}
}

func (n *network) serveProxy(ctx context.Context, listener net.Listener, target config.Node) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		switch client, err := listener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			time.Sleep(acceptBackoff)
		default:
			connections.Go(func() { n.proxyConnection(ctx, client, target) })
		}
	}
}

// proxyConnection reports a failure as a network does, by closing the connection.
func (n *network) proxyConnection(ctx context.Context, client net.Conn, target config.Node) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = client.Close() })
	var handshake bytes.Buffer
	caller, channel, err := transport.ReadCaller(io.TeeReader(client, &handshake))
	if err != nil {
		return
	}
	if _, blockedUntil := n.getConditions(route{caller, target.Name, channel, false}); blockedUntil != nil {
		_, _ = io.Copy(io.Discard, client) // Like a dropped SYN: silence until the dialer gives up.
		return
	}
	reader := bufio.NewReader(client)
	server, err := dialWhileConnected(ctx, client, reader, target.PeerAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	var reverse sync.WaitGroup
	reverse.Go(func() {
		n.forwardBytes(ctx, route{caller, target.Name, channel, true}, server, client)
		cancel()
	})
	n.forwardBytes(ctx, route{caller, target.Name, channel, false}, io.MultiReader(&handshake, reader), server)
	cancel()
	reverse.Wait()
}

// dialWhileConnected dials address, and gives up when client, which reader buffers, disconnects. Once the accept
// backlog of a paused node is full, a dial lasts for minutes, while its peers start several attempts a second.
func dialWhileConnected(ctx context.Context, client net.Conn, reader *bufio.Reader, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var watcher sync.WaitGroup
	watcher.Go(func() {
		if _, err := reader.Peek(1); err != nil {
			cancel()
		}
	})
	server, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	// The deadline ends Peek. Setting it fails only on a closed connection, which the next read reports.
	_ = client.SetReadDeadline(time.Now())
	watcher.Wait()
	_ = client.SetReadDeadline(time.Time{})
	return server, err
}

type delayedChunk struct {
	data    []byte
	dueTime time.Time
}

// shaper is an io.Writer that applies a route's conditions.
type shaper struct {
	ctx     context.Context
	network *network
	route   route
	output  io.Writer
	delayed chan delayedChunk
	// delayedCount includes the chunk that is being written. While it is 0, Write may use output.
	delayedCount  atomic.Int32
	lastWriteTime time.Time
}

// forwardBytes returns when source has ended and its bytes have been delivered, or when either side fails.
func (n *network) forwardBytes(ctx context.Context, r route, source io.Reader, output io.Writer) {
	group, ctx := errgroup.WithContext(ctx)
	s := &shaper{ctx: ctx, network: n, route: r, output: output, delayed: make(chan delayedChunk, maxDelayedChunks)}
	group.Go(s.deliverDelayed)
	// The struct hides WriteTo, which would ignore the buffer.
	_, _ = io.CopyBuffer(s, struct{ io.Reader }{source}, make([]byte, proxyBufferBytes))
	close(s.delayed)
	_ = group.Wait()
}

// Write implements io.Writer.
func (s *shaper) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		link, err := s.network.waitUntilOpen(s.ctx, s.route)
		if err != nil {
			return 0, err
		}
		if link == (linkConditions{}) && s.delayedCount.Load() == 0 {
			_, err = s.output.Write(rest)
			return len(data), err
		}
		size := min(len(rest), shapedChunkBytes)
		if err := s.delayChunk(link, rest[:size]); err != nil {
			return 0, err
		}
		rest = rest[size:]
	}
	return len(data), nil
}

func (s *shaper) delayChunk(link linkConditions, data []byte) error {
	for _, limiter := range link.limiters {
		if limiter == nil {
			continue
		}
		if err := limiter.WaitN(s.ctx, len(data)); err != nil {
			return err
		}
	}
	now := time.Now()
	chunk := delayedChunk{slices.Clone(data), now.Add(link.drawDelay(len(data), now.Sub(s.lastWriteTime)))}
	s.lastWriteTime = now
	s.delayedCount.Add(1)
	select {
	case s.delayed <- chunk:
		return nil
	case <-s.ctx.Done():
		return s.ctx.Err()
	}
}

func (s *shaper) deliverDelayed() error {
	for chunk := range s.delayed {
		if delay := time.Until(chunk.dueTime); delay > 0 {
			select {
			case <-time.After(delay):
			case <-s.ctx.Done():
			}
		}
		if _, err := s.output.Write(chunk.data); err != nil {
			return err
		}
		s.delayedCount.Add(-1)
	}
	return nil
}
