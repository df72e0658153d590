package router_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// httpClient sends each request once, with the password of createUsers unless user is empty.
type httpClient struct {
	t             *testing.T
	transport     http.Transport
	address, user string
	dialCount     int
}

func (c *httpClient) sendRequest(path string, body io.Reader) (status int, reply map[string]any) {
	c.t.Helper()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		if !info.Reused {
			c.dialCount++
		}
	}}
	ctx := httptrace.WithClientTrace(c.t.Context(), trace)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+c.address+"/v1/"+path, body)
	require.NoError(c.t, err)
	if c.user != "" {
		request.SetBasicAuth(c.user, "secret")
	}
	response, err := c.transport.RoundTrip(request)
	require.NoError(c.t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	require.NoError(c.t, json.Unmarshal(text, &reply), string(text))
	return response.StatusCode, reply
}

func (c *httpClient) requireStatus(expected int, path, body string) map[string]any {
	c.t.Helper()
	status, reply := c.sendRequest(path, strings.NewReader(body))
	require.Equal(c.t, expected, status, reply)
	return reply
}

func TestHTTPClientOfARouterRidesThroughAFailover(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", RouterCount: 1})
	c := &httpClient{t: t, address: cluster.GetManifest().Routers[0].HTTPAddress}
	const add = `{"table": "sailings", "key": "s", "delta": 1, "id": "%d"}`
	leader := c.requireStatus(http.StatusOK, "add", fmt.Sprintf(add, 1))["leader"].(string)
	require.NoError(t, cluster.InjectFault("pause", leader))
	receipt := c.requireStatus(http.StatusOK, "add", fmt.Sprintf(add, 2))
	require.NotEqual(t, leader, receipt["leader"])
	require.Equal(t, "2", c.requireStatus(http.StatusOK, "get", `{"table": "sailings", "key": "s"}`)["value"])

	// The first body has no length, and the second exceeds what waits for a login.
	value := strings.Repeat("timber ", 100_000)
	put := fmt.Sprintf(`{"table": "bookings", "key": "k", "value": {"cargo": %q}}`, value)
	for _, body := range []io.Reader{io.MultiReader(strings.NewReader(put)), strings.NewReader(put)} {
		c.transport.CloseIdleConnections()
		c.dialCount = 0
		status, reply := c.sendRequest("put", body)
		require.Equal(t, http.StatusOK, status, reply)
		row := c.requireStatus(http.StatusOK, "get", `{"table": "bookings", "key": "k", "as_json": true}`)
		require.Equal(t, map[string]any{"cargo": value}, row["value"])
		require.Equal(t, 1, c.dialCount)
	}
	page := c.requireStatus(http.StatusOK, "changes", `{"position": "0:0", "table": "sailings", "block_ms": 30000}`)
	require.NotEmpty(t, page["changes"])
}

func TestRouterRejectsTheCursorOfAnotherIndex(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1}
	c := &httpClient{t: t, address: clustertest.StartCluster(t, options).GetManifest().Routers[0].HTTPAddress}
	for _, name := range []string{"teu", "price"} {
		c.requireStatus(http.StatusOK, "put", `{"table": "bookings", "key": "`+name+`", "value": {"teu": 1, "price": 2}}`)
		c.requireStatus(http.StatusOK, "admin/index.create", `{"table": "bookings", "name": "`+name+`", "fields": ["/`+name+`"]}`)
	}
	var page map[string]any
	require.Eventually(t, func() bool {
		_, page = c.sendRequest("query", strings.NewReader(`{"table": "bookings", "index": "price", "limit": 1}`))
		return page["next"] != nil
	}, time.Minute, 10*time.Millisecond)
	const query = `{"table": "bookings", "index": %q, "cursor": %q}`
	require.Len(t, c.requireStatus(http.StatusOK, "query", fmt.Sprintf(query, "price", page["next"]))["rows"], 1)
	c.requireStatus(http.StatusBadRequest, "query", fmt.Sprintf(query, "teu", page["next"]))
}

func TestHTTPThroughARouterHasOnlyTheUsersRights(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1}
	manifest := clustertest.StartCluster(t, options).GetManifest()
	root := createUsers(t, manifest.Nodes[0].ClientAddress)
	c := &httpClient{t: t, address: manifest.Routers[0].HTTPAddress}
	const put = `{"table": "bookings", "key": "k", "value": "v"}`
	for _, c.user = range []string{"", "nobody"} {
		c.requireStatus(http.StatusUnauthorized, "put", put)
	}
	c.user = "app"
	c.requireStatus(http.StatusOK, "put", put)
	c.requireStatus(http.StatusForbidden, "get", `{"table": "sailings", "key": "k"}`)
	c.requireStatus(http.StatusForbidden, "admin/table.create", `{"name": "t"}`)
	requireSuccess(t, root, `ADMIN user.drop '{"name": "app"}'`)
	c.requireStatus(http.StatusUnauthorized, "put", put)
}

// A request without a login must not keep the memory of a connection in the HTTP server.
func TestRouterEndsADeniedHTTPRequestThatNeverSendsItsBody(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1}
	manifest := clustertest.StartCluster(t, options).GetManifest()
	for _, line := range []string{"POST /v1/put", "POST /v1/unknown"} {
		connection := dialAddress(t, manifest.Routers[0].HTTPAddress)
		_, err := fmt.Fprint(connection, line, " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Basic YTpi\r\n",
			"Transfer-Encoding: chunked\r\n\r\n")
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(30*time.Second)))
		_, err = io.Copy(io.Discard, connection)
		require.NoError(t, err)
	}
}

func TestRevocationEndsAWaitingHTTPReadOfARouter(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", RouterCount: 1, Settings: []string{"lease=4s"}})
	manifest := cluster.GetManifest()
	createUsers(t, manifest.Routers[0].ClientAddress)
	c := &httpClient{t: t, address: manifest.Routers[0].HTTPAddress, user: "app"}
	leader := c.requireStatus(http.StatusOK, "put", `{"table": "bookings", "key": "k", "value": "v", "scope": "all"}`)["leader"]
	nodes := manifest.GetDataNodes()
	replica := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name != leader })]
	leaderNode := nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == leader })]
	root, writer := dialAddress(t, leaderNode.ClientAddress), dialAddress(t, leaderNode.ClientAddress)
	require.NoError(t, cluster.InjectFault("pause", replica.Name))
	requireSuccess(t, root, "AUTH root secret")
	requireSuccess(t, writer, "AUTH root secret")
	_, err := fmt.Fprint(writer, `PUT bookings k later SCOPE "ALL CLUSTER ABORT ON (timeout=60s)"`+"\r\n")
	require.NoError(t, err)

	statuses := make(chan int)
	go func() {
		// The first read that follows the write waits for it.
		status := http.StatusOK
		for status == http.StatusOK {
			status, _ = c.sendRequest("get", strings.NewReader(`{"table": "bookings", "key": "k"}`))
		}
		statuses <- status
	}()
	time.Sleep(500 * time.Millisecond)
	requireSuccess(t, root, `ADMIN user.alter '{"name": "app", "rights": {"bookings": "none"}}'`)
	select {
	case status := <-statuses:
		require.Contains(t, []int{http.StatusServiceUnavailable, http.StatusForbidden}, status)
	case <-time.After(30 * time.Second):
		require.Fail(t, "the read still waits")
	}
	c.requireStatus(http.StatusForbidden, "get", `{"table": "bookings", "key": "k"}`)
}
