package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/hosttest"
	"github.com/tervola/quorate/internal/metadata"
)

// fixture drives a Gateway, with the test acting as the leader.
type fixture struct {
	t       testing.TB
	host    *hosttest.Host
	gateway *Gateway
	state   metadata.State
	done    map[*Call]bool
	// reply holds the header of the last reply batch of the newest stream.
	reply            forward.ReplyBatch
	receivedSequence uint64
	// holding stops the leader from reporting batches as sequenced.
	holding    bool
	batchSizes []int
	contact    forward.Contact
}

func newFixture(t testing.TB, config Config) *fixture {
	f := &fixture{t: t, host: hosttest.New(), done: map[*Call]bool{}}
	config.Host = f.host
	f.gateway = New(config)
	f.setLeader(1)
	return f
}

func (f *fixture) setLeader(leader api.NodeID) {
	f.state.Epoch++
	f.state.Leader = leader
	state := f.state
	f.gateway.SetView(metadata.View{State: &state, Run: 7})
}

func newPut(key string, valueBytes int) api.Request {
	return api.Request{
		Operations: []api.Operation{{Table: []byte("t"), Key: []byte(key), Value: make([]byte, valueBytes)}},
	}
}

func newGet(key string) api.Request {
	return api.Request{Kind: api.KindGet, Table: []byte("t"), Key: []byte(key)}
}

func getKeys(requests []api.Request) (keys []string) {
	for _, request := range requests {
		if request.Kind == api.KindWrite {
			request.Key = request.Operations[0].Key
		}
		keys = append(keys, string(request.Key))
	}
	return keys
}

func (f *fixture) submitRequest(session *Session, request api.Request) *Call {
	call := &Call{Request: request, Session: session, Done: func(call *Call) {
		require.False(f.t, f.done[call], "Done ran twice")
		f.done[call] = true
	}}
	f.gateway.Submit(call)
	return call
}

// receiveRequests advances the gateway and answers its probes until it is quiet.
func (f *fixture) receiveRequests() (requests []api.Request) {
	for f.gateway.Advance(); len(f.host.Sent) > 0; f.gateway.Advance() {
		for _, message := range f.host.TakeSent() {
			batch, err := forward.DecodeRequests(message.Payload)
			require.NoError(f.t, err)
			require.Equal(f.t, f.state.Leader, message.To)
			require.Equal(f.t, f.state.Epoch, batch.Epoch)
			if batch.Stream != f.reply.Stream {
				require.Greater(f.t, batch.Stream.Number, f.reply.Stream.Number)
				f.reply = forward.ReplyBatch{Stream: batch.Stream}
				f.receivedSequence = 0
			}
			if batch.Sequence != f.receivedSequence+1 {
				f.deliverBatch(forward.ReplyBatch{Stream: batch.Stream, Reset: true})
				continue
			}
			f.receivedSequence++
			if len(batch.Requests) == 0 {
				f.sendResponses()
			} else {
				f.batchSizes = append(f.batchSizes, len(message.Payload))
			}
			requests = append(requests, batch.Requests...)
		}
	}
	return requests
}

func (f *fixture) deliverBatch(batch forward.ReplyBatch) {
	f.gateway.Receive(f.state.Leader, host.ChannelReply, forward.EncodeReplies(&batch))
}

func (f *fixture) sendResponses(responses ...api.Response) {
	f.reply.Sequence++
	f.reply.Responses = responses
	f.reply.Contact = f.contact
	if !f.holding {
		f.reply.Sequenced = f.receivedSequence
	}
	f.deliverBatch(f.reply)
}

// answerRequests answers each request with err, or with success if err is nil.
func (f *fixture) answerRequests(requests []api.Request, err *api.Error) {
	require.NotEmpty(f.t, requests)
	for _, request := range requests {
		f.sendResponses(api.Response{Tag: request.Tag, Kind: request.Kind, Error: err})
	}
}

// runConnected advances the clock while the leader answers probes.
func (f *fixture) runConnected(duration time.Duration) (requests []api.Request) {
	for range duration / tickInterval {
		f.host.Time += tickInterval
		requests = append(requests, f.receiveRequests()...)
	}
	return requests
}

// reportContact lets an idle gateway probe the leader, which answers with contact.
func (f *fixture) reportContact(contact forward.Contact) {
	f.contact = contact
	f.runConnected(idleProbeInterval)
}

// runPartitioned advances the clock from deadline to deadline while every message is lost.
func (f *fixture) runPartitioned(duration time.Duration) {
	for end := f.host.Time + duration; f.host.Time < end; {
		f.host.Time = min(f.gateway.Advance(), end)
	}
	f.host.TakeSent()
}

func (f *fixture) requireCode(call *Call, expected api.Code) {
	f.t.Helper()
	require.True(f.t, f.done[call], "call is incomplete")
	require.NotNil(f.t, call.Response.Error)
	require.Equal(f.t, expected, call.Response.Error.Code, call.Response.Error.Message)
}

func (f *fixture) requireSuccess(calls ...*Call) {
	f.t.Helper()
	for _, call := range calls {
		require.True(f.t, f.done[call], "call is incomplete")
		require.Nil(f.t, call.Response.Error)
	}
}
