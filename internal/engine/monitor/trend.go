package monitor

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

const (
	trendWindow = 400 * time.Millisecond
	// slowStride is the distance, in windows, between the samples that show a slow rise.
	slowStride = 3
	// A latency is rising if its offset has grown by minGrowthPercent of the timeout twice in a row, and has reached
	// minOffsetPercent. An offset that merely stepped up has grown once.
	minGrowthPercent = 5
	minOffsetPercent = 25
	noLatency        = time.Duration(math.MaxInt64)
)

// trend follows a replica's offset: by how much its lowest latency in a trendWindow exceeds twice that of the median
// node. Stalls do not change it, and neither does a load that slows all nodes in proportion.
type trend struct {
	// lowestLatency is that of the current window, or noLatency.
	lowestLatency time.Duration
	// offsets starts with the last complete window.
	offsets [2*slowStride + 1]time.Duration
}

func (m *Monitor) endTrendWindow() {
	latencies := make([]time.Duration, 0, api.MaxMembers)
	for node := range m.nodes.All() {
		latencies = append(latencies, m.replicas[node].trend.lowestLatency)
	}
	slices.Sort(latencies)
	for node := range m.nodes.All() {
		t := &m.replicas[node].trend
		copy(t.offsets[1:], t.offsets[:])
		if median := latencies[len(latencies)/2]; t.lowestLatency != noLatency && median != noLatency {
			t.offsets[0] = t.lowestLatency - 2*median
		}
		t.lowestLatency = noLatency
	}
}

// isRising reports whether the offset is rising, and the present wait has not fallen below it.
func (t *trend) isRising(timeout, wait time.Duration) bool {
	offsets := &t.offsets
	if offsets[0] < timeout*minOffsetPercent/100 || wait < offsets[0] {
		return false
	}
	fastGrowth := min(offsets[0]-offsets[1], offsets[1]-offsets[2])
	slowGrowth := min(offsets[0]-offsets[slowStride], offsets[slowStride]-offsets[2*slowStride])
	return max(fastGrowth, slowGrowth) >= timeout*minGrowthPercent/100
}
