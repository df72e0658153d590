package txn

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// unreservedBytes covers the plan of 1,000 operations, and the small edits of one goroutine.
	unreservedBytes = 4 << 20
	// maxHeldBytes is what a node with the least memory has for one request.
	maxHeldBytes = 80 << 20
	// garbageFactor bounds what an operation allocates for each byte of its texts, and frees before the next one.
	garbageFactor = 8
)

// memoryProbe compares the heap with the reservations, from its creation on.
type memoryProbe struct {
	*fixture
	memory       *fairshare.Memory
	start        runtime.MemStats
	startGranted int64
}

func (f *fixture) limitMemory(limitBytes int) *fairshare.Memory {
	f.sequencer.Reserver = &fairshare.Reserver{Memory: fairshare.NewMemory(limitBytes)}
	return f.sequencer.Reserver.Memory
}

func readLiveHeap() (statistics runtime.MemStats) {
	runtime.GC()
	runtime.GC() // A sync.Pool keeps its contents for one collection.
	runtime.ReadMemStats(&statistics)
	return statistics
}

func (f *fixture) startProbe() *memoryProbe {
	memory := f.sequencer.Reserver.Memory
	return &memoryProbe{f, memory, readLiveHeap(), memory.GetGrantedBytes()}
}

// requireHeldWithinReservations is called while work waits for the sequencer.
func (p *memoryProbe) requireHeldWithinReservations() {
	heldBytes := int(readLiveHeap().HeapAlloc) - int(p.start.HeapAlloc)
	p.t.Logf("held %d KiB, reserved %d KiB", heldBytes>>10, p.memory.GetReservedBytes()>>10)
	require.LessOrEqual(p.t, heldBytes, min(p.memory.GetReservedBytes()+unreservedBytes, maxHeldBytes), "bytes held")
}

func (p *memoryProbe) requireAllocatedWithinGrants(garbageBytes int) {
	var end runtime.MemStats
	runtime.ReadMemStats(&end)
	allocatedBytes, grantedBytes := int(end.TotalAlloc-p.start.TotalAlloc), int(p.memory.GetGrantedBytes()-p.startGranted)
	p.t.Logf("allocated %d KiB, granted %d KiB", allocatedBytes>>10, grantedBytes>>10)
	require.LessOrEqual(p.t, allocatedBytes, grantedBytes+unreservedBytes+garbageBytes, "bytes allocated")
}

// loadRows stores rows with the entries of the table's indexes, and leaves the overlay empty.
func (f *fixture) loadRows(rows []api.Operation) {
	for _, row := range rows {
		f.admitWrites([]api.Operation{row})
		f.finishWrites()
		f.requireSuccesses(1)
	}
	for f.applyLog(); f.sequencer.overlay.writes.Len() > 0; {
		f.evictApplied()
	}
}

// countGarbageBytes allows for the operations after the first.
func (s *memoryShape) countGarbageBytes() (byteCount int) {
	for i := 1; i < len(s.operations); i++ {
		if byteCount += garbageFactor * len(s.operations[i].Value); i < len(s.rows) {
			byteCount += garbageFactor * len(s.rows[i].Value)
		}
	}
	return byteCount
}

func TestMostExpensiveWritesStayWithinTheirReservations(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, shape := range append(listDocumentShapes(random), listIndexShapes(random)...) {
		t.Run(shape.name, func(t *testing.T) {
			f := newDocumentFixture(t)
			memory := f.limitMemory(1 << 30)
			f.addIndexes(shape.indexes...)
			f.loadRows(shape.rows)
			require.Nil(t, (&api.Request{Kind: api.KindWrite, Operations: shape.operations}).Validate())

			probe := f.startProbe()
			f.admitWrites(shape.operations)
			f.host.RunPending()
			probe.requireHeldWithinReservations()
			f.finishWrites()
			probe.requireAllocatedWithinGrants(shape.countGarbageBytes())
			assert.Zero(t, memory.GetReservedBytes())
			if shape.expectedConflict == "" {
				f.requireSuccesses(1)
			} else {
				assert.ErrorContains(t, f.responses[0].Error, shape.expectedConflict)
			}
		})
	}
}

func TestWaitingSmallWritesHoldOnlyReservedMemory(t *testing.T) {
	const rowCount = 1000
	random, f := rand.New(rand.NewPCG(1, 1)), newDocumentFixture(t)
	memory := f.limitMemory(8 << 20)
	f.loadRows(repeatOperations(rowCount, func(key int) api.Operation { return newRowPut(key, `{"n":0,"text":"`+drawText(random, 11_000)+`"}`) }))
	probe := f.startProbe()
	var batches []*Batch
	for key := range rowCount {
		request := api.Request{Operations: []api.Operation{newPatch(fmt.Sprint(key), incrementPatch)}}
		batches = append(batches, f.open(request, f.prepare(request)))
	}
	probe.requireHeldWithinReservations()
	f.responses = nil
	for _, batch := range batches {
		f.sequencer.Admit(f.host.Time, f.queue, batch, new(1))
	}
	f.finishWrites()
	f.requireSuccesses(rowCount)
	assert.Zero(t, memory.GetReservedBytes())
	assert.Equal(t, `{"n":1`, f.readPrefix(fmt.Sprint(rowCount-1)))
}

// runBackgroundPass commits and applies what advance has logged, and runs its jobs.
func (f *fixture) runBackgroundPass(advance func()) {
	f.sequencer.Reserver.RunGranted()
	advance()
	f.finishWrites()
	if f.host.Time += buildPollInterval; f.sequencer.appliedIndex < f.GetLastIndex() {
		f.applyAll()
	}
}

func (f *fixture) countLoggedWrites(firstIndex uint64, isIndexEntry bool) (count int) {
	for _, entry := range f.entries[firstIndex:] {
		for _, write := range entry.Writes {
			if write.IsIndexEntry == isIndexEntry {
				count++
			}
		}
	}
	return count
}

func TestExpiryOfIndexedArraysStaysWithinItsReservation(t *testing.T) {
	const rowCount, indexCount = 12, 8
	for _, isUnique := range []bool{false, true} {
		f := newDocumentFixture(t)
		memory := f.limitMemory(1 << 30)
		f.addIndexes(newArrayIndexes(indexCount, isUnique)...)
		f.sequencer.UnixMillis = f.host.WallTime().UnixMilli()
		f.loadRows(repeatOperations(rowCount, func(key int) api.Operation {
			put := newArrayPut(key, 0)
			put.TTLSeconds = 1
			return put
		}))
		f.host.Time += time.Second
		expirer, firstIndex := NewExpirer(f.sequencer), f.GetLastIndex()
		expirer.sizer.RecordBatch(expiryScanBytes, time.Millisecond) // As after a large row.
		advance := func() { expirer.Advance(f.host.Time, f.host.WallTime().UnixMilli()) }

		probe := f.startProbe()
		advance()
		f.finishReads()
		probe.requireHeldWithinReservations()
		advance()
		probe.requireAllocatedWithinGrants(0)
		assert.LessOrEqual(t, f.countLoggedWrites(firstIndex, true)*api.IndexEntryOverheadBytes, expiryScanBytes)
		for range 50 {
			f.runBackgroundPass(advance)
		}
		assert.Equal(t, rowCount, f.countLoggedWrites(firstIndex, false))
		assert.Equal(t, rowCount*indexCount*api.MaxIndexedElements, f.countLoggedWrites(firstIndex, true))
		advance()
		assert.Zero(t, memory.GetReservedBytes())
	}
}

func TestIndexBuildStaysWithinItsReservation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	wideObject := `{"b":` + listDocumentFormats(random)[1].format(api.MaxValueBytes-8) + "}"
	for _, rows := range [][]api.Operation{
		repeatOperations(40, func(key int) api.Operation { return newArrayPut(key, 0) }),
		repeatOperations(4, func(key int) api.Operation { return newRowPut(key, wideObject) }),
		repeatOperations(400, func(key int) api.Operation {
			return newRowPut(key, `{"a":[`+strings.Repeat("null,", api.MaxIndexedElements-1)+`null]}`)
		}),
	} {
		f := newDocumentFixture(t)
		memory := f.limitMemory(1 << 30)
		f.loadRows(rows)
		f.addIndexes(metadata.Index{Fields: []string{"/a/*"}, IsUnique: true})
		builder := NewIndexBuilder(f.sequencer, 2048)
		builder.IsBusy = func() bool { return false }
		advance := func() { builder.Advance(f.host.Time) }
		for builder.current == nil || builder.current.progress == nil {
			f.runBackgroundPass(advance)
		}

		probe := f.startProbe()
		advance()
		f.finishReads()
		require.NotZero(t, builder.current.slices.Front().derivedAt)
		probe.requireHeldWithinReservations()
		probe.requireAllocatedWithinGrants((&memoryShape{operations: rows}).countGarbageBytes())
		for passCount := 0; len(builder.isReady) == 0; passCount++ {
			require.Less(t, passCount, 1000, "the build does not end")
			f.runBackgroundPass(advance)
		}
		assert.Zero(t, memory.GetReservedBytes())
	}
}
