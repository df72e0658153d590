package linkserver_test

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// linkFixture is a node whose leader answers no router's batch by itself.
type linkFixture struct {
	*respservertest.Node
	t         *testing.T
	sent      chan []byte
	proposals chan metadata.Command
}

func newLinkFixture(t *testing.T) *linkFixture {
	f := &linkFixture{t: t, sent: make(chan []byte, 1), proposals: make(chan metadata.Command, 8)}
	f.Node = respservertest.Start(t, respservertest.Config{
		SendRequests: func(_ api.NodeID, batch *forward.RequestBatch, byteCount int) {
			payload := forward.EncodeRequests(batch)
			assert.LessOrEqual(t, len(payload), byteCount)
			f.sent <- payload
		},
		Propose: func(command metadata.Command) error {
			f.proposals <- command
			return nil
		},
	})
	return f
}

type testLink struct {
	*respservertest.Client
	fixture *linkFixture
	ended   chan struct{}
}

// openLink first runs the inline commands.
func (f *linkFixture) openLink(routerID string, commands ...string) *testLink {
	l := &testLink{respservertest.Dial(f.t, f.Node), f, make(chan struct{})}
	for _, line := range commands {
		require.Equal(f.t, "OK", l.RunInline(line))
	}
	l.SendText(fmt.Sprintf("%s %s %s\r\n", routerlink.CommandName, routerlink.Version, routerID))
	line, err := bufio.NewReader(l.Conn).ReadString('\n')
	require.NoError(f.t, err)
	require.Equal(f.t, "+OK\r\n", line)
	go func() {
		defer close(l.ended)
		_, _ = io.Copy(io.Discard, l.Conn)
	}()
	return l
}

// sendBatch returns the stream on which the leader gets requests, or the zero value if the node ends the link.
func (l *testLink) sendBatch(streamNumber uint64, requests ...api.Request) forward.StreamID {
	batch := forward.RequestBatch{Stream: forward.StreamID{Number: streamNumber}, Sequence: 1, Requests: requests}
	_, _ = l.Write(routerlink.AppendMessage(nil, routerlink.KindBatch, 0, forward.EncodeRequests(&batch)))
	select {
	case payload := <-l.fixture.sent:
		stream := forward.PeekStream(payload)
		return stream
	case <-l.ended:
		return forward.StreamID{}
	}
}

func (f *linkFixture) runOnLoop(call func()) {
	done := make(chan struct{})
	f.Loop.Post(func() {
		call()
		close(done)
	})
	<-done
}

func (f *linkFixture) receiveReply(reply forward.ReplyBatch) {
	f.runOnLoop(func() { f.Receive(0, host.ChannelReply, forward.EncodeReplies(&reply)) })
}

func (f *linkFixture) closeLinks(links ...*testLink) {
	for _, l := range links {
		_ = l.Close()
	}
	respservertest.WaitUntil(f.t, func() bool { return f.RESP.CountConnections() == 0 })
	f.runOnLoop(func() {})
}

func newStoredWrite(table string, values ...[]byte) api.Request {
	request := api.Request{Kind: api.KindWrite, ID: api.RequestID{1}, Fingerprint: 1}
	for _, value := range values {
		request.Operations = append(request.Operations, api.Operation{Table: []byte(table), Key: []byte("k"), Value: value})
	}
	return request
}

func TestBatchIsChargedUntilTheLeaderHasDroppedIt(t *testing.T) {
	t.Parallel()
	f := newLinkFixture(t)
	f.runOnLoop(func() { f.Links.ExpireRouterStreams(time.Hour) }) // No expiry is due before that.
	l, write := f.openLink("r"), newStoredWrite("t", nil)
	first := l.sendBatch(1, write)
	weight := f.Links.GetLinkBytes()
	require.Positive(t, weight)

	second := l.sendBatch(2, write)
	f.receiveReply(forward.ReplyBatch{Stream: second, Reset: true})
	require.Equal(t, 2*weight, f.Links.GetLinkBytes(), "a batch of another epoch replaces no stream")
	f.closeLinks(l)
	require.Equal(t, 2*weight, f.Links.GetLinkBytes(), "the leader keeps the batches of an ended link")
	f.receiveReply(forward.ReplyBatch{Stream: first, Sequence: 1, Sequenced: 1})
	require.Equal(t, weight, f.Links.GetLinkBytes())
	f.runOnLoop(func() { f.Links.ExpireRouterStreams(2 * time.Hour) })
	require.Zero(t, f.Links.GetLinkBytes())
}

func TestWaitingBatchAloneStaysCharged(t *testing.T) {
	t.Parallel()
	f := newLinkFixture(t)
	f.runOnLoop(func() { f.Links.ExpireRouterStreams(time.Hour) })
	l, write := f.openLink("r"), newStoredWrite("t", nil)
	stream := l.sendBatch(1, write)
	weight := f.Links.GetLinkBytes()
	started := forward.Waiting{Started: []forward.WaitingBatch{{Sequence: 1, Tags: []uint64{1}}}}
	f.receiveReply(forward.ReplyBatch{Stream: stream, Sequence: 1, Sequenced: 1, Waiting: started})
	require.Equal(t, weight, f.Links.GetLinkBytes())
	f.receiveReply(forward.ReplyBatch{Stream: stream, Sequence: 2, Sequenced: 1, Waiting: forward.Waiting{Ended: []uint64{1}}})
	require.Zero(t, f.Links.GetLinkBytes())

	stream = l.sendBatch(2, write)
	f.receiveReply(forward.ReplyBatch{Stream: stream, Sequence: 1, Sequenced: 1, Waiting: started})
	f.receiveReply(forward.ReplyBatch{Stream: l.sendBatch(3, write), Sequence: 1, Sequenced: 1})
	require.Zero(t, f.Links.GetLinkBytes(), "the leader discards the waiting batches of a replaced stream")
}

func TestStreamsAreLimitedAcrossReconnects(t *testing.T) {
	t.Parallel()
	f := newLinkFixture(t)
	f.runOnLoop(func() {
		f.Links.SetMaxRouterStreams(6)
		f.Links.ExpireRouterStreams(time.Hour)
	})
	opensStream := func(routerID string) bool {
		l := f.openLink(routerID)
		defer f.closeLinks(l)
		return l.sendBatch(1).Router != 0
	}
	require.True(t, opensStream("first"))
	require.True(t, opensStream("second"))
	require.False(t, opensStream("third"))
	require.True(t, opensStream("first"), "a router that dials again keeps its stream")
	f.runOnLoop(func() { f.Links.ExpireRouterStreams(2 * time.Hour) })
	require.True(t, opensStream("third"))
}

func TestLinkRefusesBatchesBeyondTheLimits(t *testing.T) {
	t.Parallel()
	const frameStart = "\xff\x28\xb5\x2f\xfd"
	largest := newStoredWrite("t", make([]byte, api.MaxValueBytes))
	storedvalue.NewCodec(nil).EncodeRequest(&largest)
	compressed := largest.Operations[0].Value
	longest := newStoredWrite("t", make([][]byte, api.MaxOperations)...)
	for name, requests := range map[string][]api.Request{
		"operation count":  slices.Repeat([]api.Request{longest}, 100),
		"request count":    slices.Repeat([]api.Request{{Kind: api.KindPosition}}, 10_000),
		"transaction size": {newStoredWrite("t", slices.Repeat([][]byte{compressed}, 5)...)},
		"value size":       {newStoredWrite("t", []byte(frameStart+"\xa0\x01\x00\x10\x00\x01\x00\x00"))},
		"no size":          {newStoredWrite("t", []byte(frameStart+"\x00\x00\x01\x00\x00"))},
		// A value of one byte after 1,000 empty blocks, which a RANGE would count as one byte.
		"padding":        {newStoredWrite("t", []byte(frameStart+"\x20\x01"+strings.Repeat("\x00", 3000)+"\x09\x00\x00v"))},
		"consumer write": {newStoredWrite(metadata.ConsumerTableName, nil)},
		"consumer read": {
			{Kind: api.KindGet, Table: []byte(metadata.ConsumerTableName), Key: []byte("k"), ReplyByteLimit: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLinkFixture(t)
			require.Zero(t, f.openLink("r").sendBatch(1, requests...))
			respservertest.WaitUntil(t, func() bool { return f.Links.GetLinkBytes() == 0 })
			require.NotZero(t, f.openLink("r").sendBatch(1, largest, longest))
		})
	}
}

func TestLeaderGetsNoUndecodableValueThatItWouldAccept(t *testing.T) {
	t.Parallel()
	intact := newStoredWrite("t", []byte(strings.Repeat("timber ", 100)))
	storedvalue.NewCodec(nil).EncodeRequest(&intact)
	compressed, f := intact.Operations[0].Value, newLinkFixture(t)
	write := newStoredWrite("t", compressed, []byte("plain"), []byte("\xff\x28\xb5\x2f\xfd\x20\x05damaged"),
		compressed[:len(compressed)-1], []byte("\xff\x28\xb5\x2f\xfd\x20\x05"),
		[]byte("\xff\x28\xb5\x2f\xfd\x21\x01\x05a dictionary that only the leader knows"))
	batch := forward.RequestBatch{Sequence: 1, Requests: []api.Request{write}}
	f.SetState(newStateWithUser(t))
	message := routerlink.AppendMessage(nil, routerlink.KindBatch, 0, forward.EncodeRequests(&batch))
	f.openLink("r", "AUTH app secret").SendText(string(message))
	received, err := forward.DecodeRequests(<-f.sent)
	require.NoError(t, err)
	operations := received.Requests[0].Operations
	require.Equal(t, compressed, operations[0].Value)
	require.Equal(t, "plain", string(operations[1].Value))
	for _, operation := range operations[2:] {
		require.EqualValues(t, uint32(math.MaxUint32), storedvalue.GetDictionaryID(operation.Value))
	}
}

func TestOnlyAuthorizedWritesTrainADictionary(t *testing.T) {
	t.Parallel()
	f := newLinkFixture(t)
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	f.SetState(metadata.State{
		Users: []metadata.User{
			{Name: "app", PasswordHash: hash, Rights: map[string]string{"own": "write", "other": "read"}},
		},
		Tables: []metadata.Table{{ID: 1, Name: "other"}, {ID: 2, Name: "own"}},
	})
	l, random, codec := f.openLink("r", "AUTH app secret"), rand.New(rand.NewPCG(1, 2)), storedvalue.NewCodec(nil)
	for _, table := range []string{"other", "own"} {
		for range 1500 {
			write := newStoredWrite(table, fmt.Appendf(nil, `{"reference":"%d","customer_account":%d,"status":"confirmed",`+
				`"origin_port":"FIHEL","destination_port":"NLRTM","description":"%s"}`,
				random.Uint32(), random.Uint32(), strings.Repeat("timber ", 10)))
			codec.EncodeRequest(&write)
			require.NotZero(t, l.sendBatch(1, write))
		}
	}
	select {
	case command := <-f.proposals:
		require.EqualValues(t, 2, command.AddDictionary.Table)
	case <-time.After(respservertest.Timeout):
		require.Fail(t, "no dictionary was proposed")
	}
}

func TestLinkOutlastsTheClientsOfANodeThatStops(t *testing.T) {
	t.Parallel()
	f := newLinkFixture(t)
	l, client := f.openLink("r"), respservertest.Dial(t, f.Node)
	require.Equal(t, "PONG", client.RunInline("PING"))
	require.NotZero(t, l.sendBatch(1, newStoredWrite("t", nil)))

	f.RESP.DrainClients(t.Context())
	_, err := client.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	require.NotZero(t, l.sendBatch(2, newStoredWrite("t", nil)))

	f.RESP.Shutdown(t.Context())
	<-l.ended
}

// The router's status queries and probes wait behind such a message.
func TestNodeReportsProgressOfARoutersSlowMessage(t *testing.T) {
	t.Parallel()
	f := newLinkFixture(t)
	connection := respservertest.Dial(t, f.Node)
	connection.SendText(fmt.Sprintf("%s %s r\r\n", routerlink.CommandName, routerlink.Version))
	reader := bufio.NewReader(connection.Conn)
	_, err := reader.ReadString('\n')
	require.NoError(t, err)
	go func() {
		for part := range slices.Chunk(routerlink.AppendMessage(nil, routerlink.KindBatch, 0, make([]byte, 1<<14)), 16) {
			if _, err := connection.Write(part); err != nil {
				return
			}
			time.Sleep(10 * time.Millisecond)
		}
	}()
	for header := (routerlink.Header{}); header != (routerlink.Header{Kind: routerlink.KindProbe}); {
		header, err = routerlink.ReadHeader(reader)
		require.NoError(t, err)
		_, err = header.ReadBody(reader)
		require.NoError(t, err)
	}
}
