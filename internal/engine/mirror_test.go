package engine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// A write above a router's receipts would pass for a lost one, and cause a loss record.
func TestRouterMirrorsOnlyWritesOfItsUserUpToItsReceipts(t *testing.T) {
	c := startScriptedCluster(t)
	l, now := c.a.engine.leader, c.now
	l.streams.findStream(c.b.view.Self, forward.StreamID{Run: 1, Number: 1}).receivedAt = now
	s := l.streams.findStream(c.a.view.Self, forward.StreamID{Router: 1, Number: 1})
	s.user, s.mirror.receiptIndex = "mallory", 1000
	forwardWrite := func(index uint64) []forward.RetainedWrite {
		c.a.TakeSent()
		l.forwardMirroredWrites(now, s, &forward.RequestBatch{
			Stream: s.reply.Stream, Sequence: 1, MirroredWrites: []forward.RetainedWrite{{Index: index, User: "alice"}},
		})
		for _, sent := range c.a.TakeSent() {
			require.Equal(t, host.ChannelReply, sent.Channel)
			require.NotEqual(t, c.a.view.Self, sent.To)
			message, err := forward.DecodeMirror(sent.Payload)
			require.NoError(t, err)
			return message.Writes
		}
		return nil
	}
	require.Empty(t, forwardWrite(1001))
	require.Equal(t, []forward.RetainedWrite{{Index: 1000, User: "mallory"}}, forwardWrite(1000))
}
