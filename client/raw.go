package client

import (
	"context"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	jsonv1 "github.com/go-json-experiment/json/v1"

	"github.com/tervola/quorate/internal/api"
)

// RunAdminOperation sends an ADMIN operation with argument in JSON, at most once, and returns the reply's bytes.
func (c *Client) RunAdminOperation(ctx context.Context, operation string, argument any) ([]byte, error) {
	command := &command{hasEffect: true, replyTimeout: adminTimeout}
	err := command.appendAdmin(operation, argument)
	if err != nil {
		return nil, err
	}
	// The other operations of a backup must stay on the node where it began.
	if operation == api.AdminBackupBegin {
		c.selectNode(ctx)
	}
	reply, err := c.runCommand(ctx, command)
	return reply.Bytes, err
}

// appendAdmin fails for invalid UTF-8, which encoding/json would replace, and so change a name or a password.
func (c *command) appendAdmin(operation string, argument any) error {
	body, err := json.Marshal(argument, jsonv1.DefaultOptionsV1(), jsontext.AllowInvalidUTF8(false))
	if err != nil {
		return newInvalidError("invalid argument of %s: %v", operation, err)
	}
	c.appendText("ADMIN", operation, string(body))
	return nil
}
