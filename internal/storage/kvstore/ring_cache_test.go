package kvstore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/codec/storedvalue"
)

func TestRingCacheReturnsTheLastValueOrNothing(t *testing.T) {
	for name, hashCount := range map[string]uint64{"distinct hashes": 1 << 20, "colliding hashes": 50} {
		cache, random := newRingCache(0, 128), rand.New(rand.NewPCG(1, 0))
		expected, hitCount := map[string]string{}, 0
		for step := range 50_000 {
			number := random.Uint64N(2000)
			key, hash := fmt.Append(nil, number), rand.NewPCG(number%hashCount, 0).Uint64()
			switch choice := random.IntN(10); {
			case choice < 1:
				cache.deleteKey(hash)
				delete(expected, string(key))
			case choice < 5:
				value := strings.Repeat(fmt.Sprint(step), random.IntN(1<<random.IntN(10)))
				cache.setValue(hash, key, []byte(value), nil)
				expected[string(key)] = value
			}
			value, isFound := cache.appendValue(nil, hash, key)
			if isFound {
				hitCount++
				lastValue, isPresent := expected[string(key)]
				require.True(t, isPresent && lastValue == string(value), "%s: key %s at step %d", name, key, step)
			}
		}
		require.Greater(t, hitCount, 20_000, name)
		cache.reset()
	}
}

func TestCountersStayCachedBesideAStreamOfLargerRows(t *testing.T) {
	const counterCount = 1000
	cache := newRowCache(0)
	defer cache.reset()
	addRow := func(number int, value []byte) {
		key := encodeTableKey(prefixRow, 1, fmt.Append(nil, number))
		cache.addRow(0, rand.NewPCG(uint64(number), 0).Uint64(), key, value)
	}
	for number := range counterCount {
		addRow(number, []byte("1"))
	}
	for step := range 100_000 {
		addRow(counterCount+step, make([]byte, 400))
		addRow(step%10, fmt.Append(nil, step%9))
	}
	for number := range counterCount {
		key := encodeTableKey(prefixRow, 1, fmt.Append(nil, number))
		isCached, _ := cache.getCached(rand.NewPCG(uint64(number), 0).Uint64(), key, func([]byte) error { return nil })
		require.True(t, isCached, "counter %d", number)
	}
}

func TestCachedRowChangesItsClass(t *testing.T) {
	f := newPebbleFixture(t)
	sizes := []int{1, 2 * minSeparatedValueBytes, 2 * maxCachedBytes}
	for step := range len(sizes) * len(sizes) {
		for _, size := range []int{sizes[step/len(sizes)], sizes[step%len(sizes)]} {
			require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "k", strings.Repeat("v", size)))))
			require.NoError(t, f.Flush())
			value, err := f.Get(1, []byte("k"), storedvalue.ReadOptions{VersionOnly: true})
			require.NoError(t, err)
			require.Equal(t, f.GetApplied(), value.Version)
		}
	}
}

// delayedReader calls afterRead between a read and the visit of its result.
type delayedReader struct {
	reader
	afterRead func()
}

func (r delayedReader) get(key []byte, visit func(value []byte) error) error {
	var loaded []byte
	err := r.reader.get(key, func(value []byte) error {
		loaded = append(loaded, value...)
		return nil
	})
	if err != nil {
		return err
	}
	r.afterRead()
	return visit(loaded)
}

func TestSlowReadDoesNotCacheAnOverwrittenRow(t *testing.T) {
	for _, valueBytes := range []int{10, 2 * maxCachedBytes} {
		f := newPebbleFixture(t)
		writeRow := func() {
			require.NoError(t, applyEntries(f.Store, 0, newWriteEntry(newPut(1, "k", strings.Repeat("v", valueBytes)))))
			require.NoError(t, f.Flush())
		}
		writeRow()
		require.NoError(t, f.Close())
		f.openStore()
		buffer := f.database.(*writeBuffer)
		buffer.base = delayedReader{buffer.base, writeRow}
		buffer.filter.records.deleteSpan(newPrefixSpan(prefixRow)) // The reads then use base in both layouts.
		for _, expectedIndex := range []uint64{1, 2} {
			value, err := f.Get(1, []byte("k"), storedvalue.ReadOptions{VersionOnly: true})
			require.NoError(t, err)
			require.Equal(t, expectedIndex, value.Version.Index)
		}
	}
}
