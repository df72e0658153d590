package kvstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// Two nodes apply one log. The one without a budget has forgotten the ID when it is used again.
func TestReusedForgottenIDHasOneAnswerOnEveryNode(t *testing.T) {
	id := newRequestID(1)
	entries := map[string]logentry.Entry{
		"write":        {Kind: logentry.KindWrite, ID: id, Fingerprint: 1},
		"other write":  {Kind: logentry.KindWrite, ID: id, Fingerprint: 2},
		"conflict":     {Kind: logentry.KindConflict, ID: id, Fingerprint: 1, Conflict: &logentry.Conflict{}},
		"cancellation": {Kind: logentry.KindCancel, ID: id},
	}
	entries["conflict"].Conflict.IsOriginal = true
	findIndexes := func(budgetBytes int64, older, newer logentry.Entry) (indexes []uint64) {
		disk := NewMemoryDisk()
		disk.RequestIDRetention = 8 * time.Second
		disk.RequestIDMemoryBytes = budgetBytes
		f := openFixture(&fixture{t: t, memoryDisk: disk})
		require.NoError(t, applyEntries(f.Store, 0, &older))
		for second := range int64(30) {
			require.NoError(t, applyEntries(f.Store, second*1000, newWriteEntry()))
		}
		require.Equal(t, budgetBytes == 0, f.GetRequestHorizon().ForgottenIndex > 0)
		require.NoError(t, applyEntries(f.Store, 30_000, &newer))
		for _, fingerprint := range []uint64{0, newer.Fingerprint} {
			record, err := f.GetRequest(storage.RequestQuery{Key: id, LegacyKey: id, Fingerprint: fingerprint})
			require.NoError(t, err)
			indexes = append(indexes, record.Index)
		}
		return indexes
	}
	for olderName, older := range entries {
		for newerName, newer := range entries {
			assert.Equal(t, findIndexes(0, older, newer), findIndexes(1<<20, older, newer), "%s, then %s", olderName, newerName)
		}
	}
}

func TestRecordIsSupersededOnlyIfItsSuccessorCouldHaveFoundIt(t *testing.T) {
	newRecord := func(fingerprint, index, epoch, versionIndex uint64) storage.RequestRecord {
		version := api.Position{Epoch: epoch, Index: versionIndex}
		return storage.RequestRecord{Found: true, Fingerprint: fingerprint, Index: index, Version: version}
	}
	first, aborted, conflict := newRecord(1, 10, 2, 10), newRecord(1, 20, 2, 20), newRecord(2, 5, 2, 5)
	aborted.Aborted = true
	conflict.Conflict = &logentry.Conflict{}
	merged, laterMerged := newRecord(2, 30, 1, 12), newRecord(3, 50, 2, 40)
	resumedConflict := newRecord(2, 25, 2, 25)
	resumedConflict.Conflict = &logentry.Conflict{}
	for name, test := range map[string]struct{ expected, other storage.RequestRecord }{
		"a write before a resumed conflict": {first, resumedConflict},
		"an aborted reuse":                  {aborted, first},
		"a conflict before another write":   {conflict, aborted},
		"a write during a fence":            {first, merged},
		"the write behind that fence":       {merged, first},
		"writes behind two fences":          {merged, laterMerged},
	} {
		lookup := requestLookup{records: []storage.RequestRecord{test.other, test.expected}}
		assert.Equal(t, test.expected, lookup.selectRecord(test.expected.Fingerprint), name)
	}
}
