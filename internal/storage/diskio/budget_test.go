package diskio

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// measureBusyShare runs one task per pressure for 10 s of simulated time. It returns the sum of their shares.
func measureBusyShare(t *testing.T, stepTime time.Duration, hasSyncs bool, pressures ...float64) (share float64) {
	synctest.Test(t, func(*testing.T) {
		const duration = 10 * time.Second
		var budget Budget
		var stepCount atomic.Int64
		var tasks sync.WaitGroup
		end := time.Now().Add(duration)
		for _, pressure := range pressures {
			tasks.Go(func() {
				task := Task{Budget: &budget, GetPressure: func() float64 { return pressure }}
				for ; time.Now().Before(end); stepCount.Add(1) {
					_ = task.RunStep(func() error { time.Sleep(stepTime); return nil })
				}
			})
		}
		budget.ObserveSync()
		for ; hasSyncs && time.Now().Before(end); budget.ObserveSync() {
			time.Sleep(100 * time.Millisecond)
		}
		tasks.Wait()
		share = float64(stepCount.Load()) * stepTime.Seconds() / duration.Seconds()
	})
	return share
}

func TestTasksShareOneBudgetOnFastAndSlowDisks(t *testing.T) {
	for _, stepTime := range []time.Duration{100 * time.Microsecond, time.Millisecond, 4 * time.Millisecond} {
		require.InDelta(t, baseShare, measureBusyShare(t, stepTime, true, 0), 0.01)
		require.InDelta(t, baseShare, measureBusyShare(t, stepTime, true, 0, -1, 0), 0.03)
	}
}

func TestPressureRaisesTheShare(t *testing.T) {
	require.InDelta(t, 0.5, measureBusyShare(t, time.Millisecond, true, 1.0/3), 0.01)
	require.InDelta(t, 2, measureBusyShare(t, time.Millisecond, true, 1, 7), 0.01)
}

func TestTasksDoNotPauseForALogWithoutSyncs(t *testing.T) {
	require.InDelta(t, 1, measureBusyShare(t, time.Millisecond, false, 0), 0.03)
}

func TestLongStepCostsABoundedPause(t *testing.T) {
	require.InDelta(t, 0.8, measureBusyShare(t, 4*maxPause, true, 0), 0.01)
}
