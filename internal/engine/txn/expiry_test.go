package txn

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func (f *fixture) writeExpiringKey(key string, seconds uint32) {
	operation := newOperation(api.OpPut, key, "1")
	operation.TTLSeconds = seconds
	f.sequencer.UnixMillis = f.host.WallTime().UnixMilli()
	require.Nil(f.t, f.write(operation).Error)
}

// runExpirer commits, but does not apply, the deletes of that duration, and returns their number.
func (f *fixture) runExpirer(expirer *Expirer, duration time.Duration) int {
	firstCount := len(f.entries)
	for range duration / time.Millisecond {
		expirer.Advance(f.host.Time, f.host.WallTime().UnixMilli())
		f.durable[0], f.grants.SafeIndex = f.GetLastIndex(), f.GetLastIndex()
		f.tracker.Advance(f.host.Time)
		f.host.Time += time.Millisecond
		f.finishReads()
	}
	return len(f.entries) - firstCount
}

func TestExpiryResumesAfterItsCursorAndRetriesRefusedDeletes(t *testing.T) {
	const keyCount = 2*expiryScanLimit + 1
	f := newFixture(t)
	f.sequencer.overlayBytes.Limit = 64 << 20
	for index := range keyCount {
		f.writeExpiringKey(fmt.Sprint(index), 1)
	}
	f.applyAll()
	f.host.Time += time.Second
	expirer := NewExpirer(f.sequencer)
	expirer.restartAt = f.host.Time + maxRestartInterval
	f.sequencer.WriteRefusal = errOverlayFull
	require.Zero(t, f.runExpirer(expirer, time.Second))
	f.sequencer.WriteRefusal = nil
	require.Equal(t, keyCount, f.runExpirer(expirer, time.Second))
}

func TestMassExpiryYieldsToWritesButKeepsUpWithTheirTTLs(t *testing.T) {
	for ttlSeconds, expectedCount := range map[uint32]int{0: minExpiryScanLimit, 900: minExpiryScanLimit + 500} {
		f := newFixture(t)
		f.sequencer.overlayBytes.Limit = 64 << 20
		for index := range 2 * expiryScanLimit {
			f.writeExpiringKey(fmt.Sprint(index), 600)
		}
		f.applyAll()
		expirer := NewExpirer(f.sequencer)
		require.Zero(t, f.runExpirer(expirer, expiryScanInterval/2))
		for index := range 500 {
			f.writeExpiringKey(fmt.Sprint("new", index), ttlSeconds)
		}
		f.host.Time += 600 * time.Second
		runScan := func() (deleteCount int) {
			for attempt := 0; deleteCount == 0 && attempt < 1000; attempt++ {
				deleteCount = f.runExpirer(expirer, time.Millisecond)
			}
			return deleteCount
		}
		require.Equal(t, expectedCount, runScan())
		require.Equal(t, expiryScanLimit, runScan(), "without further writes")
	}
}

func TestExpiryReportsItsBacklog(t *testing.T) {
	f := newFixture(t)
	f.writeExpiringKey("earlier", 1)
	f.writeExpiringKey("later", 30)
	f.applyAll()
	f.host.Time += time.Minute
	expirer := NewExpirer(f.sequencer)
	require.Equal(t, 2, f.runExpirer(expirer, expiryScanInterval/2))
	require.Equal(t, 59*time.Second, expirer.Backlog.Truncate(time.Second))
	f.applyAll()
	f.runExpirer(expirer, time.Second)
	require.Zero(t, expirer.Backlog)
}

func TestExpiryFindsAWriteThatWasAppliedBehindItsCursor(t *testing.T) {
	f := newFixture(t)
	expirer := NewExpirer(f.sequencer)
	f.writeExpiringKey("applied early", 2)
	f.applyAll()
	f.writeExpiringKey("applied late", 1)
	require.Equal(t, 1, f.runExpirer(expirer, 3*time.Second))
	f.applyAll()
	require.Equal(t, 1, f.runExpirer(expirer, time.Second))
}

func TestExpiryChecksTheCurrentRow(t *testing.T) {
	renewal := newOperation(api.OpPut, "k", "1")
	renewal.TTLSeconds = 900
	for name, test := range map[string]struct {
		unapplied           api.Operation
		expectedDeleteCount int
	}{
		"ADD keeps the TTL": {newOperation(api.OpAdd, "k", ""), 1},
		"PUT renews it":     {renewal, 0},
		"PUT removes it":    {newOperation(api.OpPut, "k", "1"), 0},
		"DELETE":            {newOperation(api.OpDelete, "k", ""), 0},
	} {
		f := newFixture(t)
		f.writeExpiringKey("k", 1)
		f.applyAll()
		require.Nil(t, f.write(test.unapplied).Error)
		require.Equal(t, test.expectedDeleteCount, f.runExpirer(NewExpirer(f.sequencer), 2*time.Second), name)
	}
}

func TestExpiryCarriesTheLastValue(t *testing.T) {
	f := newFixture(t)
	f.writeExpiringKey("counter", 1)
	expiresAt := f.entries[len(f.entries)-1].Writes[0].ExpiresAt
	f.applyAll()
	add := newOperation(api.OpAdd, "counter", "")
	add.Delta = 41
	require.Nil(t, f.write(add).Error)
	require.Equal(t, 1, f.runExpirer(NewExpirer(f.sequencer), 2*time.Second))
	write := &f.entries[len(f.entries)-1].Writes[0]
	require.True(t, write.IsExpiry())
	require.Equal(t, "42", string(write.Value))
	require.Equal(t, expiresAt, write.ExpiresAt)
}

func TestExpiryScanIsBoundedInBytes(t *testing.T) {
	const keyCount, keysPerScan = 9, 4
	f := newFixture(t)
	f.sequencer.overlayBytes.Limit = 64 << 20
	value := strings.Repeat("v", expiryScanBytes/keysPerScan)
	for index := range keyCount {
		operation := newOperation(api.OpPut, fmt.Sprint(index), value)
		operation.TTLSeconds = 1
		f.sequencer.UnixMillis = f.host.WallTime().UnixMilli()
		require.Nil(t, f.write(operation).Error)
	}
	f.applyAll()
	expirer, deleteCount := NewExpirer(f.sequencer), 0
	expirer.restartAt = f.host.Time + maxRestartInterval
	for range 1500 {
		count := f.runExpirer(expirer, time.Millisecond)
		require.LessOrEqual(t, count, keysPerScan)
		deleteCount += count
	}
	require.Equal(t, keyCount, deleteCount)
	require.Equal(t, value, string(f.entries[len(f.entries)-1].Writes[0].Value))
}
