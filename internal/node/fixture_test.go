package node_test

import (
	"context"
	"crypto/sha3"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/loopback/loopbacktest"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 20 * time.Millisecond
	// rowCount rows of about 1 KB span several log segments.
	rowCount = 200
)

// testNode is a node that runs in the test's process, on real sockets and files.
type testNode struct {
	t       *testing.T
	options node.Options
	member  metadata.Member
	cancel  context.CancelFunc
	// result is nil while the node is not running.
	result chan error
	// If user is set, each command is preceded by AUTH.
	user, password string
}

// configureNodes returns stopped nodes with the given names. Names that start with "w" are witnesses.
func configureNodes(t *testing.T, names ...string) (nodes []*testNode) {
	members := make([]metadata.Member, len(names))
	for i, name := range names {
		member := &members[i]
		*member = metadata.Member{Name: name, Group: name[:1], Role: metadata.NewRole(name[0] == 'w', false)}
		for _, address := range []*string{&member.PeerAddress, &member.ClientAddress, &member.HTTPAddress} {
			*address = loopbacktest.ReserveAddress(t)
		}
		n := &testNode{t: t, member: *member, options: node.Options{
			Name: name, Members: members, DataDirectory: t.TempDir(), Engine: engine.DefaultOptions(), DiskReserveBytes: 1 << 20,
			Logger: slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
		}}
		n.options.Log.SegmentBytes = 256 << 10
		nodes = append(nodes, n)
	}
	t.Cleanup(func() { stopNodes(nodes...) })
	return nodes
}

func getInitOptions(nodes []*testNode) node.InitOptions {
	return node.InitOptions{
		Members: nodes[0].options.Members, Tables: []metadata.Table{{Name: "bookings", DefaultScope: "majority"}},
	}
}

// startCluster starts and initializes nodes, and waits until they are ready.
func startCluster(nodes []*testNode) []*testNode {
	t := nodes[0].t
	startNodes(nodes...)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_, err := node.Initialize(ctx, getInitOptions(nodes))
	require.NoError(t, err)
	for _, n := range nodes {
		n.waitForMetric("quorate_ready", 1)
	}
	return nodes
}

func startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		ctx, cancel := context.WithCancel(context.Background())
		result, options := make(chan error, 1), n.options
		n.cancel = cancel
		n.result = result
		go func() { result <- node.Run(ctx, options) }()
	}
}

func stopNodes(nodes ...*testNode) {
	for _, n := range nodes {
		if n.result != nil {
			n.cancel()
			defer func() { require.NoError(n.t, n.waitForExit()) }()
		}
	}
}

func (n *testNode) waitForExit() error {
	result := n.result
	n.result = nil
	select {
	case err := <-result:
		return err
	case <-time.After(testTimeout):
		require.FailNow(n.t, "the node did not exit", n.member.Name)
		return nil
	}
}

// fetchPage returns status 0 if the node does not answer.
func (n *testNode) fetchPage(path string) (status int, body string) {
	request, err := http.NewRequestWithContext(n.t.Context(), http.MethodGet, "http://"+n.member.HTTPAddress+path, nil)
	require.NoError(n.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	data, _ := io.ReadAll(response.Body)
	_ = response.Body.Close()
	return response.StatusCode, string(data)
}

// getMetric returns -1 if the node has no such sample.
func (n *testNode) getMetric(sample string) float64 {
	_, body := n.fetchPage("/metrics")
	for line := range strings.Lines(body) {
		if text, found := strings.CutPrefix(line, sample+" "); found {
			value, _ := strconv.ParseFloat(strings.TrimSpace(text), 64)
			return value
		}
	}
	return -1
}

func (n *testNode) waitForMetric(sample string, minimum float64) {
	n.t.Helper()
	require.Eventually(n.t, func() bool { return n.getMetric(sample) >= minimum }, testTimeout, pollInterval, "%s on %s",
		sample, n.member.Name)
}

// waitUntilAllConfirm precedes a write under the scope "all" that follows a restart. A node is ready while it is still
// catching up, and the leader refuses such a write if the node has been behind for long.
func (n *testNode) waitUntilAllConfirm() {
	n.t.Helper()
	connection := n.connectClient()
	require.Eventually(n.t, func() bool {
		status, err := connection.GetStatus(n.t.Context())
		isBehind := func(member client.NodeStatus) bool {
			return member.Role == "data" && member.State != "leader" && member.State != "streaming"
		}
		isUnreachable := func(scope api.ScopeStatus) bool { return scope.Name == "all" && scope.Unreachable }
		return err == nil && status.Leader != "" && !slices.ContainsFunc(status.Nodes, isBehind) &&
			!slices.ContainsFunc(status.Scopes, isUnreachable)
	}, testTimeout, pollInterval)
}

// findRoles returns the write leader and one other data node.
func findRoles(nodes []*testNode) (leader, replica *testNode) {
	require.Eventually(nodes[0].t, func() bool {
		leader = nil
		replica = nil
		for _, n := range nodes {
			switch n.getMetric("quorate_is_leader") {
			case 1:
				leader = n
			case 0:
				replica = n
			}
		}
		return leader != nil
	}, testTimeout, pollInterval)
	return leader, replica
}

func (n *testNode) tryCommand(arguments ...string) (resp.Value, error) {
	return n.tryCommandWithin(testTimeout, arguments...)
}

func (n *testNode) tryCommandWithin(timeout time.Duration, arguments ...string) (resp.Value, error) {
	connection, err := new(net.Dialer).DialContext(n.t.Context(), "tcp", n.member.ClientAddress)
	if err != nil {
		return resp.Value{}, err
	}
	defer func() { _ = connection.Close() }()
	require.NoError(n.t, connection.SetDeadline(time.Now().Add(timeout)))
	if n.user != "" {
		if _, err := exchangeCommand(connection, "AUTH", n.user, n.password); err != nil {
			return resp.Value{}, err
		}
	}
	return exchangeCommand(connection, arguments...)
}

func exchangeCommand(connection net.Conn, arguments ...string) (resp.Value, error) {
	if _, err := connection.Write(resp.AppendCommand(nil, arguments...)); err != nil {
		return resp.Value{}, err
	}
	return resp.NewReader(connection, 4096).ReadValue()
}

func (n *testNode) runCommand(arguments ...string) resp.Value {
	n.t.Helper()
	value, err := n.tryCommand(arguments...)
	require.NoError(n.t, err)
	return value
}

func (n *testNode) requireSuccess(arguments ...string) resp.Value {
	n.t.Helper()
	reply := n.runCommand(arguments...)
	require.NotEqual(n.t, resp.TypeError, reply.Type, reply.GetText())
	return reply
}

func (n *testNode) connectClient() *client.Client {
	connected, err := client.New(client.Options{
		Addresses: []string{n.member.ClientAddress}, User: n.user, Password: n.password,
	})
	require.NoError(n.t, err)
	n.t.Cleanup(connected.Close)
	return connected
}

// formatRow returns an incompressible value, which is its own stored form and takes its full size in the log.
func formatRow(index int) (key, value string) {
	key = fmt.Sprintf("key-%04d", index)
	return key, string(sha3.SumSHAKE128([]byte(key), 1000))
}

// writeRows writes the rows in [start, end) under scope, and returns the last position.
func (n *testNode) writeRows(start, end int, scope string) (position string) {
	n.t.Helper()
	for index := start; index < end; index++ {
		key, value := formatRow(index)
		position = n.requireSuccess("PUT", "bookings", key, value, "SCOPE", scope).GetField("position").GetText()
	}
	return position
}
