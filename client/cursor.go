package client

import (
	"context"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
)

// readFromOtherNode serves a query whose cursor precedes the log of the current node. The other calls stay there.
func (c *Client) readFromOtherNode(ctx context.Context, query ChangesQuery) (resp.Value, error) {
	if address := c.fallbackAddress.Load(); address != nil {
		if reply, err := c.runOnAddress(ctx, *address, newChangesCommand(query)); err == nil {
			return reply, nil
		}
		c.fallbackAddress.CompareAndSwap(address, nil)
	}
	probe := query
	probe.Limit = 1
	probe.Block = 0
	search := cursor.Search{After: query.After, Consumer: query.Consumer, Seeds: c.options.Addresses}
	search.Probe = func(ctx context.Context, address string) error {
		_, err := c.runOnAddress(ctx, address, newChangesCommand(probe))
		return unwrapReply(err)
	}
	status, _ := c.GetStatus(ctx) // Without the members, the search does not claim that no node has the cursor.
	for _, node := range status.Nodes {
		if node.Role == "data" {
			search.Members = append(search.Members, node.ClientAddress)
		}
	}
	address, failure := search.FindNode(ctx)
	if failure != nil {
		return resp.Value{}, parseErrorReply(failure.FormatReply())
	}
	c.fallbackAddress.Store(&address)
	return c.runOnAddress(ctx, address, newChangesCommand(query))
}

// runOnAddress makes one attempt, on a connection whose failure does not move the pool.
func (c *Client) runOnAddress(ctx context.Context, address string, command *command) (resp.Value, error) {
	connection, err := c.pool.dialConnection(ctx, address, noGeneration)
	if err != nil {
		return resp.Value{}, err
	}
	defer connection.fail(errRetired)
	command.replyTimeout += c.options.ReplyTimeout
	reply, _, err := connection.sendCommand(ctx, command)
	return reply, err
}
