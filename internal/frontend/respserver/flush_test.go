package respserver

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
)

func TestRepliesBehindAnUnansweredCommandAreNoCongestion(t *testing.T) {
	c := newServerModel(t).connect("first").connection
	first, second := newCommand(c), newCommand(c)
	first.next = second
	c.pipeline.pushCommands(commandList{first: first, last: second})
	require.True(t, second.chargeOutput(2*maxBacklogBytes))
	second.ready.Store(true)
	require.False(t, c.IsCongested(), "holding back the first command would be a deadlock")
	first.ready.Store(true)
	require.True(t, c.IsCongested())
}

// slowStream stands for the time that a large reply takes to decompress and encrypt. A Write lasts until resume is closed.
type slowStream struct {
	bytes.Buffer
	resume chan struct{}
}

func (s *slowStream) Write(data []byte) (int, error) {
	<-s.resume
	return s.Buffer.Write(data)
}

func answerRead(call *gateway.Call, valueBytes int) {
	call.Response = api.Response{Kind: api.KindGet, Found: true, Value: make([]byte, valueBytes)}
	call.Done(call)
}

func TestLargeReplyDelaysNoOtherConnection(t *testing.T) {
	const small, large = 10, 1 << 20
	// The slow connection has two reads. Each case answers them, in one pass of the loop or in two.
	for name, answerSlowReads := range map[string]func(m *serverModel, first, second *gateway.Call){
		"in the same pass": func(_ *serverModel, first, second *gateway.Call) {
			answerRead(first, large)
			answerRead(second, small)
		},
		"behind a small reply": func(m *serverModel, first, second *gateway.Call) {
			answerRead(second, large)
			m.FlushReplies()
			synctest.Wait()
			answerRead(first, small)
		},
		"in an earlier flush": func(m *serverModel, first, second *gateway.Call) {
			answerRead(first, small)
			go m.flushList.connections[0].flushReplies() // As the reader does after a local reply.
			synctest.Wait()
			answerRead(second, small)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := newServerModel(t)
				defer m.service.StartShutdown()
				slow, other, stream := m.connect("first"), m.connect("second"), &slowStream{resume: make(chan struct{})}
				slow.stream = stream
				m.sendCommand(slow, "GET t k")
				m.sendCommand(slow, "GET t k")
				m.sendCommand(other, "GET t k")
				calls := m.listStartedCalls()
				answerSlowReads(m, calls[0], calls[1])
				answerRead(calls[2], small)
				m.FlushReplies()
				other.pipeline.waitForWeight(0)
				require.Contains(t, other.replies.String(), "value")
				close(stream.resume)
				slow.pipeline.waitForWeight(0)
				require.Equal(t, 2, bytes.Count(stream.Bytes(), []byte("value")))
			})
		})
	}
}
