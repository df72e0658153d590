package monitor

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// trendWindow is the period over which a replica's peak lag and rates are sampled.
	trendWindow = 50 * time.Millisecond
	// rateSmoothing is the weight of one trendWindow in a rate.
	rateSmoothing = 0.1
)

// replica holds one node's measurements.
type replica struct {
	// oldest is the record of the oldest unconfirmed entry; its time is 0 if all are confirmed.
	oldest      appendRecord
	confirmedAt host.Time
	// latency is the lag just before the last confirmation.
	latency time.Duration
	// peaks holds the highest latency of the current trendWindow, then of the four before it.
	peaks [5]time.Duration
	// growth is the rise per trendWindow that each of the last three has reached. A replica whose confirm
	// rate stays below the append rate has it; one whose latency merely stepped up does not.
	growth      time.Duration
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

func (r *replica) getLag(now host.Time) time.Duration {
	if r.oldest.time == 0 {
		return 0
	}
	return max(now-r.oldest.time, 0)
}

// predictWait returns how long an entry appended now is expected to wait for this replica.
func (r *replica) predictWait(now host.Time) time.Duration {
	return max(r.getLag(now), r.latency+min(r.growth, r.latency))
}

func (r *replica) endWindow(elapsed time.Duration) {
	copy(r.peaks[1:], r.peaks[:])
	r.peaks[0] = 0
	r.growth = max(min(r.peaks[1]-r.peaks[2], r.peaks[2]-r.peaks[3], r.peaks[3]-r.peaks[4]), 0)
	r.confirmRate.addSample(r.oldest.totalBytes, elapsed)
}

func (r *replica) describe(now host.Time, appendRate rate) string {
	return fmt.Sprintf("lag %v, confirming %.2f MB/s of %.2f MB/s appended",
		r.getLag(now).Round(100*time.Microsecond), r.confirmRate.bytesPerSecond/1e6, appendRate.bytesPerSecond/1e6)
}
