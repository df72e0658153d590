package replication

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func encodeAny(message Message) []byte {
	switch {
	case message.Append != nil:
		return slices.Concat(message.Append.encode(message.Epoch, message.Session)...)
	case message.Confirm != nil:
		return message.Confirm.encode(message.Epoch, message.Session)
	case message.CommitNotice != nil:
		return message.CommitNotice.encode(message.Epoch)
	case message.Shard != nil:
		return slices.Concat(message.Shard.encodeHeader(message.Epoch), message.Shard.Data)
	case message.RepairRequest != nil:
		return message.RepairRequest.encode(message.Epoch, message.Session)
	case message.AgeQuery != nil:
		return message.AgeQuery.Encode(message.Session.Run)
	case message.AgeReply != nil:
		return message.AgeReply.Encode(message.Session.Run)
	default:
		return message.Directive.encode(message.Epoch, message.Session)
	}
}

var frameAtIndex5 = logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 5}, []*logentry.Entry{{}},
	logentry.CompressionNone)

func FuzzDecodeMessage(f *testing.F) {
	f.Add(encodeAny(Message{Epoch: 1, Append: &Append{NextIndex: 5, Frames: []logentry.Frame{frameAtIndex5}}}))
	f.Add(encodeAny(Message{
		Epoch: 1, Session: Session{3, 4}, Confirm: &Confirm{Durable: 9, Source: 2, SentAt: time.Hour},
	}))
	f.Add(encodeAny(Message{Epoch: 1, Directive: &Directive{Source: 1, FreshAt: time.Hour, FreshIndex: 7}}))
	f.Add(encodeAny(Message{Epoch: 1, Confirm: &Confirm{StagedSources: 4, Diagnostics: Diagnostics{LackingBytes: 9}}}))
	f.Add(encodeAny(Message{Epoch: 1, Directive: &Directive{MemberIndexes: []MemberIndex{{0, 7}, {3, 0}}}}))
	f.Add(encodeAny(Message{Session: Session{Run: 3}, AgeQuery: &AgeQuery{SentAt: time.Hour, Applied: 7}}))
	f.Add(encodeAny(Message{Session: Session{Run: 3}, AgeReply: &AgeReply{SentAt: time.Hour, Age: unknownAge}}))
	f.Add(encodeAny(Message{Epoch: 1, CommitNotice: &CommitNotice{CommitIndex: 5, LastIndex: 7}}))
	f.Add(encodeAny(Message{Epoch: 1, Shard: &Shard{Recipients: 6, chunkID: chunkID{5, 6, 2, 3}, Data: []byte("ab")}}))
	f.Add(encodeAny(Message{Epoch: 1, RepairRequest: &RepairRequest{Index: 5, Senders: 2}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if message, err := DecodeMessage(payload); err == nil {
			if message.AgeQuery != nil || message.AgeReply != nil {
				message.Epoch = 0
				message.Session.Number = 0 // These messages ignore both.
			}
			if message.Shard != nil {
				message.Session = Session{}
			}
			decoded, err := DecodeMessage(encodeAny(message))
			require.NoError(t, err)
			require.Equal(t, message, decoded)
		}
	})
}

func TestAppendWithGapIsMalformed(t *testing.T) {
	_, err := DecodeMessage(encodeAny(Message{
		Epoch: 1, Append: &Append{NextIndex: 4, Frames: []logentry.Frame{frameAtIndex5}},
	}))
	require.Error(t, err)
}

func TestFreshnessCountsOnlyAppliedMarksOfTheCurrentEpoch(t *testing.T) {
	var freshness Freshness
	freshness.Add(time.Second, 10)
	freshness.Add(2*time.Second, 20)
	require.False(t, freshness.IsWithin(2*time.Second, time.Hour))
	freshness.Advance(15)
	freshness.EndEpoch()
	freshness.Advance(25)
	require.True(t, freshness.IsWithin(2*time.Second, 1500*time.Millisecond))
	require.False(t, freshness.IsWithin(2*time.Second, 500*time.Millisecond))
}
