package respservertest

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
)

// Timeout bounds every wait of a test.
const Timeout = time.Minute

// Client sends commands over one connection, and fails its test at any I/O error.
type Client struct {
	net.Conn
	t      testing.TB
	Reader *resp.Reader
}

// Dial returns a Client that closes when the test ends.
func Dial(t testing.TB, node *Node) *Client {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.Address)
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(Timeout)))
	t.Cleanup(func() { _ = connection.Close() })
	return NewClient(t, connection)
}

// NewClient returns a Client on an open connection.
func NewClient(t testing.TB, connection net.Conn) *Client {
	return &Client{connection, t, resp.NewReader(connection, 512)}
}

// SendText writes text unchanged.
func (c *Client) SendText(text string) {
	_, err := c.Write([]byte(text))
	require.NoError(c.t, err)
}

// ReadReply returns the next reply, as FormatValue formats it.
func (c *Client) ReadReply() string {
	c.t.Helper()
	value, err := c.Reader.ReadValue()
	require.NoError(c.t, err)
	return FormatValue(value)
}

// RunInline returns the reply to an inline command.
func (c *Client) RunInline(line string) string {
	c.t.Helper()
	c.SendText(line + "\r\n")
	return c.ReadReply()
}

// RunCommand returns the reply to a command that is sent as an array.
func (c *Client) RunCommand(arguments ...string) string {
	c.t.Helper()
	c.SendText(string(resp.AppendCommand(nil, arguments...)))
	return c.ReadReply()
}

// RequireEOF fails the test unless the server closes the connection before any further reply.
func (c *Client) RequireEOF() {
	c.t.Helper()
	_, err := c.Reader.ReadValue()
	require.EqualError(c.t, err, "EOF")
}

// FormatValue returns value in one line.
func FormatValue(value resp.Value) string {
	var elements []string
	for _, element := range value.Elements {
		elements = append(elements, FormatValue(element))
	}
	switch value.Type {
	case resp.TypeNull:
		return "null"
	case resp.TypeError:
		return "-" + value.GetText()
	case resp.TypeInteger:
		return fmt.Sprint(":", value.Integer)
	case resp.TypeArray:
		return "[" + strings.Join(elements, " ") + "]"
	case resp.TypeMap:
		return "{" + strings.Join(elements, " ") + "}"
	default:
		return value.GetText()
	}
}

// WaitUntil fails the test unless condition becomes true within Timeout.
func WaitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, Timeout, time.Millisecond)
}
