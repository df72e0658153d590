package kvstore

import (
	"bytes"
	"cmp"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

var historySeedCount = flag.Uint64("history-seeds", 1, "number of seeds of TestConcurrentReadsMatchTheHistory")

const (
	// Table 1 is never dropped. Each entry at a multiple of historyDropInterval drops the older of the two other tables.
	historyLength, historyDropInterval, historyKeyCount = 500, 90, 1000
	// The entries up to historyOldFormatLength are applied in the format of release 0.4.0, or all if that is under test.
	historyOldFormatLength = 150
)

// rowHistory is a log, with the writes of each key. It gives the expected row at any index.
type rowHistory struct {
	entries []*logentry.Entry
	writes  map[modelKey][]indexedWrite
}

type indexedWrite struct {
	index uint64
	logentry.Write
}

// listHistoryTables returns the tables that exist after the entry at index.
func listHistoryTables(index uint64) []api.TableID {
	dropCount := api.TableID(index / historyDropInterval)
	return []api.TableID{1, 2 + dropCount, 3 + dropCount}
}

func generateRowHistory(random *rand.Rand) *rowHistory {
	h := &rowHistory{writes: map[modelKey][]indexedWrite{}}
	for index := uint64(1); index <= historyLength; index++ {
		entry, tables := newWriteEntry(), listHistoryTables(index)
		h.entries = append(h.entries, entry)
		if index%historyDropInterval == 0 {
			entry.Kind, entry.Catalog = logentry.KindCatalog, &logentry.Catalog{NextTable: tables[2] + 1, Live: tables}
			continue
		}
		for _, number := range random.Perm(historyKeyCount >> random.IntN(5))[:30] {
			write := newPut(tables[random.IntN(len(tables))], formatRowKey(uint64(number)), "")
			if write.Delete = random.IntN(8) == 0; !write.Delete {
				// The sizes are below minSeparatedValueBytes, within a block, and beyond a page.
				repeatCount := []int{1, 8, 20, 40, 40, 40, 60, 400}[random.IntN(8)]
				write.Value = []byte(strings.Repeat(fmt.Sprint(index, "/", write.Table, "/", number, ";"), repeatCount))
				write.ExpiresAt = max(random.Int64N(2*maxExpiry)-maxExpiry, 0)
			}
			key := modelKey{write.Table, string(write.Key)}
			entry.Writes, h.writes[key] = append(entry.Writes, write), append(h.writes[key], indexedWrite{index, write})
		}
	}
	return h
}

// checkRow requires that value is the row of key at some index in [firstIndex, lastIndex].
func (h *rowHistory) checkRow(key modelKey, value storedvalue.Value, firstIndex, lastIndex uint64) error {
	writes := h.writes[key]
	for index := firstIndex; index <= lastIndex; index++ {
		expected := indexedWrite{Write: logentry.Write{Delete: true}}
		count := sort.Search(len(writes), func(i int) bool { return writes[i].index > index })
		if count > 0 && slices.Contains(listHistoryTables(index), key.table) {
			expected = writes[count-1]
		}
		if value.Found != expected.Delete && (expected.Delete || (value.Version.Index == expected.index &&
			value.ExpiresAt == expected.ExpiresAt && bytes.Equal(value.Data, expected.Value))) {
			return nil
		}
	}
	return fmt.Errorf("the row %v has version %v (found: %v) at indexes %d to %d", key, value.Version, value.Found, firstIndex, lastIndex)
}

// checkTable requires that rows has every row of table, at some index in [firstIndex, lastIndex].
func (h *rowHistory) checkTable(table api.TableID, rows map[string]storedvalue.Value, firstIndex, lastIndex uint64) (err error) {
	for number := uint64(0); number < historyKeyCount && err == nil; number++ {
		key := formatRowKey(number)
		err = h.checkRow(modelKey{table, key}, rows[key], firstIndex, lastIndex)
	}
	return err
}

// checkSnapshot closes snapshot. It includes the last dropped table.
func (h *rowHistory) checkSnapshot(snapshot *Snapshot) (err error) {
	index := snapshot.Position.Index
	tables := listHistoryTables(index)
	for _, table := range append(tables, tables[1]-1) {
		rows := map[string]storedvalue.Value{}
		err = errors.Join(err, snapshot.Scan(table, func(key []byte, value storedvalue.Value) error {
			value.Data = bytes.Clone(value.Data)
			rows[string(key)] = value
			return nil
		}), h.checkTable(table, rows, index, index))
	}
	return errors.Join(err, snapshot.Close())
}

// checkReads reads every key of table singly and by ranges. A read may see the entry whose Apply has not returned.
func (h *rowHistory) checkReads(s *Store, table api.TableID, isReverse bool) error {
	firstIndex, reads := s.GetApplied().Index, make([]storage.RowRead, historyKeyCount)
	for number := range reads {
		reads[number] = storage.RowRead{Table: table, Key: []byte(formatRowKey(uint64(number)))}
	}
	err := s.GetRows(reads)
	pointRows, rangeRows := map[string]storedvalue.Value{}, map[string]storedvalue.Value{}
	for _, read := range reads {
		pointRows[string(read.Key)] = read.Value
	}
	query := storage.RangeQuery{Table: table, Limit: 150, Reverse: isReverse}
	for hasMore := true; hasMore && err == nil; {
		var rows []api.Row
		var next []byte
		rows, next, err = s.ReadRange(query)
		for _, row := range rows {
			rangeRows[string(row.Key)] = storedvalue.Value{Found: true, Version: row.Version, ExpiresAt: row.ExpiresAt, Data: row.Value}
		}
		if hasMore = len(next) > 0; isReverse {
			query.End = next
		} else {
			query.Start = next
		}
	}
	lastIndex := s.GetApplied().Index + 1
	return cmp.Or(err, h.checkTable(table, pointRows, firstIndex, lastIndex), h.checkTable(table, rangeRows, firstIndex, lastIndex))
}

func (h *rowHistory) checkStore(s *Store) error {
	snapshot, err := s.OpenSnapshot()
	if err != nil {
		return err
	}
	err = h.checkSnapshot(snapshot)
	for _, table := range listHistoryTables(s.GetApplied().Index) {
		err = errors.Join(err, h.checkReads(s, table, false))
	}
	return err
}

// historyRun applies a rowHistory to a succession of stores. Each starts from a crash or a checkpoint of the one before.
type historyRun struct {
	*rowHistory
	t           *testing.T
	random      *rand.Rand
	isFinalized atomic.Bool
}

// openStore draws sizes at which indexes lack rows, files keep only groups of their entries, and the scan cache evicts.
func (r *historyRun) openStore(fs vfs.FS) *Store {
	options := newTestOptions(emptyBallastFS{fs})
	options.IndexBytes, options.RowCacheBytes = 1<<(10+4*r.random.IntN(4)), 64<<(10+r.random.IntN(4))
	options.RequiresOldFormat = func() bool { return !r.isFinalized.Load() }
	// Tables leave the row filter one after another, also during its scan. No answer may depend on that.
	var callCount atomic.Uint32
	options.ListScannedTables = func() []api.TableID { return []api.TableID{api.TableID(callCount.Add(1) / 4 * 2)} }
	s, err := Open(testDirectory, options)
	require.NoError(r.t, err)
	return s
}

// applyBesideReads applies the entries up to lastIndex, while other goroutines check reads and overlapping snapshots.
func (r *historyRun) applyBesideReads(s *Store, lastIndex uint64) {
	var isDone atomic.Bool
	var readers errgroup.Group
	repeatUntilDone := func(check func(round int) error) {
		readers.Go(func() (err error) {
			for round := 0; err == nil && !isDone.Load(); round++ {
				err = check(round)
			}
			return err
		})
	}
	repeatUntilDone(func(round int) error {
		return r.checkReads(s, listHistoryTables(s.GetApplied().Index)[round%3], round%2 == 0)
	})
	for _, age := range []time.Duration{0, 50 * time.Millisecond} {
		repeatUntilDone(func(int) error {
			snapshot, err := s.OpenSnapshot()
			if err != nil {
				return err
			}
			time.Sleep(age)
			return r.checkSnapshot(snapshot)
		})
	}
	var err error
	for index := s.GetApplied().Index; index < lastIndex && err == nil; index++ {
		if index == historyOldFormatLength && !isOldFormatTested() {
			r.isFinalized.Store(true)
		}
		err = applyEntries(s, 0, r.entries[index])
		time.Sleep(time.Duration(r.random.IntN(3)) * time.Millisecond) // The converter runs only between drains.
	}
	isDone.Store(true)
	require.NoError(r.t, errors.Join(err, readers.Wait()))
}

// runStore applies some entries, and returns the disk of the next store.
func (r *historyRun) runStore(fs *vfs.MemFS) (next *vfs.MemFS, isComplete bool) {
	var mutex sync.Mutex
	var images []*vfs.MemFS
	crashRandom := rand.New(rand.NewPCG(r.random.Uint64(), 0))
	s := r.openStore(errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		isFileChange := operation.Kind != errorfs.OpFileWrite && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
		if isFileChange && crashRandom.IntN(100) == 0 {
			images = append(images, cloneAfterCrash(fs, crashRandom))
		}
		return nil
	})))
	require.NoError(r.t, r.checkStore(s))
	r.applyBesideReads(s, min(s.GetApplied().Index+30+r.random.Uint64N(100), historyLength))
	isComplete = s.GetApplied().Index == historyLength
	flushedIndex, err := s.GetFlushedIndex()
	require.NoError(r.t, err)
	if next = cloneAfterCrash(fs, r.random); r.random.IntN(3) == 0 {
		manifest, stream := readCheckpoint(r.t, s, 1)
		next = vfs.NewCrashableMem()
		target := r.openStore(next)
		require.NoError(r.t, stageCheckpoint(r.t, target, manifest, stream).Commit())
		require.NoError(r.t, errors.Join(r.checkStore(target), target.Close()))
	}
	require.NoError(r.t, s.Close())
	for _, image := range append(images, next) {
		s = r.openStore(image)
		require.NoError(r.t, errors.Join(r.checkStore(s), s.Close()))
	}
	require.GreaterOrEqual(r.t, s.GetApplied().Index, flushedIndex)
	return next, isComplete
}

// The conversion, censuses, drops, snapshots, checkpoints and power losses overlap here. The other tests take them in pairs.
func TestConcurrentReadsMatchTheHistory(t *testing.T) {
	t.Parallel()
	for seed := range *historySeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			run := &historyRun{rowHistory: generateRowHistory(random), t: t, random: random}
			for fs, isComplete := vfs.NewCrashableMem(), false; !isComplete; {
				fs, isComplete = run.runStore(fs)
			}
		})
	}
}
