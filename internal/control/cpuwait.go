package control

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	cpuWindow = 750 * time.Millisecond
	// A leader is starved if it waits for a CPU for starvedRatio times its running time, so that it gets at most a third
	// of what it asks for. Leading alone causes a ratio near 1 on machines with steal, which no successor improves.
	starvedRatio = 2
	// A process that is almost idle waits longer than it runs on any busy machine. So the wait must also reach
	// minStarvedPercent of the elapsed time.
	minStarvedPercent = 75
	// maxWaitPercent bounds what a message reports.
	maxWaitPercent = 10_000
)

// CPUTimes holds the totals of a process's threads.
type CPUTimes struct {
	// Waiting is the time that they were runnable but had no CPU.
	Running, Waiting time.Duration
	// CoreCount is how many of them may run at once, or 0 if that is unknown.
	CoreCount uint64
}

// cpuMeter measures how much a process waits for a CPU. A node's delay does not show that: the kernel favors the
// control loop, which mostly sleeps, while the threads that sequence writes fall behind.
type cpuMeter struct {
	times  CPUTimes
	readAt host.Time
	// waitPercent is the last cpuWindow's waiting time relative to its running time.
	waitPercent uint64
	isStarved   bool
	// usedCores is its running time relative to the elapsed time.
	usedCores float64
}

// update does nothing if read is nil.
func (m *cpuMeter) update(now host.Time, read func() CPUTimes) {
	elapsed := now - m.readAt
	if read == nil || m.readAt != 0 && elapsed < cpuWindow {
		return
	}
	times := read()
	if m.readAt != 0 {
		// The totals fall when a thread exits.
		running, waiting := max(times.Running-m.times.Running, 1), max(times.Waiting-m.times.Waiting, 0)
		m.waitPercent = uint64(min(100*float64(waiting)/float64(running), maxWaitPercent))
		m.usedCores = running.Seconds() / elapsed.Seconds()
		m.isStarved = waiting >= max(starvedRatio*running, elapsed*minStarvedPercent/100)
	}
	m.times, m.readAt = times, now
}

// isStarvedBeside reports whether the process is starved, and a node with waitPercent would be far from it.
func (m *cpuMeter) isStarvedBeside(waitPercent uint64) bool {
	return m.isStarved && m.waitPercent > 3*waitPercent
}

// isOverloadedFor reports whether the process is starved although it gets half of coreCount cores or more. Its load is
// then the cause, and would starve a successor with that many too.
func (m *cpuMeter) isOverloadedFor(coreCount uint64) bool {
	return m.isStarved && coreCount != 0 && 2*m.usedCores >= float64(coreCount)
}
