package kvstore

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// Release 0.1 wrote these bytes. Its store has applied a write with ID "1" at 1:2. The frame holds a write with ID
// "2" at 2:3, and the merge of 1:9, which has ID "3".
const (
	legacyProgress     = "010102d00f00"
	legacyRequestBlock = "00016b86b273ff34fce19d6b804eff5a3f57060201020107"
	legacyFrame        = "4c0000002e5892db010002030400d00f000101020109d4735e3a265e16eee03f59718b9b5d030107" +
		"010100016b0137000201094e07408562bedb8b60ce05c1decfe3ad00010100016b013700"
)

func decodeHex(t *testing.T, text string) []byte {
	data, err := hex.DecodeString(text)
	require.NoError(t, err)
	return data
}

func TestRecordsOfTheFirstReleaseDeduplicateForEveryUser(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		s := newFixture()
		require.NoError(t, s.database.update(func(changes batch) error {
			changes.set(progressKey, decodeHex(t, legacyProgress), nil)
			changes.set(encodeIndexKey(prefixRequests, 2), decodeHex(t, legacyRequestBlock), nil)
			return nil
		}))
		require.NoError(t, s.Close())
		s.openStore()
		require.Equal(t, uint64(1), s.GetRequestHorizon().ForgottenIndex)
		frames, err := logentry.ParseFrames(decodeHex(t, legacyFrame))
		require.NoError(t, err)
		require.NoError(t, s.Apply(frames, nil))
		require.NoError(t, s.Close())
		s.openStore()

		versions := map[int]api.Position{1: {Epoch: 1, Index: 2}, 2: {Epoch: 2, Index: 3}, 3: {Epoch: 1, Index: 9}}
		for number, expected := range versions {
			for _, user := range []string{"", "ann"} {
				record := s.findRecord(user, number, 5)
				require.True(t, record.IsCommitted())
				require.Equal(t, expected, record.Version)
			}
		}

		// A new record without a user is under the same key as an old one, but is no other user's.
		header := logentry.Header{Epoch: 2, FirstIndex: 5}
		write := &logentry.Entry{Kind: logentry.KindWrite, ID: newRequestID(4), Fingerprint: 5}
		frame := logentry.EncodeFrame(header, []*logentry.Entry{write}, logentry.CompressionNone)
		require.NoError(t, s.Apply([]logentry.Frame{frame}, nil))
		require.True(t, s.findRecord("", 4, 5).Found)
		require.False(t, s.findRecord("ann", 4, 5).Found)
	})
}

func (f *fixture) findRecord(user string, number int, fingerprint uint64) storage.RequestRecord {
	request := api.Request{User: user, ID: newRequestID(number)}
	query := storage.RequestQuery{Key: request.DeriveKey(), LegacyKey: request.ID, Fingerprint: fingerprint}
	record, err := f.GetRequest(query)
	require.NoError(f.t, err)
	return record
}
