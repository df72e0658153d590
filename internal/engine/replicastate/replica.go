package replicastate

import (
	"fmt"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	// rateWindow is the period over which rates are sampled, and rateSmoothing the weight of one sample.
	rateWindow    = 50 * time.Millisecond
	rateSmoothing = 0.1
)

// replica holds one node's measurements and the State that follows from them.
type replica struct {
	state State
	// changedAt is when the node last entered or left state Live. heardAt is the time of its last message, or 0.
	changedAt, heardAt host.Time
	// oldest is the record of the oldest unconfirmed entry; its time is 0 if all are confirmed.
	oldest      appendRecord
	confirmedAt host.Time
	// confirmedLag is the lag just before the last confirmation.
	confirmedLag time.Duration
	// latencies holds, for the last confirmation and the one before, the age of the newest entry that it covered.
	latencies   [2]time.Duration
	trend       trend
	confirmRate rate
}

// rate is a smoothed rate of a growing byte count.
type rate struct {
	totalBytes     int64
	bytesPerSecond float64
}

func (r *rate) addSample(totalBytes int64, elapsed time.Duration) {
	r.bytesPerSecond += rateSmoothing * (float64(max(totalBytes-r.totalBytes, 0))/elapsed.Seconds() - r.bytesPerSecond)
	r.totalBytes = totalBytes
}

func (r *replica) addLatency(latency time.Duration) {
	r.latencies = [2]time.Duration{latency, r.latencies[0]}
	r.trend.lowestLatency = min(r.trend.lowestLatency, latency)
}

func (r *replica) getLag(now host.Time) time.Duration {
	if r.oldest.time == 0 {
		return 0
	}
	return max(now-r.oldest.time, 0)
}

// GetLag returns the age of the oldest entry that node has not confirmed.
func (t *Tracker) GetLag(now host.Time, node api.NodeID) time.Duration {
	return t.replicas[node].getLag(now)
}

// GetMedianLag returns the lag that more than half of the reachable replicas have at least, or 0 if there are under
// two. A lag that they share points to the leader's link.
func (t *Tracker) GetMedianLag(now host.Time, leader api.NodeID) time.Duration {
	lags := make([]time.Duration, 0, api.MaxMembers)
	for node := range (t.nodes &^ t.joining).Without(leader).All() {
		if t.IsReachable(now, node) {
			lags = append(lags, t.GetLag(now, node))
		}
	}
	if len(lags) < 2 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}

// PredictWait returns how long an entry appended now is expected to wait for node. Between the probes of an
// idle leader the lag is 0, and two slow confirmations in a row distinguish a slow replica from a stall.
func (t *Tracker) PredictWait(now host.Time, node api.NodeID) time.Duration {
	r := &t.replicas[node]
	return max(r.getLag(now), min(r.latencies[0], r.latencies[1]))
}

// GetConfirmGap returns for how long node has had entries to confirm, and has confirmed none.
func (t *Tracker) GetConfirmGap(now host.Time, node api.NodeID) time.Duration {
	r := &t.replicas[node]
	return min(r.getLag(now), now-r.confirmedAt)
}

// GetLastConfirm returns the time of the last confirmation of node, and its lag just before.
func (t *Tracker) GetLastConfirm(node api.NodeID) (confirmedAt host.Time, lag time.Duration) {
	return t.replicas[node].confirmedAt, t.replicas[node].confirmedLag
}

// GetBacklogBytes returns the size of the entries that node has not confirmed.
func (t *Tracker) GetBacklogBytes(node api.NodeID) int64 {
	return t.history.totalBytes - t.replicas[node].oldest.totalBytes
}

// EstimateBacklogSeconds returns how long node needs for the unconfirmed bytes at its recent rate.
func (t *Tracker) EstimateBacklogSeconds(node api.NodeID) float64 {
	return float64(t.GetBacklogBytes(node)) / max(t.replicas[node].confirmRate.bytesPerSecond, 1)
}

// DescribeNode returns the lag and the rate of node as text.
func (t *Tracker) DescribeNode(now host.Time, node api.NodeID) string {
	r := &t.replicas[node]
	return fmt.Sprintf("lag %v, confirming %.2f MB/s of %.2f MB/s appended",
		r.getLag(now).Round(100*time.Microsecond), r.confirmRate.bytesPerSecond/1e6, t.appendRate.bytesPerSecond/1e6)
}
