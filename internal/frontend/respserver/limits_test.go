package respserver_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// startWithUsers returns a node, and a function that connects as "heavy", "light" or "powerless".
func startWithUsers(t *testing.T, config respservertest.Config) (*respservertest.Node, func(user string) *respservertest.Client) {
	node := respservertest.Start(t, config)
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	rights := map[string]string{"t": "write"}
	node.SetState(metadata.State{Users: []metadata.User{
		{Name: "heavy", PasswordHash: hash, Rights: rights}, {Name: "light", PasswordHash: hash, Rights: rights},
		{Name: "powerless", PasswordHash: hash},
	}})
	return node, func(user string) *respservertest.Client {
		client := respservertest.Dial(t, node)
		require.Equal(t, "OK", client.RunCommand("AUTH", user, "secret"))
		return client
	}
}

func TestOnlyTheUserWithMostConnectionsIsRefused(t *testing.T) {
	const descriptorCount = 200
	node, connect := startWithUsers(t, respservertest.Config{DescriptorCount: descriptorCount})
	connectionCount := 0
	for {
		client := respservertest.Dial(t, node)
		if reply := client.RunInline("AUTH heavy secret"); reply != "OK" {
			require.Contains(t, reply, "-ERR max number of clients reached")
			client.RequireEOF()
			break
		}
		connectionCount++
		require.Less(t, connectionCount, descriptorCount)
	}
	require.Greater(t, connectionCount, descriptorCount/2)
	var others []*respservertest.Client
	for range connectionCount / 2 {
		others = append(others, connect("light"))
	}
	require.Contains(t, respservertest.Dial(t, node).RunInline("AUTH heavy secret"), "-ERR max number of clients reached")
	for _, client := range others {
		require.Equal(t, "PONG", client.RunInline("PING"))
	}
	require.EqualValues(t, 2, node.Service.GetStats().RejectedConnectionCount)
}

func TestConnectionsWithoutCredentialsAreReplaced(t *testing.T) {
	const descriptorCount = 100
	node, connect := startWithUsers(t, respservertest.Config{DescriptorCount: descriptorCount})
	established, oldest := connect("light"), respservertest.Dial(t, node)
	for i := range 3 * descriptorCount {
		respservertest.Dial(t, node).SendText([]string{"", "PING\r\n", "*2\r\n"}[i%3])
	}
	require.Equal(t, "PONG", connect("light").RunInline("PING"))
	require.Equal(t, "PONG", established.RunInline("PING"))
	oldest.RequireEOF()
	require.LessOrEqual(t, node.RESP.CountConnections(), descriptorCount)
}

func TestIncompleteCommandsGiveWayToCompleteOnes(t *testing.T) {
	_, connect := startWithUsers(t, respservertest.Config{})
	incomplete := []byte("*2\r\n$4\r\nECHO\r\n$9000000\r\n" + strings.Repeat("m", 4<<20))
	var stalled []*respservertest.Client
	for range 80 {
		client := connect("heavy")
		_, _ = client.Write(incomplete) // The node may have refused it already.
		stalled = append(stalled, client)
	}
	value := strings.Repeat("v", api.MaxValueBytes)
	for _, user := range []string{"light", "heavy"} {
		require.Equal(t, expectedReceipt, connect(user).RunCommand("PUT", "t", "k", value))
	}
	// On a loaded machine the connection closes before its reader has said why.
	if reply, err := stalled[0].Reader.ReadValue(); err == nil {
		require.Contains(t, reply.GetText(), "REFUSED overload")
	} else {
		require.Regexp(t, "EOF|reset", err)
	}
}

func TestRepliesBehindABlockedCommandGiveWayToOtherUsers(t *testing.T) {
	// The server can pause within a pipeline of 32 reads or more, and does not resume it above the output budget. It
	// starts a shorter one as a whole, so the replies reach the pool's limit at any speed.
	const readCount, poolLimitBytes = 7, 512 << 20
	value := make([]byte, api.MaxValueBytes)
	// The pool has capacity for 511 replies.
	for _, totalReadCount := range []int{511, 560} {
		t.Run(fmt.Sprintf("%d reads", totalReadCount), func(t *testing.T) {
			node, connect := startWithUsers(t, respservertest.Config{Respond: func(*api.Request) api.Response {
				return api.Response{Found: true, Value: value}
			}})
			connectionCount := totalReadCount / readCount
			for range connectionCount {
				connect("heavy").SendText("CHANGES 0:0 TABLE t BLOCK 300000\r\n" + strings.Repeat("GET t k\r\n", readCount))
			}
			respservertest.WaitUntil(t, func() bool {
				stats := node.Service.GetStats()
				return int(stats.SuccessCount+stats.ErrorCounts[api.CodeRefused]) >= min(totalReadCount, 512)
			})
			light := connect("light")
			require.Greater(t, len(light.RunInline("GET t k")), api.MaxValueBytes)
			respservertest.WaitUntil(t, func() bool { return node.Service.GetStats().OutputBytes <= poolLimitBytes })
			respservertest.WaitUntil(t, func() bool { return node.RESP.CountConnections() <= connectionCount })
			require.Equal(t, "PONG", light.RunInline("PING"), "the connection that closed must be one of heavy")
		})
	}
}

func TestArgumentsAreBoundedByTheUsersRights(t *testing.T) {
	_, connect := startWithUsers(t, respservertest.Config{})
	reply := connect("heavy").RunCommand("ADMIN", "user.create", strings.Repeat(" ", 40_000))
	require.Equal(t, fmt.Sprintf("-ERR ADMIN argument has 40000 bytes; the limit for this user is %d", 32<<10), reply)
	unprivileged := connect("powerless")
	require.Contains(t, unprivileged.RunCommand("PUT", "t", "k", strings.Repeat("v", api.MaxValueBytes)), "-NOPERM")
	unprivileged.SendText("*2\r\n$4\r\nECHO\r\n$8000000\r\n" + strings.Repeat("m", 400<<10))
	require.Contains(t, unprivileged.ReadReply(), "exceeds the limit of 2097152 bytes")
}
