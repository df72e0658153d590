package linkserver_test

import (
	"bufio"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
	"github.com/tervola/quorate/internal/scope"
)

var leaderContact = forward.Contact{
	Position: api.Position{Epoch: 3, Index: 90}, SafeIndex: 80, StaleIndex: 70,
}

// revokedLink is a link whose user was dropped while two writes of its stream were unanswered.
type revokedLink struct {
	*testLink
	stream  forward.StreamID
	elapsed atomic.Int64
	replies chan []byte
}

func openRevokedLink(t *testing.T) *revokedLink {
	f, startTime := newLinkFixture(t), time.Now()
	l := &revokedLink{testLink: &testLink{respservertest.Dial(t, f.Node), f, make(chan struct{})}, replies: make(chan []byte, 1)}
	f.runOnLoop(func() {
		f.Links.SetLinkClock(func() time.Time { return startTime.Add(time.Duration(l.elapsed.Load())) })
	})
	hash, err := auth.HashPassword("secret")
	require.NoError(t, err)
	f.SetState(metadata.State{Users: []metadata.User{{Name: "app", PasswordHash: hash}}})
	require.Equal(t, "OK", l.RunInline("AUTH app secret"))
	l.SendText(fmt.Sprintf("%s %s r\r\n", routerlink.CommandName, routerlink.Version))
	reader := bufio.NewReader(l.Conn)
	_, err = reader.ReadString('\n')
	require.NoError(t, err)
	go l.readReplies(reader)
	l.stream = l.sendBatch(1, newStoredWrite("t", nil), newStoredWrite("t", nil))
	require.NotZero(t, l.stream)
	f.SetState(metadata.State{Users: []metadata.User{{Name: "root", PasswordHash: hash}}})
	return l
}

func (l *revokedLink) readReplies(reader *bufio.Reader) {
	defer close(l.ended)
	for {
		header, err := routerlink.ReadHeader(reader)
		if err != nil {
			return
		}
		body, err := header.ReadBody(reader)
		if err == nil && header.Kind == routerlink.KindBatch {
			l.replies <- body
		}
	}
}

// sendEmptyBatchAfter advances the clock by delay, and reports whether the leader gets the batch.
func (l *revokedLink) sendEmptyBatchAfter(delay time.Duration) bool {
	l.elapsed.Add(int64(delay))
	return l.sendBatch(l.stream.Number).Router != 0
}

// relayReply returns what the router gets of the leader's reply with responseCount receipts.
func (l *revokedLink) relayReply(responseCount int) forward.ReplyBatch {
	reply := forward.ReplyBatch{Stream: l.stream, Sequence: 5, Sequenced: 1, Contact: leaderContact}
	for range responseCount {
		reply.Responses = append(reply.Responses, api.Response{Kind: api.KindWrite})
	}
	l.fixture.receiveReply(reply)
	var payload []byte
	select {
	case payload = <-l.replies:
	case <-l.ended:
	}
	received, err := forward.DecodeReplies(payload)
	require.NoError(l.fixture.t, err)
	return received
}

func TestRevokedLinkLastsUntilItsWritesAreAnswered(t *testing.T) {
	t.Parallel()
	l := openRevokedLink(t)
	require.True(t, l.sendEmptyBatchAfter(time.Minute))
	require.Equal(t, forward.ReplyBatch{Stream: l.stream, Sequence: 5, Sequenced: 1}, l.relayReply(0),
		"the user may not follow the log's position")
	require.Len(t, l.relayReply(1).Responses, 1)

	require.True(t, l.sendEmptyBatchAfter((scope.MaxSteps-1)*scope.MaxDuration))
	last := l.relayReply(1)
	require.Len(t, last.Responses, 1)
	require.Equal(t, leaderContact, last.Contact)
	require.True(t, l.sendEmptyBatchAfter(time.Second), "the router may not have read the last receipt yet")
	require.False(t, l.sendEmptyBatchAfter(10*time.Second))
}

func TestRevokedLinkEndsOnceNoResponseIsExpected(t *testing.T) {
	t.Parallel()
	for name, endWait := range map[string]func(*revokedLink){
		"answered": func(l *revokedLink) { l.relayReply(2) },
		"reset": func(l *revokedLink) {
			l.fixture.receiveReply(forward.ReplyBatch{Stream: l.stream, Reset: true})
		},
		"replaced": func(l *revokedLink) {
			l.stream = l.sendBatch(2)
			l.fixture.runOnLoop(func() {})
		},
		"never answered": func(l *revokedLink) { l.elapsed.Add(int64(20 * time.Minute)) },
	} {
		t.Run(name, func(t *testing.T) {
			l := openRevokedLink(t)
			endWait(l)
			require.False(t, l.sendEmptyBatchAfter(11*time.Second))
		})
	}
}

// A router waits for a write's reply until its link ends.
func TestRevokedLinkThatAwaitsResponsesEndsAtAWrite(t *testing.T) {
	t.Parallel()
	l := openRevokedLink(t)
	require.True(t, l.sendEmptyBatchAfter(time.Minute))
	require.Zero(t, l.sendBatch(l.stream.Number, newStoredWrite("t", nil)))
}

func TestRevokedLinkThatAwaitsResponsesPassesNoRequest(t *testing.T) {
	t.Parallel()
	l := openRevokedLink(t)
	require.True(t, l.sendEmptyBatchAfter(time.Minute))
	read := api.Request{Kind: api.KindGet, Table: []byte("t"), Key: make([]byte, 1000), ReplyByteLimit: 1}
	batch := forward.RequestBatch{Stream: forward.StreamID{Number: 1}, Sequence: 7, Requests: []api.Request{read}}
	l.SendText(string(routerlink.AppendMessage(nil, routerlink.KindBatch, 0, forward.EncodeRequests(&batch))))
	var payload []byte
	select {
	case payload = <-l.fixture.sent:
	case <-l.ended:
	}
	received, err := forward.DecodeRequests(payload)
	require.NoError(t, err)
	require.Equal(t, batch.Sequence, received.Sequence)
	require.Empty(t, received.Requests)

	l.SendText(string(routerlink.AppendMessage(nil, routerlink.KindProbe, 1, nil)))
	require.False(t, l.sendEmptyBatchAfter(0))
}
