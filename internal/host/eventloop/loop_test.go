package eventloop

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

type testMachine struct {
	receivedCount int
	advance       func() host.Time
}

func (m *testMachine) Receive(api.NodeID, host.Channel, []byte) { m.receivedCount++ }

func (m *testMachine) Advance() host.Time {
	if m.advance == nil {
		return math.MaxInt64
	}
	return m.advance()
}

func newTestLoop(t testing.TB, config Config) *Loop {
	t.Helper()
	config.RunWork = func(_ host.Queue, work func()) { work() }
	loop, err := New(config)
	require.NoError(t, err)
	t.Cleanup(loop.Close)
	return loop
}

func TestAdvanceFollowsAllQueuedEvents(t *testing.T) {
	loop, counts := newTestLoop(t, Config{}), make(chan int, 1)
	machine := &testMachine{}
	machine.advance = func() host.Time {
		counts <- machine.receivedCount
		loop.Stop()
		return 0
	}
	for range 100 {
		loop.Deliver(0, host.ChannelRequest, nil)
	}
	loop.Start(machine)
	require.Equal(t, 100, <-counts)
}

func TestFullInboxBlocksOnlyItsChannel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := newTestLoop(t, Config{})
		var deliveredCount atomic.Int32
		go func() {
			for payload := make([]byte, maxInboxBytes/2); deliveredCount.Load() < 3; deliveredCount.Add(1) {
				loop.Deliver(0, host.ChannelRequest, payload)
			}
		}()
		synctest.Wait()
		require.EqualValues(t, 2, deliveredCount.Load())
		loop.Deliver(0, host.ChannelReplication, nil)
		loop.takeEvents() // Start would add a goroutine that waits for a descriptor, which synctest.Wait cannot.
		synctest.Wait()
		require.EqualValues(t, 3, deliveredCount.Load())
	})
}

func waitUntilIdle(t *testing.T, loop *Loop) {
	require.Eventually(t, func() bool {
		loop.mutex.Lock()
		defer loop.mutex.Unlock()
		return loop.isIdle
	}, time.Minute, time.Millisecond)
}

func TestFullInboxWakesAnIdleLoop(t *testing.T) {
	loop, machine := newTestLoop(t, Config{}), &testMachine{}
	loop.Start(machine)
	waitUntilIdle(t, loop)
	for range 3 {
		loop.QueueMessage(0, host.ChannelRequest, make([]byte, maxInboxBytes))
	}
	counts := make(chan int, 1)
	loop.PostAndRun(func() { counts <- machine.receivedCount })
	require.Equal(t, 3, <-counts)
}

// The counters have no lock, so a second owner loses an update or fails under the race detector.
func TestConcurrentCallersHaveOneOwnerAndLoseNoEvent(t *testing.T) {
	const callerCount, roundCount = 6, 2000
	loop := newTestLoop(t, Config{})
	var handledCount, advancedCount int
	machine := &testMachine{advance: func() host.Time {
		advancedCount = handledCount
		return loop.Now() + time.Duration(handledCount%3)*20*time.Microsecond
	}}
	loop.Start(machine)
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			handled := make(chan struct{}, 1)
			handle := func() {
				handledCount++
				handled <- struct{}{}
			}
			for round := range roundCount {
				switch (caller + round) % 3 {
				case 0:
					loop.Post(handle)
				case 1:
					loop.PostAndRun(handle)
				default:
					loop.QueueMessage(0, host.ChannelRequest, nil)
					loop.PostAndRun(func() { loop.Run(host.Queue(caller)%host.QueueCount, func() {}, handle) })
				}
				<-handled
			}
		})
	}
	callers.Wait()
	loop.Close()
	require.Equal(t, callerCount*roundCount, handledCount)
	require.Equal(t, callerCount*roundCount/3, machine.receivedCount)
	require.Positive(t, advancedCount)
}

func TestTaskDoesNotWaitForALaterPassOfItsWorker(t *testing.T) {
	loop, finished := newTestLoop(t, Config{}), make(chan struct{})
	loop.Start(&testMachine{})
	loop.Post(func() {
		loop.Run(host.QueueLog, func() { waitUntilIdle(t, loop) }, func() {
			started := make(chan struct{})
			loop.Run(host.QueueLog, func() { close(started) }, nil)
			loop.Post(func() {
				<-started
				close(finished)
			})
		})
	})
	<-finished
}

func TestTaskAfterABorrowedPassDelaysNoOtherPass(t *testing.T) {
	loop := newTestLoop(t, Config{})
	loop.Start(&testMachine{})
	waitUntilIdle(t, loop)
	var steps []string
	loop.PostAndRun(func() {
		loop.RunAfterPass(func() {
			loop.PostAndRun(func() { steps = append(steps, "next pass") })
			steps = append(steps, "end of the task")
		})
		steps = append(steps, "first pass")
	})
	require.Equal(t, []string{"first pass", "next pass", "end of the task"}, steps)
}

func TestEveryOwnerRunsEachTaskOnce(t *testing.T) {
	const callerCount, roundCount = 4, 500
	loop := newTestLoop(t, Config{})
	loop.Start(&testMachine{})
	var tasks sync.WaitGroup // A second run of a task would panic.
	tasks.Add(callerCount * roundCount)
	for index := range callerCount {
		post := []func(func()){loop.Post, loop.PostAndRun}[index%2]
		go func() {
			for range roundCount {
				post(func() { loop.RunAfterPass(tasks.Done) })
			}
		}()
	}
	tasks.Wait()
}

func TestCloseWaitsForABorrowedGoroutine(t *testing.T) {
	loop, entered := newTestLoop(t, Config{}), make(chan struct{})
	loop.Start(&testMachine{})
	waitUntilIdle(t, loop)
	hasReturned := false
	go loop.PostAndRun(func() {
		close(entered)
		time.Sleep(20 * time.Millisecond)
		hasReturned = true
	})
	<-entered
	loop.Close()
	require.True(t, hasReturned)
}

func TestSerialQueueKeepsOrder(t *testing.T) {
	loop, finished := newTestLoop(t, Config{}), make(chan struct{})
	var expected, started, completed []int
	for i := range 1000 {
		expected = append(expected, i)
		loop.Run(host.QueueLog, func() { started = append(started, i) }, func() { completed = append(completed, i) })
	}
	loop.Run(host.QueueLog, func() {}, func() { close(finished) })
	loop.Start(&testMachine{})
	<-finished
	require.Equal(t, expected, started)
	require.Equal(t, expected, completed)
}

func TestParallelQueueRunsUpToItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, release := newTestLoop(t, Config{}), make(chan struct{})
		var startedCount atomic.Int32
		for range 100 {
			loop.Run(host.QueueBulk, func() { startedCount.Add(1); <-release }, nil)
		}
		loop.owner.machine = &testMachine{advance: func() host.Time { return 0 }}
		loop.runPass() // Start would add a goroutine that waits for a descriptor, which synctest.Wait cannot.
		loop.output.runPending()
		synctest.Wait()
		require.EqualValues(t, workerLimits[host.QueueBulk], startedCount.Load())
		close(release)
		synctest.Wait()
		require.EqualValues(t, 100, startedCount.Load())
	})
}

func TestFailSilencesTheMachine(t *testing.T) {
	failures, sentCount := make(chan error, 1), new(atomic.Int32)
	loop := newTestLoop(t, Config{
		Fail: func(err error) { failures <- err }, Send: func(api.NodeID, host.Channel, ...[]byte) { sentCount.Add(1) },
	})
	machine := &testMachine{}
	loop.Post(func() { loop.Send(0, host.ChannelReplication) })
	loop.Start(machine)
	require.Eventually(t, func() bool { return sentCount.Load() == 1 }, time.Minute, time.Millisecond)
	loop.Post(func() { // These two events share the next pass.
		loop.Post(func() {
			loop.Send(0, host.ChannelReplication) // The failure discards the output of its whole pass.
			loop.Fail(errors.New("fsync failed"))
			loop.Send(0, host.ChannelReplication)
		})
		loop.Deliver(0, host.ChannelRequest, nil)
	})
	require.EqualError(t, <-failures, "fsync failed")
	loop.Close()
	require.EqualValues(t, 1, sentCount.Load())
	require.Zero(t, machine.receivedCount)
}

func TestClockCountsSuspendButNotWallClockSteps(t *testing.T) {
	var monotonic, wall, boot time.Duration
	systemCallCount := 0
	c := &clock{
		readGoClocks:  func() (time.Duration, time.Duration) { return monotonic, wall },
		readBootClock: func() time.Duration { systemCallCount++; return boot },
	}
	start := c.readTime()
	require.Positive(t, start)
	monotonic = time.Second
	wall = time.Second
	boot = time.Second
	require.Equal(t, time.Second, c.readTime()-start)
	require.Zero(t, systemCallCount)
	wall = wall + time.Minute
	boot = boot + time.Minute
	require.Equal(t, 61*time.Second, c.readTime()-start)
	wall -= time.Hour
	require.Equal(t, 61*time.Second, c.readTime()-start)
	require.Equal(t, 61*time.Second, c.readTime()-start)
	require.Equal(t, 2, systemCallCount)
}

// measureLateness returns, in ascending order, how late an idle loop meets count successive deadlines.
func measureLateness(t testing.TB, delay time.Duration, count int) []time.Duration {
	loop := newTestLoop(t, Config{})
	var lateness []time.Duration
	var finished sync.WaitGroup
	finished.Add(1)
	deadline := loop.Now()
	loop.Start(&testMachine{advance: func() host.Time {
		if now := loop.Now(); now >= deadline {
			lateness = append(lateness, now-deadline)
			deadline = now + delay
		}
		if len(lateness) == count {
			loop.Stop()
			finished.Done()
		}
		return deadline
	}})
	finished.Wait()
	slices.Sort(lateness)
	return lateness
}

func TestDeadlinesWakeAnIdleLoop(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Microsecond, maxSleep + 10*time.Millisecond} {
		require.Len(t, measureLateness(t, delay, 3), 3)
	}
}

func BenchmarkShortDeadline(b *testing.B) {
	lateness := measureLateness(b, 300*time.Microsecond, b.N)
	b.ReportMetric(float64(lateness[b.N/2].Microseconds()), "p50-late-µs")
	b.ReportMetric(float64(lateness[b.N*99/100].Microseconds()), "p99-late-µs")
}

func BenchmarkClock(b *testing.B) {
	for name, read := range map[string]func() time.Duration{"cached": processClock.readTime, "system_call": ReadUptime} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				read()
			}
		})
	}
}
