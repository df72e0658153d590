// Package feed_test checks the change feed and the booking service against clusters of real processes.
package feed_test

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

type fixture struct {
	*devcluster.Cluster
	t         *testing.T
	addresses []string
	database  *client.Client
}

func startFixture(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	options.Groups = "a=3"
	options.NoWitness = true
	f := &fixture{Cluster: clustertest.StartCluster(t, options), t: t}
	for _, node := range f.GetManifest().GetDataNodes() {
		f.addresses = append(f.addresses, node.ClientAddress)
	}
	f.database = clustertest.NewClient(t, client.Options{Addresses: f.addresses})
	return f
}

func (f *fixture) getRouterAddress() string { return f.GetManifest().Routers[0].ClientAddress }

// listNodes returns the leader and the other data nodes.
func (f *fixture) listNodes() (leader devcluster.Node, replicas []devcluster.Node) {
	f.t.Helper()
	nodes, index := f.GetManifest().GetDataNodes(), -1
	f.waitUntil("the cluster has a leader", func() bool {
		status, _ := f.database.GetStatus(f.t.Context())
		index = slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == status.Leader })
		return index >= 0
	})
	return nodes[index], slices.Concat(nodes[:index], nodes[index+1:])
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(f.t, time.Now().Before(deadline), "timed out waiting until %s", description)
	}
}

func (f *fixture) commitOperations(operations ...client.Operation) client.Position {
	f.t.Helper()
	receipt, err := f.database.Commit(f.t.Context(), client.WriteOptions{Scope: "majority"}, operations...)
	require.NoError(f.t, err)
	return receipt.Position
}

func (f *fixture) putKey(key string) client.Position {
	f.t.Helper()
	return f.commitOperations(client.Put("bookings", key, []byte("value")))
}

// requireKeys reads one page, and returns its Next.
func (f *fixture) requireKeys(database *client.Client, query client.ChangesQuery, expected ...string) client.Position {
	f.t.Helper()
	if len(expected) > 0 {
		query.Block = waitTimeout
	}
	page, err := database.GetChanges(f.t.Context(), query)
	require.NoError(f.t, err)
	var keys []string
	for _, change := range page.Changes {
		keys = append(keys, change.Key)
	}
	require.Equal(f.t, expected, keys)
	return page.Next
}

func (f *fixture) newCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(f.t.Context(), clustertest.GetExecutable(), arguments...)
	command.Env = append(os.Environ(), "QUORATE_ADDR="+strings.Join(f.addresses, ","))
	return command
}

func (f *fixture) runCommand(arguments ...string) string {
	f.t.Helper()
	output, err := f.newCommand(arguments...).CombinedOutput()
	require.NoError(f.t, err, string(output))
	return string(output)
}

func (f *fixture) sendRESP(address, line string) resp.Value {
	f.t.Helper()
	socket, err := new(net.Dialer).DialContext(f.t.Context(), "tcp", address)
	require.NoError(f.t, err)
	defer func() { _ = socket.Close() }()
	require.NoError(f.t, socket.SetDeadline(time.Now().Add(waitTimeout)))
	_, err = socket.Write(resp.AppendCommand(nil, strings.Fields(line)...))
	require.NoError(f.t, err)
	reply, err := resp.NewReader(socket, 4096).ReadValue()
	require.NoError(f.t, err)
	return reply
}

func (f *fixture) sendHTTP(method, url, body string) (statusCode int, reply string) {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), method, "http://"+url, strings.NewReader(body))
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return response.StatusCode, string(data)
}

func decodeJSON[T any](t *testing.T, text string) (decoded T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &decoded), text)
	return decoded
}
