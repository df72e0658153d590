package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/codec/logentry"
)

func TestCatchUpOutrunsLiveWritesAndIsUnpacedWhenIdle(t *testing.T) {
	const liveBytes = 16 << 20
	oneSecondOfWrites := []logentry.Frame{{Data: make([]byte, liveBytes)}}
	var pacer catchUpPacer
	assert.Greater(t, pacer.computeInterval(oneSecondOfWrites, liveBytes), time.Second/10)
	assert.Less(t, pacer.computeInterval(oneSecondOfWrites, liveBytes), time.Second/3)
	assert.Zero(t, pacer.computeInterval(oneSecondOfWrites, 1000))
}

func TestQueueThrottlesACatchUpThatStillConverges(t *testing.T) {
	const liveBytes = 16 << 20
	oneSecondOfWrites := []logentry.Frame{{Data: make([]byte, liveBytes)}}
	var pacer catchUpPacer
	var estimator pathEstimator
	now := time.Second
	measureInterval := func(roundTrips ...time.Duration) time.Duration {
		for end := now + time.Second; now < end; now += 5 * time.Millisecond {
			for _, roundTrip := range roundTrips {
				estimator.addSample(0, roundTrip)
			}
			if _, hasEnded := estimator.endInterval(now, 0); hasEnded {
				pacer.observeQueue(estimator.getQueueDelay(0))
			}
		}
		return pacer.computeInterval(oneSecondOfWrites, liveBytes)
	}
	fullInterval := measureInterval(30 * time.Millisecond)
	assert.InDelta(t, time.Second*2/3, measureInterval(60*time.Millisecond), float64(time.Millisecond))
	assert.Equal(t, fullInterval, measureInterval(30*time.Millisecond, 90*time.Millisecond), "jitter is no queue")
}
