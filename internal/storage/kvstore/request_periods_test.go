package kvstore

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

func TestRequestIsForgottenOnlyWhenOldAndBeyondTheBudget(t *testing.T) {
	const budgetCount = 100
	disk := NewMemoryDisk()
	disk.RequestIDRetention = 8 * time.Second
	disk.RequestIDMemoryBytes = budgetCount * indexBytesPerRequest
	f := openFixture(&fixture{t: t, memoryDisk: disk})
	var nowMillis int64
	requestCount := 0
	// runSeconds applies a frame each second.
	runSeconds := func(seconds, idsPerSecond int) {
		for range seconds {
			nowMillis += 1000
			entries := []*logentry.Entry{newWriteEntry()}
			for range idsPerSecond {
				entries = append(entries, &logentry.Entry{Kind: logentry.KindWrite, ID: newRequestID(requestCount)})
				requestCount++
			}
			require.NoError(t, applyEntries(f.Store, nowMillis, entries...))
		}
	}
	isRemembered := func(number int) bool {
		record, err := f.GetRequest(storage.RequestQuery{Key: newRequestID(number)})
		require.NoError(t, err)
		return record.Found
	}

	runSeconds(1, 1)
	runSeconds(600, 0)
	require.NoError(t, f.Flush())
	f.crashAndReopen(rand.New(rand.NewPCG(1, 1)))
	require.Equal(t, 10*time.Minute, f.GetRequestHorizon().OldestAge)
	runSeconds(budgetCount-1, 1)
	require.True(t, isRemembered(0), "the later IDs do not fill the budget")
	require.Zero(t, f.GetRequestHorizon().ForgottenIndex)
	runSeconds(1, 1)
	require.False(t, isRemembered(0))
	require.True(t, isRemembered(1))
	require.Positive(t, f.GetRequestHorizon().ForgottenIndex)

	firstOfBurst := requestCount
	runSeconds(8, budgetCount)
	require.True(t, isRemembered(firstOfBurst), "the budget shortens no retention")
	runSeconds(600, 0)
	require.False(t, isRemembered(requestCount-budgetCount-1))
	require.True(t, isRemembered(requestCount-budgetCount))
	require.Equal(t, 1, f.countKeys(prefixRequests))
}

func TestBudgetBoundsPeriodsAndStoredBytes(t *testing.T) {
	const budgetBytes, storedBytes = 1 << 20, 200
	policy := newRetentionPolicy(time.Minute, budgetBytes)
	periods := requestPeriods{policy: &policy}
	var forgottenIndex uint64
	const lastIndex = 200_000
	for index := uint64(1); index <= lastIndex; index++ {
		clockMillis := int64(index) * time.Hour.Milliseconds()
		periods.addBlock(index, 1, storedBytes, clockMillis)
		forgottenIndex = max(forgottenIndex, periods.expire(clockMillis))
	}
	require.Less(t, periods.old.Len(), 2*minBudgetPeriodCount)
	require.InEpsilon(t, budgetBytes*storedBytesPerBudgetByte, (lastIndex-forgottenIndex)*storedBytes, 0.01)
}

// BenchmarkLoadRequestIndex measures what each remembered ID adds to a restart, for blocks of one record and of many.
func BenchmarkLoadRequestIndex(b *testing.B) {
	const requestCount = 2_000_000
	for name, blockLength := range map[string]int{"sparse": 1, "dense": 200} {
		b.Run(name, func(b *testing.B) {
			s, err := Open(b.TempDir(), Options{})
			require.NoError(b, err)
			defer s.Close()
			entries := make([]*logentry.Entry, blockLength)
			for number := 0; number < requestCount; number += blockLength {
				for i := range entries {
					entries[i] = &logentry.Entry{
						Kind: logentry.KindWrite, ID: newRequestID(number + i),
						Fingerprint: rand.Uint64(), Origin: rand.Uint32(),
					}
				}
				require.NoError(b, applyEntries(s, 0, entries...))
			}
			require.NoError(b, s.Flush())
			for b.Loop() {
				_, err = loadRequestIndex(s.database, &s.retention, 7)
				require.NoError(b, err)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*requestCount), "ns/ID")
		})
	}
}

func TestPreviewForgetsExactlyTheRequestsThatApplyingWould(t *testing.T) {
	const frameCount, appliedCount = 60, 20
	var frames []logentry.Frame
	for number := range frameCount {
		header := logentry.Header{Epoch: uint64(1 + number/25), FirstIndex: uint64(number + 1), UnixMillis: int64(number * 700)}
		entries := []*logentry.Entry{{Kind: logentry.KindWrite, ID: newRequestID(number)}}
		frames = append(frames, logentry.EncodeFrame(header, entries, logentry.CompressionNone))
	}
	openStore := func() *fixture {
		disk := NewMemoryDisk()
		disk.RequestIDRetention = 8 * time.Second
		f := openFixture(&fixture{t: t, memoryDisk: disk})
		for i := range appliedCount {
			require.NoError(t, f.Apply(frames[i:i+1], nil))
		}
		return f
	}
	applying, previewing := openStore(), openStore()
	previewedIndex, err := previewing.PreviewFrames(frames[appliedCount+1:])
	require.NoError(t, err)
	require.EqualValues(t, appliedCount, previewedIndex, "the frames do not continue the store")
	for i := appliedCount; i < frameCount; i++ {
		require.NoError(t, applying.Apply(frames[i:i+1], nil))
		previewedIndex, err := previewing.PreviewFrames(frames[i : i+1])
		require.NoError(t, err)
		require.Equal(t, frames[i].LastIndex, previewedIndex)
		require.Equal(t, min(applying.GetRequestHorizon().ForgottenIndex, appliedCount), previewing.GetRequestHorizon().ForgottenIndex)
	}
	require.NoError(t, previewing.Flush())
	previewing.crashAndReopen(nil)
	require.EqualValues(t, appliedCount, previewing.GetApplied().Index)
	require.EqualValues(t, appliedCount, previewing.GetRequestHorizon().ForgottenIndex)
	require.NoError(t, previewing.Apply(frames[appliedCount:], nil))
	for number := int(applying.GetRequestHorizon().ForgottenIndex); number < frameCount; number++ {
		record, err := previewing.GetRequest(storage.RequestQuery{Key: newRequestID(number)})
		require.NoError(t, err)
		require.True(t, record.Found, "request %d", number)
	}
}
