package kvstore

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

const (
	bookingsTable api.TableID = 1 + iota
	sailingsTable
	eventsTable
	referenceIndex
	customerIndex
	containerIndex

	sailingCount = 20_000
	// generatorCount load generators each have their own popular bookings.
	generatorCount   = 8
	compressionRatio = 4
	entriesPerFrame  = 50
	// simulatedRate, in writes per second, sets the frames' timestamps and so the number of live request IDs.
	simulatedRate = 90_000
)

// getCorpus returns random bytes or, for raw values, JSON text with random fields. Values are slices of it.
var getCorpus = sync.OnceValue(func() (corpus []byte) {
	random := rand.New(rand.NewPCG(1, 0))
	ports := []string{"FIHEL", "DEHAM", "NLRTM", "SGSIN", "CNSHA", "USNYC", "SEGOT", "BEANR"}
	for len(corpus) < 32<<20 {
		if !*usesRawValues {
			corpus = binary.LittleEndian.AppendUint64(corpus, random.Uint64())
			continue
		}
		corpus = fmt.Appendf(corpus,
			`{"container":"TRVU%07d","origin":%q,"destination":%q,"weight_kg":%d,"seal":"%012x","status":"confirmed"},`,
			random.IntN(1e7), ports[random.IntN(8)], ports[random.IntN(8)], random.IntN(30_000), random.Uint64()>>16)
	}
	return corpus
})

// pointRead is a read that the write leader makes for a request.
type pointRead struct {
	table       api.TableID
	key         []byte
	versionOnly bool
}

// applyGroup is the input of one Apply call, with the leader's reads that precede it.
type applyGroup struct {
	frames []logentry.Frame
	reads  []pointRead
	// ids are never applied, because the reads run concurrently with Apply.
	ids          []api.RequestID
	logicalBytes int
}

// workload generates the log of the booking and put benchmarks. Keys are in random order.
type workload struct {
	random *rand.Rand
	// isScattered selects less skew than the booking benchmark has, so fewer writes coalesce.
	isScattered bool
	// hasIndexes adds the index entries of "quorate bench --workload documents".
	hasIndexes   bool
	lastIndex    uint64
	bookingCount uint64
	group        applyGroup
}

func formatKey(number uint64) []byte {
	if *usesLongKeys {
		hash := xxh3.Hash128(binary.BigEndian.AppendUint64(nil, number)).Bytes()
		return hex.AppendEncode(nil, hash[:])
	}
	return strconv.AppendUint(append(make([]byte, 0, 18), "k-"...), number*0x9e3779b97f4a7c15, 16)
}

// pickZipf approximates a Zipf distribution with exponent 0.99 over [0, count).
func (w *workload) pickZipf(count uint64) uint64 {
	return min(uint64(math.Pow(1+w.random.Float64()*(math.Pow(float64(count), 0.01)-1), 100)), count) - 1
}

func (w *workload) pickRecentKey() []byte {
	if w.random.Float64() < *coldShare {
		return formatKey(1 + w.random.Uint64N(w.bookingCount))
	}
	if w.isScattered { // The newest 1% of the bookings get a third of the picks.
		return formatKey(w.bookingCount - uint64(math.Pow(w.random.Float64(), 4)*float64(w.bookingCount)))
	}
	return formatKey(w.bookingCount - w.pickZipf(w.bookingCount/generatorCount)*generatorCount - w.random.Uint64N(
		generatorCount))
}

func (w *workload) pickValue(size int) []byte {
	if !*usesRawValues {
		size /= compressionRatio
	}
	return getCorpus()[w.random.IntN(len(getCorpus())-size):][:size]
}

// pickDocument returns 300 B to 4 KB with a mean near 1 KB, or rarely 100 KB.
func (w *workload) pickDocument() []byte {
	if w.random.IntN(10_000) == 0 {
		return w.pickValue(100_000)
	}
	return w.pickValue(min(300+int(700*w.random.ExpFloat64()), 4000))
}

func (w *workload) generateInsert() *logentry.Entry {
	w.bookingCount++
	return newWriteEntry(logentry.Write{Table: bookingsTable, Key: formatKey(w.bookingCount), Value: w.pickDocument()})
}

func (w *workload) generatePut() *logentry.Entry {
	return newWriteEntry(logentry.Write{
		Table: bookingsTable, Key: formatKey(1 + w.pickZipf(w.bookingCount)), Value: w.pickValue(1000),
	})
}

func (w *workload) generateBooking() *logentry.Entry {
	choice := w.random.IntN(100)
	if choice < 50 {
		event := logentry.Write{Table: eventsTable, Key: w.pickRecentKey(), Value: w.pickDocument()}
		if *eventTTL > 0 {
			event.ExpiresAt = int64(w.lastIndex*1000/simulatedRate) + eventTTL.Milliseconds()
		}
		return newWriteEntry(event)
	}
	result := newWriteEntry(logentry.Write{Table: bookingsTable, Key: w.pickRecentKey(), Delete: true})
	if choice < 70 {
		result.Writes[0].Delete, result.Writes[0].Value = false, w.pickDocument()
	} else if choice < 95 {
		result = w.generateInsert()
	}
	w.group.reads = append(w.group.reads, pointRead{bookingsTable, result.Writes[0].Key, true})
	if choice < 70 || w.random.IntN(3) == 0 { // The read before an amendment, and one GET per ten writes.
		w.group.reads = append(w.group.reads, pointRead{bookingsTable, w.pickRecentKey(), false})
	}
	if choice >= 70 {
		sailing, capacity := formatKey(w.pickZipf(sailingCount)), w.random.Int64N(1e6)
		result.Results = []int64{capacity}
		result.Writes = append(result.Writes, logentry.Write{
			Table: sailingsTable, Key: sailing, Value: strconv.AppendInt(nil, capacity, 10),
		})
		w.group.reads = append(w.group.reads, pointRead{sailingsTable, sailing, false})
	} else {
		reads := w.group.reads[len(w.group.reads)-2:]
		reads[0].versionOnly, reads[1] = false, reads[0]
	}
	return result
}

// addIndexEntries adds those of the first write of entry. isInsert says that its booking is new.
func (w *workload) addIndexEntries(entry *logentry.Entry, isInsert bool) {
	const containerCount, customerCount = 4, 50_000
	row, statuses := entry.Writes[0], []string{"confirmed", "loaded", "pending", "shipped"}
	hash := xxh3.Hash(row.Key)
	addEntry := func(table api.TableID, isDelete bool, format string, fields ...any) {
		key := append(append(fmt.Appendf(nil, format, fields...), 0, 1), row.Key...)
		entry.Writes = append(entry.Writes, logentry.Write{Table: table, IsIndexEntry: true, Key: key, Delete: isDelete})
	}
	if row.Table != bookingsTable {
		return
	}
	addEntry(customerIndex, !isInsert, "@C%07d\x00@%s", hash%customerCount, statuses[w.random.IntN(len(statuses))])
	if !isInsert && !row.Delete {
		addEntry(customerIndex, false, "@C%07d\x00@%s", hash%customerCount, statuses[w.random.IntN(len(statuses))])
		return
	}
	for container := range uint64(containerCount) {
		addEntry(containerIndex, row.Delete, "@TRVU%07d", hash>>container%1e7)
	}
	reference := logentry.Write{Table: referenceIndex, IsIndexEntry: true, Key: fmt.Appendf(nil, "@%020d\x00", hash), Delete: row.Delete}
	if isInsert {
		reference.Value = append([]byte{1}, row.Key...)
	}
	entry.Writes = append(entry.Writes, reference)
}

func (w *workload) generateGroup(entryCount int, generateEntry func() *logentry.Entry) applyGroup {
	w.group = applyGroup{}
	for ; entryCount > 0; entryCount -= entriesPerFrame {
		entries := make([]*logentry.Entry, min(entryCount, entriesPerFrame))
		for i := range entries {
			previousCount := w.bookingCount
			if entries[i] = generateEntry(); w.hasIndexes {
				w.addIndexEntries(entries[i], w.bookingCount > previousCount)
			}
			binary.LittleEndian.PutUint64(entries[i].ID[:], w.random.Uint64())
			binary.LittleEndian.PutUint64(entries[i].ID[8:], w.random.Uint64())
			entries[i].Fingerprint = w.random.Uint64()
			entries[i].Origin = w.random.Uint32N(9)
			w.group.ids = append(w.group.ids, deriveConflictKey(entries[i].ID, 1))
			for _, write := range entries[i].Writes {
				w.group.logicalBytes += len(write.Key) + len(write.Value)
			}
		}
		header := logentry.Header{
			Epoch: 1, FirstIndex: w.lastIndex + 1, UnixMillis: int64(w.lastIndex * 1000 / simulatedRate),
		}
		w.group.frames = append(w.group.frames, logentry.EncodeFrame(header, entries, logentry.CompressionS2))
		w.lastIndex += uint64(len(entries))
	}
	return w.group
}
