package replicastate

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

const (
	// A window has trendFrameCount frames. The lowest of a few latencies, as in a fixed time at a low rate, is noise.
	trendFrameCount = 300
	// slowStride is the distance, in windows, between the samples that show a slow rise.
	slowStride = 3
	// A latency is rising if its offset has grown by minGrowthPercent of the timeout twice in a row, and has reached
	// minOffsetPercent. An offset that merely stepped up has grown once.
	minGrowthPercent = 5
	minOffsetPercent = 25
	noLatency        = time.Duration(math.MaxInt64)
)

// trend follows a replica's offset: by how much its lowest latency in a window exceeds twice that of the median
// node. Stalls do not change it, and neither does a load that slows all nodes in proportion.
type trend struct {
	// lowestLatency is the minimum in the current window, or noLatency.
	lowestLatency time.Duration
	// offsets starts with the last complete window.
	offsets [2*slowStride + 1]time.Duration
}

func (t *Tracker) endTrendWindow() {
	latencies := make([]time.Duration, 0, api.MaxMembers)
	for node := range t.nodes.All() {
		latencies = append(latencies, t.replicas[node].trend.lowestLatency)
	}
	slices.Sort(latencies)
	for node := range t.nodes.All() {
		t.replicas[node].trend.endWindow(latencies[len(latencies)/2])
	}
}

func (t *trend) endWindow(medianLatency time.Duration) {
	copy(t.offsets[1:], t.offsets[:])
	if t.lowestLatency != noLatency && medianLatency != noLatency {
		t.offsets[0] = t.lowestLatency - 2*medianLatency
	}
	t.lowestLatency = noLatency
}

// IsLatencyRising reports whether the offset of node is rising toward timeout, and wait has not fallen below it.
func (t *Tracker) IsLatencyRising(node api.NodeID, timeout, wait time.Duration) bool {
	offsets := &t.replicas[node].trend.offsets
	if offsets[0] < timeout*minOffsetPercent/100 || wait < offsets[0] {
		return false
	}
	fastGrowth := min(offsets[0]-offsets[1], offsets[1]-offsets[2])
	slowGrowth := min(offsets[0]-offsets[slowStride], offsets[slowStride]-offsets[2*slowStride])
	return max(fastGrowth, slowGrowth) >= timeout*minGrowthPercent/100
}
