package kvstore

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage/diskio"
)

func TestDigestShowsProgressUsesTheBudgetAndCanBeCancelled(t *testing.T) {
	// The estimate counts whole blocks, so it needs many.
	const rowCount = 8000
	f := newPebbleFixture(t)
	require.NoError(t, errors.Join(applyRows(f.Store, rowCount, testValueBytes), f.Flush()))
	// A small file counts with its index and footer, and a compaction during the estimate would change the total.
	require.NoError(t, f.database.(*writeBuffer).compactToLastLevel(newPrefixSpan(prefixRow)))
	var computeDigest func()
	f.budget = new(diskio.Budget)
	f.runBackground = func(work func()) { computeDigest = work }
	require.NoError(t, applyEntries(f.Store, 0, &logentry.Entry{Kind: logentry.KindDigest}))
	f.runBackground = runGoroutine

	lastKey := encodeTableKey(prefixRow, 1, []byte(formatRowKey(rowCount/2)))
	require.NoError(t, f.digests.reportProgress(f.digests.jobs[0], rowCount/2, lastKey))
	digest, err := f.GetDigest(f.GetApplied())
	require.NoError(t, err)
	require.False(t, digest.Ready)
	require.EqualValues(t, rowCount/2, digest.RowCount)
	require.InDelta(t, 0.5, digest.Progress, 0.2)

	f.CancelDigests()
	computeDigest()
	_, err = f.GetDigest(f.GetApplied())
	require.ErrorIs(t, err, ErrDigestCancelled)
	busyTime, _ := f.budget.GetTotals()
	require.Positive(t, busyTime)
	for range f.snapshots.Range {
		require.Fail(t, "the cancelled digest keeps its snapshot")
	}
}
