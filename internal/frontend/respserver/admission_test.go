package respserver

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

func TestOverloadRefusesOpenLoopsAndNoClientThatWaits(t *testing.T) {
	const openCount, servedPerStep, step = 8, 40, 10 * time.Millisecond
	m := newServerModel(t)
	m.service.SetState(&metadata.State{})
	connect := func() (*connection, *bytes.Buffer) {
		client := m.connect("")
		return client.connection, &client.replies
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
			m.loop.Time += step
			for i := range sentPerStep {
				sendWrite(open[i%openCount])
			}
			if waiting.admission.CountPending() == 0 {
				sendWrite(waiting)
			}
			m.cluster.answerCalls(servedPerStep)
			m.advanceServer()
		}
	}

	runLoad(500*time.Millisecond, 2*servedPerStep)
	require.NotContains(t, openReplies.String(), "REFUSED")
	runLoad(3*time.Second, 2*servedPerStep)
	require.True(t, m.service.GetStats().IsShedding)
	require.Contains(t, openReplies.String(), "-REFUSED overload")
	require.Less(t, len(m.cluster.calls), 10*servedPerStep)
	runLoad(3*time.Second, servedPerStep/2)
	require.False(t, m.service.GetStats().IsShedding)
	require.Greater(t, strings.Count(waitingReplies.String(), "position"), 100)
	require.NotContains(t, waitingReplies.String(), "REFUSED")
}
