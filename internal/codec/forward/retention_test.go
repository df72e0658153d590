package forward

import (
	"testing"

	"github.com/stretchr/testify/require"
)

var sampleWrites = []RetainedWrite{{Index: 7, User: "alice", Record: []byte("record")}, {Index: 9}}

func TestMirrorIsDecodedOnlyIfItIsWhole(t *testing.T) {
	message := Mirror{
		Stream: StreamID{1, 2, 3}, Node: 4, Sequence: 5, Epoch: 6, MirrorRun: 7, SafeIndex: 8, ReplicatedIndex: 10,
		Writes: sampleWrites,
	}
	payload := EncodeMirror(&message)
	require.True(t, IsMirror(payload))
	decoded, err := DecodeMirror(payload)
	require.NoError(t, err)
	require.Equal(t, message, decoded)
	for length := range payload {
		_, err = DecodeMirror(payload[:length])
		require.Error(t, err, length)
	}
}

func TestBatchesCarryTheFieldsOfRetention(t *testing.T) {
	requests, err := DecodeRequests(EncodeRequests(&RequestBatch{
		EnforcesRetention: true, SharesLeaderMachine: true, MirroredWrites: sampleWrites,
	}))
	require.NoError(t, err)
	require.True(t, requests.EnforcesRetention && requests.SharesLeaderMachine)
	require.Equal(t, sampleWrites, requests.MirroredWrites)

	sent := ReplyBatch{Contact: Contact{ReplicatedIndex: 5}, Retention: Retention{NeedsMirror: true, MirroredSequence: 3}}
	require.Equal(t, EncodeReplies(&ReplyBatch{}), EncodeReplies(&sent), "a gateway at cluster version 4 gets no new field")
	sent.Retention.IsEnforced = true
	replies, err := DecodeReplies(EncodeReplies(&sent))
	require.NoError(t, err)
	require.Equal(t, sent.Retention, replies.Retention)
	require.Equal(t, sent.Contact, replies.Contact)
}

func TestBatchWithTooManyMirroredWritesIsMalformed(t *testing.T) {
	_, err := DecodeRequests(EncodeRequests(&RequestBatch{MirroredWrites: make([]RetainedWrite, maxRetainedWriteCount+1)}))
	require.Error(t, err)
}
