// Package histogram counts durations in buckets whose bounds are round decimal numbers, at most 12.5% apart. So the
// count up to a timeout that a person would write is exact.
package histogram

import (
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"time"
)

// Bucket holds the durations above the previous bucket's bound, up to its own. The numbering is part of the history's
// format.
type Bucket int

var mantissas = [...]time.Duration{
	10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 22, 24, 25, 26, 28, 30, 32, 34, 36, 38, 40, 45, 50, 55, 60, 65, 70, 75, 80,
	90,
}

// Overflow is the last bucket. Its bound is 100 s, and it also holds every longer duration.
const Overflow = Bucket(6 * len(mantissas))

var bounds = func() (result [Overflow + 1]time.Duration) {
	unit := 10 * time.Microsecond
	for i := range result {
		result[i] = unit * mantissas[i%len(mantissas)]
		if (i+1)%len(mantissas) == 0 {
			unit *= 10
		}
	}
	return result
}()

// FindBucket returns the bucket of duration.
func FindBucket(duration time.Duration) Bucket {
	index, _ := slices.BinarySearch(bounds[:Overflow], duration)
	return Bucket(index)
}

// GetBound returns the bucket's longest duration.
func (b Bucket) GetBound() time.Duration { return bounds[b] }

// Histogram stores the range of buckets that are in use. The zero value is empty. Copies share their counts.
type Histogram struct {
	first  Bucket
	counts []uint64
}

// Add adds count durations to bucket.
func (h *Histogram) Add(bucket Bucket, count uint64) {
	if uint(bucket-h.first) >= uint(len(h.counts)) {
		h.extendRange(bucket)
	}
	h.counts[bucket-h.first] += count
}

func (h *Histogram) extendRange(bucket Bucket) {
	if len(h.counts) == 0 {
		h.first = bucket
	}
	if bucket < h.first {
		h.counts = append(make([]uint64, h.first-bucket), h.counts...)
		h.first = bucket
	}
	for int(bucket-h.first) >= len(h.counts) {
		h.counts = append(h.counts, 0)
	}
}

// All yields the buckets that are not empty, in ascending order.
func (h Histogram) All() iter.Seq2[Bucket, uint64] {
	return func(yield func(Bucket, uint64) bool) {
		for i, count := range h.counts {
			if count > 0 && !yield(h.first+Bucket(i), count) {
				return
			}
		}
	}
}

// Merge adds the counts of other.
func (h *Histogram) Merge(other Histogram) {
	for bucket, count := range other.All() {
		h.Add(bucket, count)
	}
}

// CountAbove returns the number of durations in the buckets after limit.
func (h Histogram) CountAbove(limit Bucket) (total uint64) {
	for _, count := range h.counts[min(max(int(limit+1-h.first), 0), len(h.counts)):] {
		total += count
	}
	return total
}

// GetCount returns the number of durations.
func (h Histogram) GetCount() uint64 { return h.CountAbove(-1) }

// FindQuantile returns the lowest bound that a share of the durations, from 0 to 1, does not exceed; 0 if h is empty.
func (h Histogram) FindQuantile(share float64) (bound time.Duration) {
	requiredCount := share * float64(h.GetCount())
	var total uint64
	for bucket, count := range h.All() {
		total += count
		bound = bucket.GetBound()
		if float64(total) >= requiredCount {
			break
		}
	}
	return bound
}

// MarshalJSON returns an array of the first bucket's number and the counts from there on.
func (h Histogram) MarshalJSON() ([]byte, error) {
	return json.Marshal(append([]uint64{uint64(h.first)}, h.counts...))
}

// UnmarshalJSON implements json.Unmarshaler.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var numbers []uint64
	if err := json.Unmarshal(data, &numbers); err != nil {
		return err
	}
	if len(numbers) == 0 || numbers[0] > uint64(Overflow) || int(numbers[0])+len(numbers)-2 > int(Overflow) {
		return fmt.Errorf("invalid histogram %.64q: expected a first bucket and counts up to bucket %d", data, Overflow)
	}
	h.first = Bucket(numbers[0])
	h.counts = numbers[1:]
	return nil
}
