package cli_test

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// rawHTTPConnection neither repeats a request nor notices a close before its next one.
type rawHTTPConnection struct {
	net.Conn
	t      *testing.T
	reader *bufio.Reader
}

func (r *restartableRouter) dialHTTP() rawHTTPConnection {
	connection, err := net.Dial("tcp", r.arguments[slices.Index(r.arguments, "--http")+1])
	require.NoError(r.t, err)
	r.t.Cleanup(func() { _ = connection.Close() })
	require.NoError(r.t, connection.SetDeadline(time.Now().Add(testTimeout)))
	if r.tls != nil {
		config := r.tls.Clone()
		config.ServerName = "127.0.0.1"
		connection = tls.Client(connection, config)
	}
	return rawHTTPConnection{connection, r.t, bufio.NewReader(connection)}
}

// sendRequest returns the reply's body, and whether it is the connection's last.
func (c rawHTTPConnection) sendRequest(operation, body string) (reply string, isLast bool) {
	request, err := http.NewRequest(http.MethodPost, "http://127.0.0.1/v1/"+operation, strings.NewReader(body))
	require.NoError(c.t, err)
	request.SetBasicAuth("admin", "admin-password")
	require.NoError(c.t, request.Write(c))
	response, err := http.ReadResponse(c.reader, request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.Equal(c.t, http.StatusOK, response.StatusCode, string(text))
	return string(text), response.Close
}

func TestTakeoverFailsNoHTTPRequest(t *testing.T) {
	c := startTLSCluster(t)
	c.runCommand("certs", "--config", c.getPath("cluster.toml"), "--output", c.getPath("tls"), "--router", "127.0.0.1")
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("tls=", usesTLS), func(t *testing.T) {
			r := startRestartableRouter(c, t, usesTLS)
			encodeAdd := func() string {
				return fmt.Sprintf(`{"table": "sailings", "key": "%v", "delta": 1, "id": %q}`, usesTLS, rand.Text())
			}
			// The router accepts in order, so the reply on the second connection shows that it has the first.
			unused, idle := r.dialHTTP(), r.dialHTTP()
			_, isLast := idle.sendRequest("add", encodeAdd())
			require.False(t, isLast)
			previousPID := r.pid
			r.restart()

			for _, connection := range []rawHTTPConnection{unused, idle} {
				_, isLast = connection.sendRequest("add", encodeAdd())
				require.True(t, isLast)
			}
			waitUntil(t, func() bool {
				status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", previousPID))
				require.NoError(t, err) // The test has not waited for its child yet.
				return strings.Contains(string(status), "zombie")
			})
			reply, isLast := r.dialHTTP().sendRequest("get", fmt.Sprintf(`{"table": "sailings", "key": "%v"}`, usesTLS))
			require.Contains(t, reply, `"value":"3"`)
			require.False(t, isLast)
		})
	}
}
