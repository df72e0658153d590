package respserver_test

import (
	"bufio"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/arrival"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A retry is dated up to arrival.GetMaxError too early, and must still follow the failure.
func TestReplyToAFailedAttemptFollowsItByTheMaxErrorOfAnArrival(t *testing.T) {
	var failedAt atomic.Pointer[time.Time]
	node := respservertest.Start(t, respservertest.Config{Respond: func(*api.Request) api.Response {
		failedAt.Store(new(time.Now()))
		return api.Response{Error: api.Errorf(api.CodeAborted, "the scope has timed out")}
	}})
	client, err := net.Dial("tcp", node.Address)
	require.NoError(t, err)
	defer client.Close()
	replies := bufio.NewReader(client)
	access, err := node.Service.GetAccess(auth.Identity{})
	require.NoError(t, err)
	for range 5 {
		_, err = client.Write([]byte("PUT t k v ID r\r\n"))
		require.NoError(t, err)
		reply, err := replies.ReadString('\n')
		require.NoError(t, err)
		require.GreaterOrEqual(t, time.Since(*failedAt.Load()), arrival.GetMaxError(), "RESP")
		require.True(t, strings.HasPrefix(reply, "-ABORTED "), reply)

		operations := []api.Operation{{Kind: api.OpPut, Table: []byte("t"), Key: []byte("k"), Value: []byte("v")}}
		_, err = access.Execute(t.Context(), &api.Request{Kind: api.KindWrite, Operations: operations}, []byte("r"))
		require.GreaterOrEqual(t, time.Since(*failedAt.Load()), arrival.GetMaxError(), "Execute, as for HTTP")
		require.ErrorContains(t, err, "the scope has timed out")
	}
}

// F289: a client may learn of an abort from OUTCOME, before the delayed reply to its write.
func TestAbortedOutcomeFollowsTheAbortByTheMaxErrorOfAnArrival(t *testing.T) {
	var answeredAt atomic.Pointer[time.Time]
	node := respservertest.Start(t, respservertest.Config{Respond: func(*api.Request) api.Response {
		answeredAt.Store(new(time.Now()))
		return api.Response{Outcome: api.OutcomeAborted}
	}})
	client, err := net.Dial("tcp", node.Address)
	require.NoError(t, err)
	defer client.Close()
	replies := bufio.NewReader(client)
	access, err := node.Service.GetAccess(auth.Identity{})
	require.NoError(t, err)
	for range 5 {
		_, err = client.Write([]byte("OUTCOME r\r\nPING\r\n"))
		require.NoError(t, err)
		reply, err := replies.ReadString('\n')
		require.GreaterOrEqual(t, time.Since(*answeredAt.Load()), arrival.GetMaxError(), "RESP")
		for err == nil && !strings.HasSuffix(reply, "+PONG\r\n") {
			var line string
			line, err = replies.ReadString('\n')
			reply += line
		}
		require.NoError(t, err)
		require.Contains(t, reply, "aborted")

		response, err := access.Execute(t.Context(), &api.Request{Kind: api.KindOutcome}, []byte("r"))
		require.GreaterOrEqual(t, time.Since(*answeredAt.Load()), arrival.GetMaxError(), "Execute, as for HTTP")
		require.NoError(t, err)
		require.Equal(t, api.OutcomeAborted, response.Outcome)
	}
}
