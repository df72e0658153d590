package kvstore

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 2 * time.Millisecond
)

func (f *fixture) countKeys(prefix byte) (keyCount int) {
	require.NoError(f.t, f.database.scan(newPrefixSpan(prefix), ascending, func(_, _ []byte) error {
		keyCount++
		return nil
	}))
	return keyCount
}

func TestApplyRefusesGap(t *testing.T) {
	s := newPebbleFixture(t)
	frame := logentry.EncodeFrame(logentry.Header{Epoch: 1, FirstIndex: 2}, []*logentry.Entry{{}},
		logentry.CompressionNone)
	require.ErrorContains(t, s.Apply([]logentry.Frame{frame}, nil), "does not continue from 0:0")
	require.NoError(t, applyRows(s.Store, 1, 1))
}

func TestRequestRetentionIgnoresClockJumps(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		const idsPerSecond = 40
		s := newFixture()
		retentionSeconds := int(api.RequestIDRetention.Seconds())
		keptSeconds := retentionSeconds*11/10 + int(2*maxAttemptAge.Seconds())
		var unixMillis int64
		for second := range 2 * retentionSeconds {
			entries := make([]*logentry.Entry, idsPerSecond)
			for i := range entries {
				entries[i] = &logentry.Entry{Kind: logentry.KindWrite, ID: newRequestID(second*idsPerSecond + i)}
			}
			unixMillis += 1000
			require.NoError(t, applyEntries(s.Store, unixMillis, entries...))
			if second%100 == 50 {
				unixMillis += int64(1-second/100%2*2) * time.Hour.Milliseconds()
				require.NoError(t, applyEntries(s.Store, unixMillis, &logentry.Entry{}))
				require.NoError(t, s.Close())
				s.openStore()
			}
			for age, isRetained := range map[int]bool{0: true, keptSeconds: true, keptSeconds + 30: false} {
				if number := (second-age)*idsPerSecond + second%idsPerSecond; second >= age {
					record, err := s.GetRequest(storage.RequestQuery{Key: newRequestID(number)})
					require.NoError(t, err)
					require.Equal(t, isRetained, record.Found, "age %d s at second %d", age, second)
				}
			}
		}
		require.NoError(t, s.Flush()) // It deletes the discarded blocks.
		require.LessOrEqual(t, s.countKeys(prefixRequests), keptSeconds+30)
	})
}

func TestStaleExpiryKeysAreDeleted(t *testing.T) {
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		const liveCount = expiryPageKeyCount + 10
		s := newFixture()
		s.runBackground = func(work func()) { work() }
		for i := range 2 * liveCount {
			// Expired rows of table 1, which nobody deletes, precede one overwritten row of table 2.
			write := newPut(api.TableID(1+i/liveCount), fmt.Sprint(min(i, liveCount)), "value")
			write.ExpiresAt = int64(1 + i)
			require.NoError(t, applyEntries(s.Store, 0, newWriteEntry(write)))
		}
		for second := range int64(20) {
			require.NoError(t, applyEntries(s.Store, 1000*second, &logentry.Entry{}))
		}
		require.Equal(t, liveCount+1, s.countKeys(prefixExpiry))
		expired, _, err := s.ScanExpired(1, nil, 1000, 7)
		require.NoError(t, err)
		require.Len(t, expired, 7)
	})
}

func TestRangePageIsBoundedInBytes(t *testing.T) {
	s := newPebbleFixture(t)
	require.NoError(t, applyRows(s.Store, 5, api.MaxValueBytes))
	rows, next, err := s.ReadRange(storage.RangeQuery{Table: 1, Limit: api.MaxRangeRows})
	require.NoError(t, err)
	require.Len(t, rows, 3)
	require.Equal(t, formatRowKey(4), string(next))
	rows, next, err = s.ReadRange(storage.RangeQuery{
		Table: 1, Limit: api.MaxRangeRows, StopBytes: api.MaxValueBytes * 3 / 2,
	})
	require.NoError(t, err)
	require.Len(t, rows, 2)
	require.Equal(t, formatRowKey(3), string(next))
	require.NoError(t, verifyRows(s.Store, api.MaxValueBytes))
}

// computeDigest applies a digest entry followed, in the same frame, by writes, and then another frame.
func (f *fixture) computeDigest(writes ...logentry.Write) (digest Digest) {
	position := api.Position{Epoch: 1, Index: f.GetApplied().Index + 1}
	digest, err := f.GetDigest(position)
	require.NoError(f.t, err)
	require.False(f.t, digest.Ready)
	require.NoError(f.t, applyEntries(f.Store, 0, &logentry.Entry{Kind: logentry.KindDigest}, newWriteEntry(writes...)))
	require.NoError(f.t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "later", fmt.Sprint(rand.Int())))))
	require.Eventually(f.t, func() bool {
		digest, err = f.GetDigest(position)
		return digest.Ready || err != nil
	}, testTimeout, pollInterval)
	require.NoError(f.t, err)
	return digest
}

func TestDigestCoversRowsAtEndOfFrame(t *testing.T) {
	hashes := map[string]int{}
	runOnBackends(t, func(t *testing.T, newFixture func() *fixture) {
		expiring := newPut(1, "ab", "c")
		expiring.ExpiresAt = 5
		for _, write := range []logentry.Write{
			newPut(1, "ab", "c"), newPut(1, "a", "bc"), newPut(2, "ab", "c"), newPut(1, "ab", "d"), expiring,
		} {
			digest := newFixture().computeDigest(write)
			require.EqualValues(t, 1, digest.RowCount)
			hashes[digest.Hash]++
		}
		s := newFixture()
		for range maxDigestCount + 1 {
			s.computeDigest()
		}
		_, err := s.GetDigest(api.Position{Epoch: 1, Index: 1})
		require.ErrorIs(t, err, ErrNoDigest)
	})
	require.Len(t, hashes, 5)
	for hash, backendCount := range hashes {
		require.Equal(t, 2, backendCount, hash)
	}
}

func FuzzDecodeRecords(f *testing.F) {
	f.Add(appendRowHeader(nil, api.Position{Epoch: 3, Index: 1042}, 7))
	f.Add((&progress{frameMillis: 5}).encode())
	f.Add((&catalog{NextTable: 3, Live: []api.TableID{1, 2}, Fenced: []api.TableID{2}}).encode())
	f.Add(new(requestCodec).appendRecord([]byte{0, 1}, newRequestID(1), storage.RequestRecord{
		Index: 9, Results: []int64{-1},
	}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if value, err := decodeRow(data); err == nil {
			decoded, err := decodeRow(append(appendRowHeader(nil, value.Version, value.ExpiresAt), value.Data...))
			require.NoError(t, err)
			require.Equal(t, value, decoded)
		}
		if first, second := new(progress), new(progress); first.decode(data) == nil {
			require.NoError(t, second.decode(first.encode()))
			require.Equal(t, first, second)
		}
		if first, second := new(catalog), new(catalog); first.decode(data) == nil {
			require.NoError(t, second.decode(first.encode()))
			require.Equal(t, first, second)
		}
		recordCount := 0
		if _, err := decodeRequestBlock(data, func(api.RequestID, storage.RequestRecord) { recordCount++ }); err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
		}
		require.LessOrEqual(t, recordCount, len(data))
	})
}
