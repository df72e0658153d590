// Package router_test checks a router's links to real nodes.
package router_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/metadata"
)

func TestMain(m *testing.M) { os.Exit(clustertest.RunTests(m)) }

func dialAddress(t *testing.T, address string) net.Conn {
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
	return connection
}

func requireSuccess(t *testing.T, connection net.Conn, line string) resp.Value {
	t.Helper()
	_, err := fmt.Fprint(connection, line, "\r\n")
	require.NoError(t, err)
	reply, err := resp.NewReader(connection, 4096).ReadValue()
	require.NoError(t, err)
	require.NotEqual(t, resp.TypeError, reply.Type, reply.GetText())
	return reply
}

// link is a router's link of the user "app", with one stream.
type link struct {
	net.Conn
	reader *bufio.Reader
	state  metadata.State
}

func startLink(t *testing.T, connection net.Conn, routerID string) *link {
	l := &link{Conn: connection}
	_, err := l.Write(resp.AppendCommand(nil, routerlink.CommandName, routerlink.Version, routerID))
	require.NoError(t, err)
	l.reader = bufio.NewReader(l)
	_, _, err = l.reader.ReadLine()
	require.NoError(t, err)
	return l
}

func openLink(t *testing.T, address, routerID string) *link {
	connection := dialAddress(t, address)
	requireSuccess(t, connection, "AUTH app secret")
	l := startLink(t, connection, routerID)
	body, err := l.readMessage(routerlink.KindState)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(body, &l.state))
	return l
}

func (l *link) readMessage(kind routerlink.Kind) ([]byte, error) {
	for {
		header, err := routerlink.ReadHeader(l.reader)
		if err != nil {
			return nil, err
		}
		if body, err := header.ReadBody(l.reader); err != nil || header.Kind == kind {
			return body, err
		}
	}
}

func (l *link) sendRequest(kind routerlink.Kind, request api.Request) ([]byte, error) {
	request.Tag = 1
	batch := forward.RequestBatch{
		Stream: forward.StreamID{Number: 1}, Epoch: l.state.Epoch, Sequence: 1, Requests: []api.Request{request},
	}
	if _, err := l.Write(routerlink.AppendMessage(nil, kind, 0, forward.EncodeRequests(&batch))); err != nil {
		return nil, err
	}
	return l.readMessage(kind)
}

func newWrite(table, value string) api.Request {
	return api.Request{
		Kind: api.KindWrite, ID: api.HashRequestID([]byte("x")), Fingerprint: 1, User: "root",
		Operations: []api.Operation{{Table: []byte(table), Key: []byte("k"), Value: []byte(value)}},
	}
}

// createUsers returns a connection of the user "root". The user "app" may write the table bookings.
func createUsers(t *testing.T, address string) net.Conn {
	root := dialAddress(t, address)
	const format = `ADMIN user.create '{"name": %q, "password": "secret", "rights": %s}'`
	requireSuccess(t, root, fmt.Sprintf(format, "root", `{"*": "admin"}`))
	requireSuccess(t, root, "AUTH root secret")
	requireSuccess(t, root, fmt.Sprintf(format, "app", `{"bookings": "write"}`))
	return root
}

func TestLinkHasOnlyTheRightsOfItsUser(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=1", NoWitness: true})
	address := cluster.GetManifest().Nodes[0].ClientAddress
	root := createUsers(t, address)

	l := openLink(t, address, "state")
	require.Equal(t, []metadata.User{{Name: "app", Rights: map[string]string{"bookings": "write"}}}, l.state.Users)
	require.Len(t, l.state.Tables, 1)
	read := api.Request{Kind: api.KindGet, Table: []byte("sailings"), Key: []byte("k"), ReplyByteLimit: 100}
	staleRead := read
	staleRead.Consistency = api.Stale
	staleRead.MaxStaleness = time.Hour
	answer, err := l.sendRequest(routerlink.KindLocalRead, staleRead)
	require.NoError(t, err)
	require.Empty(t, answer)

	for name, request := range map[string]api.Request{
		"read": read, "write": newWrite("sailings", "v"), "switchover": {Kind: api.KindSwitchover},
	} {
		answer, err := openLink(t, address, name).sendRequest(routerlink.KindBatch, request)
		require.NoError(t, err, name)
		batch, err := forward.DecodeReplies(answer)
		require.NoError(t, err, name)
		require.Equal(t, api.CodeNoPerm, batch.Responses[0].Error.Code, name)
	}

	withoutID := newWrite("bookings", "v")
	withoutID.ID = api.RequestID{}
	for name, request := range map[string]api.Request{
		"damaged header":   newWrite("bookings", "\xff\x28\xb5\x2f\xfd\xe0"),
		"unbounded read":   {Kind: api.KindGet, Table: []byte("bookings"), Key: []byte("k")},
		"write without ID": withoutID,
	} {
		_, err := openLink(t, address, name).sendRequest(routerlink.KindBatch, request)
		require.Error(t, err, name)
	}
	require.Equal(t, resp.TypeNull, requireSuccess(t, root, "GET bookings k").Type)
}

func TestDamagedValueIsRefused(t *testing.T) {
	t.Parallel()
	manifest := clustertest.StartCluster(t,
		devcluster.Options{Groups: "a=1", NoWitness: true, RouterCount: 1}).GetManifest()
	address := manifest.Nodes[0].ClientAddress
	root, l := createUsers(t, address), openLink(t, address, "damage")
	write := newWrite("bookings", "\xff\x28\xb5\x2f\xfd\x20\x05damaged")
	require.NoError(t, write.Contact.UnmarshalText(requireSuccess(t, root, "PUT bookings a v").GetField("position").Bytes))
	answer, err := l.sendRequest(routerlink.KindBatch, write)
	require.NoError(t, err)
	replies, err := forward.DecodeReplies(answer)
	require.NoError(t, err)
	require.NotNil(t, replies.Responses[0].Error)
	require.Contains(t, replies.Responses[0].Error.FormatReply(), "REFUSED a value cannot be decompressed")
	requireSuccess(t, root, "PUT bookings z v SCOPE all")
	require.Equal(t, resp.TypeNull, requireSuccess(t, root, "GET bookings k").Type)

	for _, address := range []string{address, manifest.Routers[0].ClientAddress} {
		reader := clustertest.NewClient(t, client.Options{Addresses: []string{address}, User: "root", Password: "secret"})
		var page client.ChangesPage
		require.Eventually(t, func() bool {
			page, err = reader.GetChanges(t.Context(), client.ChangesQuery{})
			return err != nil || len(page.Changes) >= 2
		}, time.Minute, 10*time.Millisecond)
		require.NoError(t, err)
		require.Len(t, page.Changes, 2)
		require.Empty(t, page.Changes[0].Error+page.Changes[1].Error)
	}

	runCommand := func(arguments ...string) (string, error) {
		command := exec.CommandContext(t.Context(), clustertest.GetExecutable(), arguments...)
		command.Env = append(os.Environ(), "QUORATE_ADDR="+address, "QUORATE_USER=root", "QUORATE_PASSWORD=secret")
		output, err := command.CombinedOutput()
		return string(output), err
	}
	backup := filepath.Join(t.TempDir(), "backup")
	for _, line := range []string{
		"verify", "backup --output " + backup, "backup verify " + backup, "range bookings", "export",
		"export --input " + backup,
	} {
		output, err := runCommand(strings.Fields(line)...)
		require.NoError(t, err, output)
	}
}

func (l *link) queryStatus(t *testing.T, query routerlink.StatusQuery) (status routerlink.Status) {
	body, err := json.Marshal(query)
	require.NoError(t, err)
	_, err = l.Write(routerlink.AppendMessage(nil, routerlink.KindStatus, 1, body))
	require.NoError(t, err)
	body, err = l.readMessage(routerlink.KindStatus)
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(body, &status))
	return status
}

func TestStatusWithoutALoginSaysNothingOfThePosition(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Groups: "a=1", NoWitness: true, Settings: []string{"request_id_retention=2s"}}
	address := clustertest.StartCluster(t, options).GetManifest().Nodes[0].ClientAddress
	root := createUsers(t, address)
	authorized, anonymous := openLink(t, address, "first"), startLink(t, dialAddress(t, address), "second")
	var known routerlink.Status
	require.Eventually(t, func() bool {
		requireSuccess(t, root, "PUT bookings k v")
		known = authorized.queryStatus(t, routerlink.StatusQuery{})
		return known.HasGap
	}, time.Minute, 50*time.Millisecond)

	guess := routerlink.StatusQuery{Contact: known.Contact}
	require.False(t, authorized.queryStatus(t, guess).HasGap)
	status := anonymous.queryStatus(t, guess)
	require.True(t, status.HasGap, "the answer must not depend on a guess")
	require.Zero(t, status.Contact)
	require.Zero(t, status.AppliedIndex)
	require.False(t, anonymous.queryStatus(t, routerlink.StatusQuery{SealedContact: known.SealedContact}).HasGap)
}

func TestRouterFollowsTheSuccessorOfAPausedLeader(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", RouterCount: 1})
	connection := dialAddress(t, cluster.GetManifest().Routers[0].ClientAddress)
	paused := requireSuccess(t, connection, "ADD sailings s 1 ID first").GetField("leader").GetText()
	require.NoError(t, cluster.InjectFault("pause", paused))
	receipt := requireSuccess(t, connection, "ADD sailings s 1 ID second")
	require.NotEqual(t, paused, receipt.GetField("leader").GetText())
	require.EqualValues(t, 2, receipt.GetField("results").Elements[0].Integer)
}
