package hotkeys

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const collectInterval = 250 * time.Millisecond

type fixture struct {
	Window
	recorder telemetry.Recorder
	now      host.Time
}

func newFixture() *fixture {
	f := &fixture{now: time.Hour}
	f.AddBatches(f.now, nil, false)
	f.recorder.SetState(&metadata.State{Epoch: 1})
	return f
}

func (f *fixture) addTransaction(conflict *logentry.Conflict, keys ...string) {
	operations := make([]api.Operation, len(keys))
	for i, key := range keys {
		operations[i] = api.Operation{Table: []byte("bookings"), Key: []byte(key)}
	}
	f.recorder.AddOperations(operations, conflict)
}

// collectSamples returns the number of sampled operations.
func (f *fixture) collectSamples() int {
	f.now += collectInterval
	batches := f.recorder.Take(nil)
	f.AddBatches(f.now, batches, true)
	return len(batches[len(batches)-1].Keys.Operations)
}

// The bounds are over 8 standard deviations from the expected values.
func TestRareConflictsRankAboveAPeakLoad(t *testing.T) {
	f := newFixture()
	for interval := range 48 {
		// Every transaction has the same shape, so a sampler with a fixed gap could miss its second key.
		for i := range 22_500 {
			f.addTransaction(nil, fmt.Sprint(interval, "/", i), "counter")
		}
		f.addTransaction(&logentry.Conflict{Conflict: api.Conflict{Operation: 2}}, "other", "\xffcontended")
		if sampleCount := f.collectSamples(); interval >= 8 {
			require.Less(t, sampleCount, 600)
		}
	}
	report := f.RankKeys()
	assert.EqualValues(t, 10_000, report.WindowMillis)
	assert.InEpsilon(t, 180_000, report.OperationRate, 0.1)
	require.Len(t, report.Keys, 2, "no row that was drawn once is listed")
	assert.Equal(t, api.RowName{Table: "bookings", KeyBase64: []byte("\xffcontended")}, report.Keys[0].RowName)
	assert.EqualValues(t, 4, report.Keys[0].ConflictRate)
	assert.Equal(t, "counter", report.Keys[1].Key)
	assert.InEpsilon(t, 90_000, report.Keys[1].OperationRate, 0.15)

	// The sampler follows a falling load, and the earlier rows leave the window.
	for range 48 {
		f.addTransaction(nil, "quiet")
		f.collectSamples()
	}
	assert.Equal(t, []api.HotKey{{RowName: api.RowName{Table: "bookings", Key: "quiet"}, OperationRate: 4}}, f.RankKeys().Keys)
}

func TestManyConflictsLeaveRoomForTheBusiestRows(t *testing.T) {
	f := newFixture()
	for range minSampleCount {
		for i := range 2 * maxKeyCount {
			f.addTransaction(&logentry.Conflict{Conflict: api.Conflict{Operation: 1}}, fmt.Sprint(i))
		}
		f.addTransaction(nil, "counter", "counter")
	}
	f.collectSamples()
	keys := f.RankKeys().Keys
	require.Len(t, keys, maxKeyCount)
	assert.Equal(t, "counter", keys[maxContendedCount].Key)

	f.AddBatches(f.now, nil, false)
	assert.Nil(t, f.RankKeys(), "a former leader reports nothing")
}

func TestWindowOfANodeThatLeadsFromItsStartExcludesTheTimeBefore(t *testing.T) {
	f := newFixture()
	f.Window = Window{}
	for range 5 {
		f.addTransaction(nil, "counter")
		f.collectSamples()
	}
	report := f.RankKeys()
	assert.EqualValues(t, 1000, report.WindowMillis)
	assert.EqualValues(t, 4, report.OperationRate)
}
