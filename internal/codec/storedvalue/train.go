package storedvalue

import (
	"bytes"
	"errors"
	"fmt"
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/dict"
	"github.com/klauspost/compress/zstd"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// A round of sampling takes sampleCount consecutive values. Rounds start at a table's 1,024th value and
	// then whenever the count has quadrupled, but at least every maxRoundPeriod values.
	sampleCount    = 256
	firstRound     = 1 << 10
	maxRoundPeriod = 1 << 22
	maxSampleBytes = 4 << 10
	// dictionaryBytes bounds a dictionary's content; a larger one compressed bookings no better.
	dictionaryBytes = 2 << 10
	// minGainPercent is how much smaller a new dictionary must make the values that it was not trained on.
	minGainPercent = 10
)

// sampler collects the values that one gateway receives for one table.
type sampler struct {
	table      api.TableID
	valueCount atomic.Uint64
	mutex      sync.Mutex
	samples    [][]byte
}

// countValue reports whether the table's next value belongs to a round.
func (c *Codec) countValue(t table) bool {
	if c.propose == nil || !t.canTrain {
		return false
	}
	roundStart := t.sampler.valueCount.Add(1) &^ (sampleCount - 1)
	isPowerOfFour := bits.OnesCount64(roundStart) == 1 && bits.TrailingZeros64(roundStart)%2 == 0
	return roundStart >= firstRound && (isPowerOfFour || roundStart%maxRoundPeriod == 0)
}

// add returns the samples when value completes a round.
func (s *sampler) add(value []byte) (samples [][]byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.samples = append(s.samples, bytes.Clone(value[:min(len(value), maxSampleBytes)]))
	if len(s.samples) == sampleCount {
		samples = s.samples
		s.samples = nil
	}
	return samples
}

func (c *Codec) addSample(t table, value []byte) {
	if samples := t.sampler.add(value); samples != nil && c.isTraining.CompareAndSwap(false, true) {
		id := c.catalog.Load().lastID + 1
		go func() {
			defer c.isTraining.Store(false)
			// After a failure, as when another gateway was first, the next round tries again.
			data, err := trainDictionary(id, t.isStructure, samples, t.dictionaries[len(t.dictionaries)-1])
			if err != nil {
				return
			}
			trained := metadata.Dictionary{ID: id, Data: data, IsStructure: t.isStructure}
			_ = c.propose(metadata.Command{AddDictionary: &metadata.AddDictionary{Table: t.sampler.table,
				Dictionary: trained}})
		}()
	}
}

func buildDictionary(id uint32, isStructure bool, samples [][]byte) ([]byte, error) {
	if !isStructure {
		return dict.BuildZstdDict(samples,
			dict.Options{MaxDictSize: dictionaryBytes, HashBytes: 6, ZstdDictID: id, ZstdLevel: zstd.SpeedFastest})
	}
	// Contents yields only the entropy tables. History must have at least 8 bytes.
	return zstd.BuildDict(zstd.BuildDictOptions{
		ID: id, History: append([]byte(punctuation), extractStructure(samples)...), Contents: samples,
		Level: zstd.SpeedFastest,
	})
}

// trainDictionary trains on half of samples, and fails unless the result beats current on the other half.
func trainDictionary(id uint32, isStructure bool, samples [][]byte, current *dictionary) (data []byte, err error) {
	defer func() {
		// The builder panics on some degenerate samples, such as ones without any repetition.
		if cause := recover(); cause != nil {
			err = fmt.Errorf("build a dictionary: %v", cause)
		}
	}()
	training, validation := samples[:len(samples)/2], samples[len(samples)/2:]
	data, err = buildDictionary(id, isStructure, training)
	if err != nil {
		return nil, err
	}
	candidate, err := newDictionary(data)
	if err != nil {
		return nil, err
	}
	currentBytes, candidateBytes := 0, 0
	for _, value := range validation {
		stored := candidate.encode(nil, value)
		if decoded, err := candidate.decode(nil, stored); err != nil || !bytes.Equal(decoded, value) {
			return nil, errors.Join(errors.New("the dictionary does not reproduce a sample"), err)
		}
		currentBytes = currentBytes + len(current.encode(nil, value))
		candidateBytes = candidateBytes + len(stored)
	}
	if 100*candidateBytes > (100-minGainPercent)*currentBytes {
		return nil, fmt.Errorf("the dictionary reduces %d stored bytes only to %d", currentBytes, candidateBytes)
	}
	return data, nil
}
