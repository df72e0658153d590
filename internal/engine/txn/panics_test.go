package txn

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// poisonedRow makes the index of addDefectiveIndex panic. Other rows do not.
const poisonedRow = `{"n":[]}`

// addDefectiveIndex stands for a bug in package document or index: the index cannot name the field that it rejects.
func (f *fixture) addDefectiveIndex() {
	f.addIndexes(metadata.Index{Fields: []string{"/n"}})
	definition := f.sequencer.catalog.byName["t"].indexes.Definitions[0]
	definition.Index = new(*definition.Index)
	definition.Fields = nil
}

func TestPanicOfAnEditIsAFinalConflictOfItsRequestAlone(t *testing.T) {
	for _, paddingBytes := range []int{0, 100 << 10} {
		f := newDocumentFixture(t)
		f.addDefectiveIndex()
		f.loadRows([]api.Operation{newDocumentPut("k", 1, paddingBytes)})
		request := api.Request{ID: api.RequestID{1}, Origin: 1, Operations: []api.Operation{newPatch("k", poisonedRow)}}
		for range 2 {
			f.admitRequests([]api.Request{request})
			f.finishWrites()
			require.Len(t, f.responses, 1)
			assert.Equal(t, api.ConflictInvalidResult, f.responses[0].Error.Conflict.Reason)
			assert.ErrorContains(t, f.responses[0].Error, "internal error")
		}
		assert.Equal(t, request.DeriveKey(), f.entries[len(f.entries)-1].ID, "expected the conflict in the log")
		f.admitWrites([]api.Operation{newPatch("k", incrementPatch)})
		f.finishWrites()
		assert.Equal(t, `{"n":2`, f.readPrefix("k"))
	}
}

func TestPanicOfTheSequencersEvaluationIsAConflict(t *testing.T) {
	f := newDocumentFixture(t)
	batch := f.prefetch(api.Request{Operations: []api.Operation{newOperation(api.OpAdd, "k", "")}})
	batch.requests[0].pending.entry.Writes = nil // The plan has an offset in them.
	assert.ErrorContains(t, f.commitBatch(batch).Error, "internal error")
	assert.Nil(t, f.write(newOperation(api.OpAdd, "k", "")).Error)
}

func TestPanicOfAnExpiryKeepsOnlyItsRow(t *testing.T) {
	f := newDocumentFixture(t)
	f.sequencer.UnixMillis = f.host.WallTime().UnixMilli()
	rows := []api.Operation{newRowPut(0, poisonedRow), newRowPut(1, `{"n":1}`)}
	rows[0].TTLSeconds, rows[1].TTLSeconds = 1, 1
	f.loadRows(rows)
	f.addDefectiveIndex()
	f.host.Time += time.Second
	require.Equal(t, 1, f.runExpirer(NewExpirer(f.sequencer), time.Second))
	assert.Equal(t, "1", string(f.entries[len(f.entries)-1].Writes[0].Key))
}

func TestPanicOfABuildFailsItsIndex(t *testing.T) {
	f := newDocumentFixture(t)
	f.loadRows([]api.Operation{newRowPut(0, poisonedRow)})
	f.addDefectiveIndex()
	var cause string
	builder := NewIndexBuilder(f.sequencer, 100)
	builder.IsBusy = func() bool { return false }
	builder.Propose = func(command metadata.LeaderCommand) { cause = command.FailIndex.Cause }
	for range 10 {
		f.runBackgroundPass(func() { builder.Advance(f.host.Time) })
	}
	assert.Contains(t, cause, "internal error")
}
