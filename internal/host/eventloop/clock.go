package eventloop

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/host"
)

// skewTolerance is the shortest suspend that the clock detects at once.
const skewTolerance = time.Millisecond

// clock is a monotonic clock that counts suspend. Go's monotonic clock does not, and reading the one
// that does costs a system call. A suspend moves the wall clock against Go's monotonic clock, and
// time.Now reads both without a system call, so the call is made only when their difference changes.
type clock struct {
	// readGoClocks returns the monotonic and the wall time, and readBootClock the time including suspend,
	// all since the clock's creation.
	readGoClocks  func() (monotonic, wall time.Duration)
	readBootClock func() time.Duration

	// mutex serializes writers. suspended never decreases, and is stored before skew.
	mutex           sync.Mutex
	skew, suspended atomic.Int64
}

var processClock = newSystemClock()

func newSystemClock() *clock {
	start, bootStart := time.Now(), ReadUptime()
	return &clock{
		readGoClocks: func() (monotonic, wall time.Duration) {
			now := time.Now()
			return now.Sub(start), time.Duration(now.UnixNano() - start.UnixNano())
		},
		readBootClock: func() time.Duration { return ReadUptime() - bootStart },
	}
}

// ReadUptime returns the time since the machine booted, including suspend.
func ReadUptime() time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(bootClockID, &reading); err != nil {
		panic("clock_gettime failed, so leases cannot be timed: " + err.Error())
	}
	return time.Duration(reading.Nano())
}

func (c *clock) readTime() host.Time {
	monotonic, wall := c.readGoClocks()
	if skew := wall - monotonic; (skew - time.Duration(c.skew.Load())).Abs() > skewTolerance {
		c.mutex.Lock()
		boot := c.readBootClock()
		monotonic, _ = c.readGoClocks() // Read second, so that preemption is never counted as suspend.
		c.suspended.Store(max(c.suspended.Load(), int64(boot-monotonic)))
		c.skew.Store(int64(skew))
		c.mutex.Unlock()
	}
	// The offset makes a zero host.Time older than any timeout.
	return time.Hour + monotonic + time.Duration(c.suspended.Load())
}
