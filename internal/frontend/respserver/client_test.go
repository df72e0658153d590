package respserver_test

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

const (
	testTimeout     = time.Minute
	expectedReceipt = "[position 3:1042 rule ANY 2 CLUSTER degraded :1 reason monitor confirmed_by a1,a2 at_risk :0 leader a1 results [] replayed :0]"
)

type testClient struct {
	net.Conn
	t      testing.TB
	reader *resp.Reader
}

func dialNode(t testing.TB, node *respservertest.Node) *testClient {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", node.Address)
	require.NoError(t, err)
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	t.Cleanup(func() { _ = connection.Close() })
	return newTestClient(t, connection)
}

func newTestClient(t testing.TB, connection net.Conn) *testClient {
	return &testClient{connection, t, resp.NewReader(connection, 512)}
}

func (c *testClient) sendText(text string) {
	_, err := c.Write([]byte(text))
	require.NoError(c.t, err)
}

func (c *testClient) readReply() string {
	c.t.Helper()
	value, err := c.reader.ReadValue()
	require.NoError(c.t, err)
	return formatValue(value)
}

func (c *testClient) runInline(line string) string {
	c.t.Helper()
	c.sendText(line + "\r\n")
	return c.readReply()
}

func (c *testClient) runCommand(arguments ...string) string {
	c.t.Helper()
	c.sendText(string(resp.AppendCommand(nil, arguments...)))
	return c.readReply()
}

func (c *testClient) requireEOF() {
	c.t.Helper()
	_, err := c.reader.ReadValue()
	require.EqualError(c.t, err, "EOF")
}

func formatValue(value resp.Value) string {
	var elements []string
	for _, element := range value.Elements {
		elements = append(elements, formatValue(element))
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

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}
