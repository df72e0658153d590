package client

import (
	"context"
	"encoding/json"
)

// RunAdminOperation sends an ADMIN operation with argument in JSON, at most once, and returns the reply's bytes.
func (c *Client) RunAdminOperation(ctx context.Context, operation string, argument any) ([]byte, error) {
	body, err := json.Marshal(argument)
	if err != nil {
		return nil, newInvalidError("invalid argument: %v", err)
	}
	command := &command{hasEffect: true, replyTimeout: adminTimeout}
	command.appendText("ADMIN", operation, string(body))
	reply, err := c.runCommand(ctx, command)
	return reply.Bytes, err
}
