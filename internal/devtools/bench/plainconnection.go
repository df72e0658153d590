package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"net"
	"strconv"

	"github.com/tervola/quorate/internal/codec/resp"
)

// plainConnection is a blocking connection without a handshake, retries or timeouts. Unlike a stream, it can send
// nothing at all, or bytes that are no command.
type plainConnection struct {
	net.Conn
	replies *resp.Reader
}

// dialPlain returns a connection that closes when ctx ends.
func dialPlain(ctx context.Context, address string) (*plainConnection, error) {
	socket, err := (&net.Dialer{Control: prepareSocket}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return &plainConnection{socket, resp.NewReader(socket, 32<<10)}, nil
}

func (c *plainConnection) sendCommand(arguments []string) error {
	_, err := c.Write(resp.AppendCommand(nil, arguments...))
	return err
}

// runCommand returns an error reply as an error. The reply is valid until the next call.
func (c *plainConnection) runCommand(arguments ...string) (resp.Value, error) {
	if err := c.sendCommand(arguments); err != nil {
		return resp.Value{}, err
	}
	reply, err := c.replies.ReadValue()
	if reply.Type == resp.TypeError {
		err = errors.New(reply.GetText())
	}
	return reply, err
}

// logIn does nothing if user is empty.
func (c *plainConnection) logIn(user string) (err error) {
	if user != "" {
		_, err = c.runCommand("AUTH", user, testPassword)
	}
	return err
}

// readChanges waits for a change of table, and returns the next cursor.
func (c *plainConnection) readChanges(cursor, table string) (string, error) {
	reply, err := c.runCommand("CHANGES", cursor, "TABLE", table, "BLOCK", "30000")
	return reply.GetField("next").GetText(), err
}

// discardReply skips one RESP2 reply. Decoding large replies on a thousand connections would make this
// process the bottleneck.
func discardReply(source *bufio.Reader) (isError bool, err error) {
	for remainingCount := 1; remainingCount > 0 && err == nil; remainingCount-- {
		var line []byte
		if line, err = source.ReadSlice('\n'); err != nil || line[0] == '-' {
			return true, err
		}
		length, _ := strconv.Atoi(string(bytes.TrimSpace(line[1:]))) // Only arrays and strings have one.
		if line[0] == '*' {
			remainingCount += length
		} else if line[0] == '$' && length >= 0 {
			_, err = source.Discard(length + len("\r\n"))
		}
	}
	return false, err
}
