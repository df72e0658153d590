package respserver

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/tagged"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func TestTaggedOverloadIsRefusedOnlyBesideAnotherUser(t *testing.T) {
	const servedPerStep, step = 40, 10 * time.Millisecond
	rights := map[string]string{auth.AllTables: "write"}
	users := []metadata.User{
		{Name: "a", PasswordHash: "a", Rights: rights}, {Name: "b", PasswordHash: "b", Rights: rights},
	}
	request := tagged.AppendRequest(nil, &tagged.Header{Tag: 1, Protocol: resp.RESP3}, []byte("PUT t k v\r\n"))
	for userCount := 1; userCount <= len(users); userCount++ {
		loop := hosttest.New()
		server := New(Config{Host: loop, Post: func(func()) {}})
		server.state.Store(&metadata.State{Users: users})
		forwarder := &queueForwarder{Forwarder: server.forwarder}
		server.forwarder = forwarder
		var replies [2]bytes.Buffer
		var connections [2]*connection
		for i := range connections {
			c := &connection{server: server, stream: &replies[i], connectionMode: newConnectionMode()}
			c.accepted = &clientlistener.Conn{Context: context.Background()}
			c.identity = auth.NewIdentity(&users[i%userCount])
			c.router = &routerState{}
			connections[i] = c
		}
		sendWrite := func(c *connection) {
			d := &dispatcher{connection: c, readAt: loop.Time}
			access, err := server.GetAccess(c.identity)
			require.NoError(t, err)
			arguments, _, err := new(resp.Parser).Parse(request, commandLimits, nil)
			require.NoError(t, err)
			_, err = runTagged(d, access, arguments[1:])
			require.NoError(t, err)
			d.publishCommands()
		}
		for range 3 * time.Second / step {
			loop.Time += step
			for range 2 * servedPerStep {
				sendWrite(connections[0])
			}
			if connections[1].pipeline.weight.Load() == 0 {
				sendWrite(connections[1])
			}
			forwarder.answerCalls(servedPerStep)
			server.Advance()
		}
		require.Equal(t, userCount > 1, bytes.Contains(replies[0].Bytes(), []byte("-REFUSED overload")))
		require.Contains(t, replies[1].String(), "position")
		require.NotContains(t, replies[1].String(), "REFUSED")
	}
}
