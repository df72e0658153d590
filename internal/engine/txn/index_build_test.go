package txn

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// F967: under load the store is always a round trip behind the log, so a wait for each index would add up to minutes.
func TestNewLeaderChecksFinishedIndexesWithoutWaitingForLaterWrites(t *testing.T) {
	f := newFixture(t)
	f.addIndexes(slices.Repeat([]metadata.Index{{Fields: []string{"/n"}}}, 16)...)
	countReadyIndexes := func(afterStep func()) int {
		builder := NewIndexBuilder(f.sequencer, 1)
		builder.IsBusy = func() bool { return false }
		defer builder.Close()
		for range 200 {
			builder.Advance(f.host.Time)
			f.host.Time += time.Millisecond
			f.finishReads()
			afterStep()
		}
		return len(builder.isReady)
	}
	require.Equal(t, 16, countReadyIndexes(func() {
		f.durable[0], f.grants.SafeIndex = f.GetLastIndex(), f.GetLastIndex()
		if f.tracker.Advance(f.host.Time); f.store.GetApplied().Index < f.GetLastIndex() {
			f.applyAll()
		}
	}))
	require.Equal(t, 16, countReadyIndexes(func() { f.Append(&logentry.Entry{Kind: logentry.KindNoop}) }))
}
