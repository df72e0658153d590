package bench

import (
	"encoding/json"
	"maps"
	"math"
	"math/bits"
	"slices"
	"strconv"
	"time"
)

const (
	// significantBits bounds a histogram's error: a quantile is overstated by less than 1/64.
	significantBits = 7
	// infiniteBin counts failed requests.
	infiniteBin = math.MaxUint32
)

// Histogram maps the upper bound of a bin, in microseconds, to a count. It is sparse because a run
// keeps one for every 100 ms. The zero value is empty.
type Histogram map[uint32]uint32

func (h *Histogram) addCount(bin, count uint32) {
	if *h == nil {
		*h = Histogram{}
	}
	(*h)[bin] += count
}

// findBin returns the bin of a finite latency.
func findBin(latency time.Duration) uint32 {
	micros := uint32(min(max(latency.Microseconds(), 0), math.MaxInt32))
	return micros | (1<<max(bits.Len32(micros)-significantBits, 0) - 1)
}

func (h *Histogram) addHistogram(other Histogram) {
	for bin, count := range other {
		h.addCount(bin, count)
	}
}

func (h Histogram) countSamples() int64 {
	var total int64
	for _, count := range h {
		total += int64(count)
	}
	return total
}

// Percentiles summarizes a Histogram. All are zero if Count is.
type Percentiles struct {
	Count int64  `json:"count"`
	P50   Millis `json:"p50_ms"`
	P99   Millis `json:"p99_ms"`
	P999  Millis `json:"p999_ms"`
	Max   Millis `json:"max_ms"`
}

func (h Histogram) computePercentiles() Percentiles {
	total := h.countSamples()
	bins := slices.Sorted(maps.Keys(h))
	findQuantile := func(perMille int64) Millis {
		remaining := (total*perMille + 999) / 1000
		for _, bin := range bins {
			if bin == infiniteBin {
				return Millis(math.Inf(1))
			}
			remaining -= int64(h[bin])
			if remaining <= 0 {
				return Millis(bin) / 1000
			}
		}
		return 0
	}
	return Percentiles{total, findQuantile(500), findQuantile(990), findQuantile(999), findQuantile(1000)}
}

// Millis is a latency in milliseconds. A failed request's latency is infinite: "inf" in JSON.
type Millis float64

const infiniteJSON = `"inf"`

// IsInfinite reports whether the latency is that of a failed request.
func (m Millis) IsInfinite() bool { return math.IsInf(float64(m), 1) }

func (m Millis) String() string {
	if m.IsInfinite() {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64) + " ms"
}

// MarshalJSON implements json.Marshaler.
func (m Millis) MarshalJSON() ([]byte, error) {
	if m.IsInfinite() {
		return []byte(infiniteJSON), nil
	}
	return json.Marshal(float64(m))
}

// UnmarshalJSON implements json.Unmarshaler.
func (m *Millis) UnmarshalJSON(data []byte) error {
	if string(data) == infiniteJSON {
		*m = Millis(math.Inf(1))
		return nil
	}
	return json.Unmarshal(data, (*float64)(m))
}
