package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
)

func newSeededRandom() *rand.Rand { return rand.New(rand.NewPCG(1, 2)) }

func TestValuesAreJSONOfSpecifiedSizes(t *testing.T) {
	const valueCount = 30000
	random := newSeededRandom()
	var value []byte
	totalSize, largeCount := 0, 0
	for range valueCount {
		d := document{
			seed: random.Uint64(), size: drawValueSize(random),
			reservation: reservation{random.Int32N(maxSailingCount), random.Int32N(maxQuantity + 1)},
		}
		value = d.appendJSON(value[:0])
		require.Len(t, value, int(d.size))
		require.True(t, json.Valid(value))
		parsed, ok := parseReservation(value)
		require.True(t, ok && parsed == d.reservation)
		totalSize += len(value)
		if len(value) > maxValueSize {
			largeCount++
		}
	}
	assert.InEpsilon(t, meanValueSize, totalSize/valueCount, 0.03)
	assert.Positive(t, largeCount)
	assert.InDelta(t, 2.5, newSchema(&Settings{}).measureCompressionRatio(), 0.3)
}

func TestIncompressibleValuesKeepSizeAndReservation(t *testing.T) {
	schema := newSchema(&Settings{Incompressible: true})
	for size := range int32(16) {
		d := document{seed: uint64(size), size: minValueSize + size, reservation: reservation{size, 3}}
		value := schema.appendValue(d, nil)
		require.Len(t, value, int(d.size))
		parsed, ok := parseReservation(value)
		require.True(t, ok && parsed == d.reservation)
	}
	assert.Less(t, schema.measureCompressionRatio(), 1.03)
}

func TestZipfMatchesDistribution(t *testing.T) {
	const sampleCount = 100000
	for _, count := range []int{1, 2, 3, 20000, 1000000} {
		sampler, frequencies, totalWeight := newZipf(count), make([]int, count), 0.0
		for i := range sampleCount {
			frequencies[sampler.findRank(float64(i)/sampleCount)]++
		}
		for rank := range count {
			totalWeight += math.Pow(float64(rank+1), -zipfExponent)
		}
		var difference, maxDifference float64
		for rank, frequency := range frequencies {
			difference += float64(frequency)/sampleCount - math.Pow(float64(rank+1), -zipfExponent)/totalWeight
			maxDifference = max(maxDifference, math.Abs(difference))
		}
		assert.Less(t, maxDifference, 0.02, "count %d", count)
	}
}

func TestBookingMix(t *testing.T) {
	settings := newTestSettings()
	w, counts := newWorkload(&settings, newSeededRandom()), map[requestKind]int{}
	for range 110000 {
		r := w.drawRequest(0)
		counts[r.kind]++
		if r.kind == kindBook {
			w.findBooking(r.keyID).version = api.Position{Epoch: 1, Index: 1}
		}
	}
	for kind, expected := range map[requestKind]int{
		kindBook: 25000, kindAmendRead: 20000, kindTrack: 50000, kindCancel: 5000, kindGet: 10000,
	} {
		assert.InEpsilon(t, expected, counts[kind], 0.05, "kind %d", kind)
	}
}

func TestSteadyRowsBoundsTheRowCount(t *testing.T) {
	settings := newTestSettings()
	settings.SteadyRows = true
	w, rows := newWorkload(&settings, newSeededRandom()), map[sampleKey]bool{}
	for i := range 10 * bookingHistoryLength {
		switch r := w.drawRequest(0); {
		case r.kind == kindBook:
			w.findBooking(r.keyID).version = api.Position{Epoch: 1, Index: 1}
			rows[getSampleKey(&r)] = true
		case r.kind == kindTrack:
			rows[getSampleKey(&r)] = true
		case r.kind == kindCancel && i%3 == 0:
			w.findBooking(r.keyID).updateCount++ // A concurrent amendment.
			require.NoError(t, w.applyConflict(&r, resp.Value{}))
		case r.kind == kindCancel:
			delete(rows, getSampleKey(&r))
		}
	}
	require.Greater(t, int(w.bookingCount), bookingHistoryLength*3/2)
	for key := range rows {
		require.True(t, key.keyID < uint64(settings.KeyCount) || w.findBooking(key.keyID) != nil)
	}
}

func TestColdKeysAreUniform(t *testing.T) {
	settings := newTestSettings()
	settings.Workload = WorkloadPut
	settings.KeyCount = 1000000
	settings.ColdKeyShare = 1
	w := newWorkload(&settings, newSeededRandom())
	var decileCounts [10]int
	for range 10000 {
		decileCounts[w.drawRequest(0).keyID/100000]++
	}
	for _, count := range decileCounts {
		assert.InEpsilon(t, 1000, count, 0.1)
	}
}

func TestUUIDKeyFormat(t *testing.T) {
	key := newSchema(&Settings{UUIDKeys: true}).appendKey(nil, &request{kind: kindBook, keyID: 7})
	assert.Regexp(t, `^bench:booking:[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}$`, string(key))
}

func TestOnlyUnconditionalWritesPastTheirTTLMayBeAbsent(t *testing.T) {
	schema := newSchema(&Settings{TTL: time.Minute})
	assert.True(t, schema.mayHaveExpired(&request{kind: kindTrack}, time.Minute))
	assert.False(t, schema.mayHaveExpired(&request{kind: kindTrack, intendedTime: time.Second}, time.Minute))
	assert.False(t, schema.mayHaveExpired(&request{kind: kindBook}, time.Hour))
	assert.False(t, newSchema(&Settings{}).mayHaveExpired(&request{kind: kindTrack}, time.Hour))
}

func TestHotSailingMoves(t *testing.T) {
	settings := newTestSettings()
	w := newWorkload(&settings, newSeededRandom())
	countFirstSailing := func(elapsed time.Duration) (count int) {
		for range 1000 {
			if w.drawSailing(elapsed) == 0 {
				count++
			}
		}
		return count
	}
	assert.Greater(t, countFirstSailing(0), 5*countFirstSailing(hotSetPeriod))
}

func TestHotKeyShareAddsToZipfShare(t *testing.T) {
	const zipfShare = 0.065
	settings := newTestSettings()
	settings.Workload = WorkloadPut
	settings.KeyCount = 1000000
	settings.HotKeyShare = 0.5
	w, hotCount := newWorkload(&settings, newSeededRandom()), 0
	for range 10000 {
		if w.drawRequest(0).keyID == 0 {
			hotCount++
		}
	}
	assert.InEpsilon(t, 5000*(1+zipfShare), hotCount, 0.03)
}

func BenchmarkEncodeBookingRequest(b *testing.B) {
	settings := newTestSettings()
	w, schema := newWorkload(&settings, newSeededRandom()), newSchema(&settings)
	var buffer []byte
	b.ReportAllocs()
	for b.Loop() {
		r := w.drawRequest(0)
		buffer = schema.appendRequest(buffer[:0], &r)
	}
}
