package control

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	cpuWindow = 750 * time.Millisecond
	// A leader is starved from starvedPercent on: it gets a third of the CPU that it asks for, whether other processes or
	// a hypervisor take the rest. Leading alone causes a wait near 100%, which no successor improves.
	starvedPercent = 200
	// A process that is almost idle waits longer than it runs on any busy machine. So a starved one also waits for
	// minElapsedPercent of the elapsed time.
	minElapsedPercent = 75
	// A lower steal triples the latency too, but moves between machines within seconds. So it counts only once it has
	// been lastingStealPercent of the machine's busy time in each of lastingStealPeriodCount periods.
	lastingStealPercent     = 25
	lastingStealPeriodCount = 9
	stealPeriod             = 10 * time.Second
	// maxWaitPercent bounds what a message reports.
	maxWaitPercent = 10_000
)

// CPUTimes holds the totals of a process's threads.
type CPUTimes struct {
	// Waiting is the time that they were runnable but had no CPU.
	Running, Waiting time.Duration
	// MachineBusy and MachineStolen sum all CPUs of the machine.
	MachineBusy, MachineStolen time.Duration
	// CoreCount is how many of them may run at once, or 0 if that is unknown.
	CoreCount uint64
}

// cpuMeter measures how much a process waits for a CPU. A node's delay does not show that: the kernel favors the
// control loop, which mostly sleeps, while the threads that sequence writes fall behind.
type cpuMeter struct {
	times  CPUTimes
	readAt host.Time
	// waitPercent is the last cpuWindow's waiting time relative to its running time, plus the share of steal.
	waitPercent uint64
	isStarved   bool
	// usedCores is its running time relative to the elapsed time.
	usedCores float64
	// stealPercent is its steal relative to the machine's busy time.
	stealPercent uint64
	// The present stealPeriod began with periodTimes at periodAt. stolenPeriodCount periods in a row precede it.
	periodTimes       CPUTimes
	periodAt          host.Time
	stolenPeriodCount int
}

func (m *cpuMeter) hasLastingSteal() bool { return m.stolenPeriodCount >= lastingStealPeriodCount }

func (m *cpuMeter) updateStealPeriod(now host.Time, times CPUTimes) {
	elapsed := now - m.periodAt
	if m.periodAt != 0 && elapsed < stealPeriod {
		return
	}
	busy, stolen := times.MachineBusy-m.periodTimes.MachineBusy, times.MachineStolen-m.periodTimes.MachineStolen
	if m.periodAt != 0 && stolen >= max(busy/100*lastingStealPercent, elapsed/100*minElapsedPercent) {
		m.stolenPeriodCount++
	} else {
		m.stolenPeriodCount = 0
	}
	m.periodTimes, m.periodAt = times, now
}

// update reports whether a window has ended. It does nothing if read is nil.
func (m *cpuMeter) update(now host.Time, read func() CPUTimes) (hasEnded bool) {
	elapsed := now - m.readAt
	if read == nil || (m.readAt != 0 && elapsed < cpuWindow) {
		return false
	}
	times := read()
	hasEnded = m.readAt != 0
	if hasEnded {
		running, waiting := max(times.Running-m.times.Running, 1), max(times.Waiting-m.times.Waiting, 0)
		busy, stolen := max(times.MachineBusy-m.times.MachineBusy, running), max(times.MachineStolen-m.times.MachineStolen, 0)
		ratio := float64(waiting)/float64(running) + float64(stolen)/float64(busy)
		m.waitPercent = uint64(min(100*ratio, maxWaitPercent))
		m.stealPercent = uint64(min(100*float64(stolen)/float64(busy), maxWaitPercent))
		m.usedCores = running.Seconds() / elapsed.Seconds()
		m.isStarved = m.waitPercent >= starvedPercent && waiting+stolen >= elapsed*minElapsedPercent/100
	}
	m.updateStealPeriod(now, times)
	m.times = times
	m.readAt = now
	return hasEnded
}

// isOverloadedFor reports whether the process is starved although it gets half of coreCount cores or more. Its load is
// then the cause, and would starve a successor with that many too.
func (m *cpuMeter) isOverloadedFor(coreCount uint64) bool {
	return m.isStarved && coreCount != 0 && 2*m.usedCores >= float64(coreCount)
}
