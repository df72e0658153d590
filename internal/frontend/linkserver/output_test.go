package linkserver_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
)

func TestReplyWaitsForTheStateOfItsEngine(t *testing.T) {
	t.Parallel()
	f := newLinkFixture(t)
	l := &testLink{Client: respservertest.Dial(t, f.Node), fixture: f}
	l.SendText(fmt.Sprintf("%s %s r\r\n", routerlink.CommandName, routerlink.Version))
	reader := bufio.NewReader(l.Conn)
	_, err := reader.ReadString('\n')
	require.NoError(t, err)
	readBody := func(expected routerlink.Kind) []byte {
		header, err := routerlink.ReadHeader(reader)
		require.NoError(t, err)
		require.Equal(t, expected, header.Kind)
		body, err := header.ReadBody(reader)
		require.NoError(t, err)
		return body
	}
	readBody(routerlink.KindState)
	stream := l.sendBatch(1, newStoredWrite("t", nil))

	const stateVersion = 7
	responses := []api.Response{{Tag: 1, Kind: api.KindWrite}}
	f.Links.SendReplies(&forward.ReplyBatch{Stream: stream, Sequence: 1, Responses: responses}, stateVersion)
	f.Links.SendReplies(&forward.ReplyBatch{Stream: stream, Sequence: 2}, 0)
	_, err = l.Write(routerlink.AppendMessage(nil, routerlink.KindStatus, 1, []byte("{}")))
	require.NoError(t, err)
	readBody(routerlink.KindStatus) // The writer has seen both replies.

	f.SetState(metadata.State{Version: stateVersion})
	var state metadata.State
	require.NoError(t, json.Unmarshal(readBody(routerlink.KindState), &state))
	require.EqualValues(t, stateVersion, state.Version)
	for i, responseCount := range []int{1, 0} {
		reply, err := forward.DecodeReplies(readBody(routerlink.KindBatch))
		require.NoError(t, err)
		require.EqualValues(t, i+1, reply.Sequence)
		require.Len(t, reply.Responses, responseCount)
	}
}
