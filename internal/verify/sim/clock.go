package sim

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	// maxClockDrift keeps any two rates within the 10% that the lease assumes.
	maxClockDrift = 0.047
	// maxWallSkew bounds the difference between two correct wall clocks.
	maxWallSkew = 300 * time.Millisecond
	// stoppedClockSleep keeps a machine from spinning on a deadline that its stopped clock never reaches.
	stoppedClockSleep = 5 * time.Millisecond
)

var wallOrigin = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// clock converts the true time to a node's readings.
type clock struct {
	rate             float64
	offset, wallSkew time.Duration
	// wallError is a fault's addition to the wall clock. It outlasts a restart.
	wallError time.Duration
	// stoppedAt is the true time since which both clocks have stood still, or 0.
	stoppedAt time.Duration
}

func (c *clock) read(now time.Duration) host.Time {
	return c.offset + host.Time(float64(cmp.Or(c.stoppedAt, now))*c.rate)
}

func (c *clock) readWall(now time.Duration) time.Time {
	return wallOrigin.Add(cmp.Or(c.stoppedAt, now) + c.wallSkew + c.wallError)
}

func (c *clock) convertToTrue(duration time.Duration) time.Duration {
	if c.stoppedAt != 0 {
		duration = max(duration, stoppedClockSleep)
	}
	return time.Duration(float64(duration)/c.rate) + 1
}

// setRate changes the rate of the monotonic clock without a step.
func (c *clock) setRate(now time.Duration, rate float64) {
	reading := c.read(now)
	c.rate = rate
	c.offset += reading - c.read(now)
}

// resume lets stopped clocks continue from their last readings.
func (c *clock) resume(now time.Duration) {
	if c.stoppedAt != 0 {
		reading := c.read(now)
		c.wallError -= now - c.stoppedAt
		c.stoppedAt = 0
		c.offset += reading - c.read(now)
	}
}

// rebootClock gives n the clock of a machine that has just booted, so its readings may be below earlier ones.
func (n *node) rebootClock() {
	s, c := n.simulation, clock{rate: 1, wallError: n.clock.wallError}
	if s.config.hasClockDrift {
		c.rate += maxClockDrift * drawElement(s.random, -1, 1, 2*s.random.Float64()-1)
		c.wallSkew = s.random.drawDuration(0, maxWallSkew)
	}
	c.offset = s.random.drawLogDuration(time.Second, time.Hour) - c.read(s.now)
	n.clock = c
}

// stopClocks stops both clocks of n, the run's one node with wrong clocks.
func (n *node) stopClocks() {
	s := n.simulation
	s.oracle.clockFaults.node = n
	s.oracle.clockFaults.hasLagged = true
	n.clock.stoppedAt = cmp.Or(n.clock.stoppedAt, s.now)
}

// setWallError moves the wall clock of n, the run's one node with wrong clocks.
func (n *node) setWallError(wallError time.Duration) {
	n.simulation.oracle.clockFaults.node = n
	n.clock.wallError = wallError
}
