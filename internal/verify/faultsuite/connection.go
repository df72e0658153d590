package faultsuite

import (
	"context"
	"fmt"
	"net"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

const (
	dialTimeout = 2 * time.Second
	// replyTimeout exceeds the time for which a gateway holds a request during a failover.
	replyTimeout = 10 * time.Second
	// A connection with shortReplyTimeout abandons attempts in a paused node, and resends them elsewhere.
	shortReplyTimeout = 700 * time.Millisecond
	readBufferBytes   = 4096
)

// connection sends each request exactly once, unlike package client, so that the history holds every attempt.
type connection struct {
	run          *Run
	id           uint32
	user         *user
	replyTimeout time.Duration
	// gateway is the index in Run.gateways of what socket is, or will be, connected to.
	gateway int
	socket  net.Conn
	reader  *resp.Reader
	buffer  []byte
	// snapshot is the last one that the connection has taken.
	snapshot string
}

// ensureConnected tries each node at most once.
func (c *connection) ensureConnected(ctx context.Context) bool {
	nodes := c.run.gateways
	for attempt := 0; c.socket == nil && attempt < len(nodes); attempt++ {
		if c.dialNode(ctx, nodes[c.gateway].Address, &c.run.options.Client) != nil {
			c.switchGateway()
		}
	}
	return c.socket != nil
}

func (c *connection) dialNode(ctx context.Context, address string, options *client.Options) (err error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	c.socket, err = dial.Open(ctx, address, dial.Options{TLS: options.TLS}, dial.CompleteTLS)
	if err != nil {
		return err
	}
	c.reader = resp.NewReader(c.socket, readBufferBytes)
	if c.user.name == "" {
		return nil
	}
	if err := c.sendBytes(resp.AppendCommand(nil, "AUTH", c.user.name, c.user.password)); err != nil {
		return err
	}
	reply, err := c.reader.ReadValue()
	if reply.Type == resp.TypeError {
		return fmt.Errorf("authenticate: %s", reply.Bytes)
	}
	return err
}

func (c *connection) sendBytes(data []byte) error {
	if err := c.socket.SetDeadline(time.Now().Add(c.replyTimeout)); err != nil {
		return err
	}
	_, err := c.socket.Write(data)
	return err
}

// switchGateway closes the socket, if any, and selects the next node.
func (c *connection) switchGateway() {
	if c.socket != nil {
		_ = c.socket.Close()
	}
	c.socket = nil
	c.gateway = (c.gateway + 1) % len(c.run.gateways)
	if c.run.options.UsesOnlyRouters {
		c.gateway = max(c.gateway, len(c.run.environment.Nodes))
	}
}

// exchangeBatch pipelines requests on the open socket, fills in their replies and records them.
func (c *connection) exchangeBatch(requests []historycheck.Record) {
	c.buffer = c.buffer[:0]
	for i := range requests {
		c.buffer = c.run.codec.appendRequest(c.buffer, &requests[i], c.snapshot)
	}
	start := c.run.getElapsed()
	err := c.sendBytes(c.buffer)
	for i := range requests {
		record := &requests[i]
		record.Connection = c.id
		var reply resp.Value
		if err == nil {
			reply, err = c.reader.ReadValue()
		}
		record.Gateway, record.Start, record.End, record.Result = uint8(
			c.gateway), start, c.run.getElapsed(), historycheck.Disconnected
		if err == nil {
			c.run.codec.decodeReply(record, reply)
		}
		if record.Kind == historycheck.Snapshot {
			c.snapshot = reply.GetField("snapshot").GetText()
		}
		c.run.recorder.Append(record)
		c.run.observer.observeReply(record, reply)
		c.run.unsafeWrites.observeReply(record, c.user.name, len(c.run.environment.Nodes))
	}
	if err != nil {
		c.switchGateway()
	}
}
