package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/codec/resp"
)

// connection is a RESP connection without retries. It closes when the context of dialNode ends.
type connection struct {
	net.Conn
	reader *resp.Reader
}

func dialNode(ctx context.Context, address string) (*connection, error) {
	socket, err := (&net.Dialer{Control: prepareSocket}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return &connection{socket, resp.NewReader(socket, 32<<10)}, nil
}

func (c *connection) sendCommand(arguments []string) error {
	_, err := c.Write(resp.AppendCommand(nil, arguments...))
	return err
}

func (c *connection) runCommand(arguments ...string) error {
	if err := c.sendCommand(arguments); err != nil {
		return err
	}
	reply, err := c.reader.ReadValue()
	if reply.Type == resp.TypeError {
		return errors.New(reply.GetText())
	}
	return err
}

// formatQuantile sorts latencies, and returns one quantile in milliseconds.
func formatQuantile(latencies []time.Duration, quantile float64) string {
	if len(latencies) == 0 {
		return "none"
	}
	slices.Sort(latencies)
	milliseconds := latencies[int(quantile*float64(len(latencies)-1))].Seconds() * 1000
	if milliseconds >= 10 {
		return fmt.Sprintf("%.0f", milliseconds)
	}
	return fmt.Sprintf("%.2g", milliseconds)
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
