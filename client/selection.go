package client

import (
	"context"
	"encoding/json"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/resp"
)

// A node that is cut off refuses data commands, so they move on by themselves. But it answers reports from its own
// outdated state, and cannot commit an administrative change. So those prefer a node that reaches the write leader.

const (
	// headStart is how long only the current node is asked.
	headStart = 250 * time.Millisecond
	// selectionTimeout is what a cluster without a leader adds to an administrative call.
	selectionTimeout = time.Second
)

// nodeReply is the answer of the node that follows the current one by offset, in Options.Addresses.
type nodeReply struct {
	offset uint64
	value  resp.Value
	err    error
}

// askNodes runs query, which has no effect. It passes the successful replies to acceptReply until that returns true,
// and asks every other node too unless that happens within headStart. It returns an error only if no node has replied.
func (c *Client) askNodes(ctx context.Context, query command, acceptReply func(nodeReply) bool) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	generation, nodeCount := c.pool.generation.Load(), uint64(len(c.options.Addresses))
	replies := make(chan nodeReply, nodeCount)
	go func() {
		value, err := c.runCommand(ctx, new(query))
		replies <- nodeReply{0, value, err}
	}()
	for offset := uint64(1); offset < nodeCount; offset++ {
		go func() {
			reply := nodeReply{offset: offset, err: context.Canceled}
			if sleep.For(ctx, headStart) {
				reply.value, reply.err = c.askNode(ctx, generation+offset, query)
			}
			replies <- reply
		}()
	}
	hasReply := false
	for range nodeCount {
		switch reply := <-replies; {
		case reply.err == nil && acceptReply(reply):
			return nil
		case reply.err == nil:
			hasReply = true
		case reply.offset == 0 && isPermanent(reply.err):
			return reply.err
		case reply.offset == 0:
			err = reply.err
		}
	}
	if hasReply {
		return nil
	}
	return err
}

func (c *Client) askNode(ctx context.Context, generation uint64, query command) (resp.Value, error) {
	connection, err := c.pool.dialNode(ctx, generation)
	if err != nil {
		return resp.Value{}, err
	}
	defer connection.fail(errRetired)
	query.replyTimeout = c.options.ReplyTimeout
	value, _, err := connection.sendCommand(ctx, &query)
	return value, err
}

// selectNode moves to a node that reaches the write leader, if there is one. Otherwise the caller's command runs
// nevertheless, since it may be the one that restores a leader.
func (c *Client) selectNode(ctx context.Context) {
	if len(c.options.Addresses) == 1 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, selectionTimeout)
	defer cancel()
	generation := c.pool.generation.Load()
	_ = c.askNodes(ctx, *newCommand("POSITION"), func(reply nodeReply) bool {
		c.pool.generation.CompareAndSwap(generation, generation+reply.offset)
		return true
	})
}

// GetStatus describes the cluster as a node that reaches the write leader sees it. If none of Options.Addresses does,
// it succeeds too, and prefers a view whose StateUnknown is false.
func (c *Client) GetStatus(ctx context.Context) (best Status, err error) {
	var decodeErr error
	hasStatus := false
	err = c.askNodes(ctx, *newCommand("ADMIN", api.AdminStatus), func(reply nodeReply) bool {
		var status Status
		decodeErr = json.Unmarshal(reply.value.Bytes, &status)
		if decodeErr == nil && (!hasStatus || isBetterView(&status, &best)) {
			best = status
			hasStatus = true
		}
		return best.Leader != ""
	})
	if err == nil && !hasStatus {
		err = newInvalidError("invalid reply to %s: %v", api.AdminStatus, decodeErr)
	}
	return best, err
}

func isBetterView(status, other *Status) bool {
	if status.StateUnknown != other.StateUnknown {
		return other.StateUnknown
	}
	return status.Leader != "" || status.Epoch > other.Epoch
}
