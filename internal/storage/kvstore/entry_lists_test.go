package kvstore

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/storage"
)

// formatFields returns the index key of string fields.
func formatFields(fields ...any) (key string) {
	for _, field := range fields {
		key += fmt.Sprint("\x40", field, "\x00")
	}
	return key
}

func readPrefix(s *Store, table api.TableID, prefix string, limit int) (rows []string, hasNext bool, err error) {
	page, next, err := s.ReadRange(storage.RangeQuery{Table: table, Start: []byte(prefix), End: []byte(prefix + "\xff"), Limit: limit})
	for _, row := range page {
		rows = append(rows, string(row.Key)+"="+string(row.Value))
	}
	return rows, len(next) > 0, err
}

// countingScanner counts the scans of Pebble.
type countingScanner struct {
	reader
	scanCount atomic.Int64
	// afterNextScan may be nil.
	afterNextScan func()
}

func (c *countingScanner) scan(keys span, order direction, visit func(key, value []byte) error) error {
	c.scanCount.Add(1)
	if afterScan := c.afterNextScan; afterScan != nil {
		c.afterNextScan = nil
		defer afterScan()
	}
	return c.reader.scan(keys, order, visit)
}

func TestEntryListServesAPrefixAcrossDrainsUntilNoScanUsesIt(t *testing.T) {
	f := newPebbleFixture(t)
	buffer, prefix := f.database.(*writeBuffer), formatFields("customer")
	base := &countingScanner{reader: buffer.base}
	buffer.base = base
	drainWrites := func(writes ...logentry.Write) {
		require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(writes...)))
		require.NoError(t, f.Flush())
	}
	requireRows := func(expectedScanCount int64, expected ...string) {
		t.Helper()
		before := base.scanCount.Load()
		rows, _, err := readPrefix(f.Store, 1, prefix, 10)
		require.NoError(t, err)
		require.Equal(t, expected, strings.Fields(strings.ReplaceAll(strings.Join(rows, " "), prefix, "")))
		require.Equal(t, expectedScanCount, base.scanCount.Load()-before)
	}
	drainWrites(newPut(1, prefix+"b", "1"), newPut(1, prefix+"d", "1"))
	requireRows(1, "b=1", "d=1")
	drainWrites(newPut(1, prefix+"a", "2"), newPut(1, prefix+"b", "2"), logentry.Write{Table: 1, Key: []byte(prefix + "d"), Delete: true})
	requireRows(0, "a=2", "b=2")
	drainWrites(newPut(1, prefix+"e", "3"))
	drainWrites(newPut(1, prefix+"f", "4"))
	requireRows(1, "a=2", "b=2", "e=3", "f=4")
}

func TestScanCachesNoListThatADrainHasOvertaken(t *testing.T) {
	for _, beginsBeforeScan := range []bool{false, true} {
		f := newPebbleFixture(t)
		buffer, prefix := f.database.(*writeBuffer), formatFields("customer")
		base := &countingScanner{reader: buffer.base}
		buffer.base = base
		require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, prefix+"a", ""))))
		require.NoError(t, f.Flush())
		require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, prefix+"b", ""))))
		base.afterNextScan = func() { require.NoError(t, f.Flush()) }
		if beginsBeforeScan {
			epoch, flushed := buffer.cache.epoch.Load(), make(chan error, 1)
			buffer.filter.commitMutex.Lock()
			go func() { flushed <- f.Flush() }()
			require.Eventually(t, func() bool { return buffer.cache.epoch.Load() != epoch }, time.Minute, time.Millisecond)
			base.afterNextScan = func() {
				buffer.filter.commitMutex.Unlock()
				require.NoError(t, <-flushed)
			}
		}
		for range 2 {
			rows, _, err := readPrefix(f.Store, 1, prefix, 10)
			require.NoError(t, err)
			require.Len(t, rows, 2, "beginsBeforeScan is %v", beginsBeforeScan)
		}
	}
}

func TestPrefixScansMatchAModel(t *testing.T) {
	for seed := range uint64(2) {
		f, random := newPebbleFixture(t), rand.New(rand.NewPCG(seed, 0))
		// Tables 1 and 65 share their field counts.
		models := map[api.TableID]map[string]string{1: {}, 65: {}}
		drawPrefix := func() (api.TableID, string) {
			fields := []any{random.IntN(3), random.IntN(3)}
			return api.TableID(1 + 64*random.IntN(2)), formatFields(fields[:1+random.IntN(2)]...)
		}
		for step := range 3000 {
			// Deletes prevail in every other period, so that lists become too short.
			table, prefix := drawPrefix()
			for range random.IntN(8) {
				key := prefix + []string{"", "\xff", fmt.Sprintf("\x01%02d", random.IntN(40))}[min(random.IntN(20), 2)]
				write := newPut(table, key, fmt.Sprint(step, strings.Repeat("v", 3000*(random.IntN(60)/59))))
				if models[table][key] = string(write.Value); random.IntN(10) < 1+8*(step/500%2) {
					write.Delete, write.Value = true, nil
					delete(models[table], key)
				}
				require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(write)))
			}
			if random.IntN(60) == 0 {
				require.NoError(t, f.Flush())
			}
			table, prefix = drawPrefix()
			var expected []string
			for _, key := range slices.Sorted(maps.Keys(models[table])) {
				if prefix <= key && key < prefix+"\xff" {
					expected = append(expected, key+"="+models[table][key])
				}
			}
			limit := 1 + random.IntN(1+step%3*random.IntN(60))
			rows, hasNext, err := readPrefix(f.Store, table, prefix, limit)
			require.NoError(t, err)
			require.True(t, slices.Equal(expected[:min(limit, len(expected))], rows), "seed %d, step %d", seed, step)
			require.Equal(t, len(expected) > limit, hasNext, "seed %d, step %d", seed, step)
		}
	}
}

// Each entry moves the one key of a prefix, so a scan that mixes two states finds none, two, or an old one.
func TestPrefixScansDuringDrainsReadOneCurrentState(t *testing.T) {
	const prefixCount, moveCount = 50, 6000
	f, random := newPebbleFixture(t), rand.New(rand.NewPCG(1, 0))
	var numbers [prefixCount]atomic.Int64
	formatKey := func(prefix int, number int64) string { return fmt.Sprintf("%s\x01%06d", formatFields(prefix), number) }
	moveKey := func(prefix int) {
		number := numbers[prefix].Load()
		removal := logentry.Write{Table: 1, Key: []byte(formatKey(prefix, number)), Delete: true}
		padding := newPut(2, "padding", strings.Repeat("v", 1000))
		require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(removal, newPut(1, formatKey(prefix, number+1), ""), padding)))
		numbers[prefix].Add(1)
	}
	for prefix := range prefixCount {
		moveKey(prefix)
	}
	var isDone atomic.Bool
	var scanners errgroup.Group
	for range 2 {
		scanners.Go(func() error {
			for prefix := 0; !isDone.Load(); prefix = (prefix + 1) % prefixCount {
				oldest := formatKey(prefix, numbers[prefix].Load())
				if rows, _, err := readPrefix(f.Store, 1, formatFields(prefix), 5); err != nil || len(rows) != 1 || rows[0] < oldest {
					return fmt.Errorf("expected one row from %q on, got %q and error %w", oldest, rows, err)
				}
			}
			return nil
		})
	}
	for range moveCount {
		moveKey(random.IntN(1 + random.IntN(prefixCount)))
	}
	isDone.Store(true)
	require.NoError(t, scanners.Wait())
}

func TestEntryListIsIgnoredOnceItsTableIsDropped(t *testing.T) {
	f, prefix := newPebbleFixture(t), formatFields("customer")
	requireRowCount := func(expected int) {
		t.Helper()
		rows, _, err := readPrefix(f.Store, 1, prefix, 10)
		require.NoError(t, err)
		require.Len(t, rows, expected)
	}
	setCatalog := func(live ...api.TableID) {
		catalog := &logentry.Catalog{NextTable: 2, Live: live}
		require.NoError(t, applyEntries(f.Store, 0, &logentry.Entry{Kind: logentry.KindCatalog, Catalog: catalog}))
	}
	setCatalog(1)
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, prefix+"a", ""))))
	require.NoError(t, f.Flush())
	requireRowCount(1)
	setCatalog()
	requireRowCount(0)
	require.NoError(t, f.Flush())
	requireRowCount(0)
}

// The deleted keys stay in Pebble, because a snapshot has their rows.
func TestStepLimitAfterAPageOnlyEndsItsEntryList(t *testing.T) {
	f, prefix := newPebbleFixture(t), formatFields("customer")
	var puts, deletes []logentry.Write
	for number := range 100 {
		puts = append(puts, newPut(1, fmt.Sprintf("%s%02d", prefix, number), ""))
		deletes = append(deletes, logentry.Write{Table: 1, Key: puts[number].Key, Delete: true})
	}
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(puts...)))
	snapshot, err := f.OpenSnapshot()
	require.NoError(t, err)
	defer snapshot.Close()
	require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(deletes[3:99]...)))
	require.NoError(t, f.Flush())

	rows, _, err := f.ReadRange(storage.RangeQuery{Table: 1, Start: []byte(prefix), End: []byte(prefix + "\xff"), Limit: 1, MaxStepCount: 20})
	require.NoError(t, err)
	require.Len(t, rows, 1)
	allRows, _, err := readPrefix(f.Store, 1, prefix, 10)
	require.NoError(t, err)
	require.Len(t, allRows, 4)
}
