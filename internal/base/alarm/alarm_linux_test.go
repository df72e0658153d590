package alarm

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

// A delay of 0 has passed before the first read, as a longer one has if the thread is preempted.
func TestSleepYieldsAlthoughItsDelayHasPassed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	a, err := New()
	require.NoError(t, err)
	defer a.Close()
	const sleepCount = 100
	yieldCount := 0
	for range sleepCount {
		started := make(chan bool, 1)
		go func() { started <- true }()
		a.Sleep(0)
		yieldCount += len(started)
		<-started
	}
	// The runtime's monitor thread also polls, every 10 ms, and can deliver the expiry before the caller parks.
	require.Greater(t, yieldCount, sleepCount/2)
}
