package respserver

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/clientlistener"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
)

// queueForwarder answers calls in order, when told to.
type queueForwarder struct {
	Forwarder
	calls []*gateway.Call
}

func (f *queueForwarder) Submit(call *gateway.Call) { f.calls = append(f.calls, call) }

func (f *queueForwarder) answerCalls(count int) {
	for ; count > 0 && len(f.calls) > 0; count-- {
		call := f.calls[0]
		f.calls = f.calls[1:]
		call.Response = api.Response{Kind: call.Request.Kind}
		call.Done(call)
	}
}

func TestOverloadRefusesOpenLoopsAndNoClientThatWaits(t *testing.T) {
	const openCount, servedPerStep, step = 8, 40, 10 * time.Millisecond
	loop := hosttest.New()
	server := New(Config{Host: loop, Post: func(func()) {}})
	server.state.Store(&metadata.State{})
	forwarder := &queueForwarder{Forwarder: server.forwarder}
	server.forwarder = forwarder
	connect := func() (*connection, *bytes.Buffer) {
		replies, accepted := new(bytes.Buffer), &clientlistener.Conn{Context: context.Background()}
		c := &connection{isIdentified: true, server: server, accepted: accepted, stream: replies}
		c.connectionMode = newConnectionMode()
		return c, replies
	}
	sendWrite := func(c *connection) {
		_, err := c.dispatchInput([]byte("PUT t k v\r\n"))
		require.NoError(t, err)
		c.classifyRead(true)
	}
	waiting, waitingReplies := connect()
	var open [openCount]*connection
	var openReplies *bytes.Buffer
	for i := range open {
		open[i], openReplies = connect()
	}
	runLoad := func(duration time.Duration, sentPerStep int) {
		openReplies.Reset()
		for range duration / step {
			loop.Time += step
			for i := range sentPerStep {
				sendWrite(open[i%openCount])
			}
			if waiting.admission.pendingCount.Load() == 0 {
				sendWrite(waiting)
			}
			forwarder.answerCalls(servedPerStep)
			(&serverModel{Server: server}).advanceServer()
		}
	}

	runLoad(500*time.Millisecond, 2*servedPerStep)
	require.NotContains(t, openReplies.String(), "REFUSED")
	runLoad(3*time.Second, 2*servedPerStep)
	require.True(t, server.GetStats().IsShedding)
	require.Contains(t, openReplies.String(), "-REFUSED overload")
	require.Less(t, len(forwarder.calls), 10*servedPerStep)
	runLoad(3*time.Second, servedPerStep/2)
	require.False(t, server.GetStats().IsShedding)
	require.Greater(t, strings.Count(waitingReplies.String(), "position"), 100)
	require.NotContains(t, waitingReplies.String(), "REFUSED")
}
