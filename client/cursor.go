package client

import (
	"context"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
)

// readFromOtherNode serves a query whose cursor precedes the log of the current node. The other calls stay there.
func (c *Client) readFromOtherNode(ctx context.Context, query ChangesQuery) (resp.Value, error) {
	probe := query
	probe.Limit = 1
	probe.Block = 0
	search := cursor.Search{After: query.After, Consumer: query.Consumer, Seeds: c.options.Addresses}
	search.Probe = func(ctx context.Context, address string) error {
		_, err := c.runOnAddress(ctx, address, newChangesCommand(probe))
		return unwrapReply(err)
	}
	search.ListMembers = func(ctx context.Context) (members []string) {
		status, _ := c.GetStatus(ctx) // Without the members, the search does not claim that no node has the cursor.
		for _, node := range status.Nodes {
			if node.Role != "witness" {
				members = append(members, node.ClientAddress)
			}
		}
		return members
	}
	var reply resp.Value
	var fetchErr error
	failure, _ := search.FetchPage(ctx, &c.fallbackAddress, func(ctx context.Context, address string) error {
		reply, fetchErr = c.runOnAddress(ctx, address, newChangesCommand(query))
		return unwrapReply(fetchErr)
	})
	if failure != nil {
		return resp.Value{}, parseErrorReply(failure.FormatReply())
	}
	return reply, fetchErr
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
