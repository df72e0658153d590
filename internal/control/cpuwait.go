package control

import (
	"time"

	"github.com/tervola/quorate/internal/host"
)

const (
	cpuWindow = 500 * time.Millisecond
	// A process lacks CPU time if it uses saturatedPercent of its CoreLimit, or if its wait for a CPU, steal included, is
	// starvedPercent of its running time.
	saturatedPercent, starvedPercent = 75, 100
	// A process that is almost idle waits longer than it runs on any busy machine. So a starved one also waits for
	// minElapsedPercent of the elapsed time.
	minElapsedPercent = 75
	// Steal triples the latency long before writes are late, but moves between machines within seconds. So it counts only once it has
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
	// These sum the CPUs on which the process may run. MachineIdle includes the work that would yield to it.
	MachineBusy, MachineStolen, MachineIdle time.Duration
	// CoreLimit is how many cores its threads and its quota let it use, or 0 if that is unknown.
	CoreLimit float64
}

// cpuMeter measures whether a process lacks CPU time, and how much it can get. A node's delay does not show that: the kernel favors the
// control loop, which mostly sleeps, while the threads that sequence writes fall behind.
type cpuMeter struct {
	times  CPUTimes
	readAt host.Time
	// waitPercent is the last cpuWindow's waiting time relative to its running time, plus the share of steal.
	waitPercent uint64
	lacksCPU    bool
	// availableCores is the usedCores of that window, and what it could have used besides.
	usedCores, availableCores float64
	// stealPercent is its steal relative to the machine's busy time.
	stealPercent uint64
	// The present stealPeriod began with periodTimes at periodAt. stolenPeriodCount periods in a row precede it.
	periodTimes       CPUTimes
	periodAt          host.Time
	stolenPeriodCount int
}

// isSaturated reports whether the process lacks CPU time, and has hardly any left. One with idle cores may only wait for
// its bursts. A much longer wait has another cause, as when the batch threads, which are not measured, use up a quota.
func (m *cpuMeter) isSaturated() bool {
	return m.lacksCPU && (100*m.usedCores >= saturatedPercent*m.availableCores || m.waitPercent >= 2*starvedPercent)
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
		idleCores := max(times.MachineIdle-m.times.MachineIdle, 0).Seconds() / elapsed.Seconds()
		m.usedCores = running.Seconds() / elapsed.Seconds()
		m.availableCores = min(m.usedCores+idleCores*float64(busy)/float64(busy+stolen), times.CoreLimit)
		isStarved := m.waitPercent >= starvedPercent && waiting+stolen >= elapsed*minElapsedPercent/100
		m.lacksCPU = times.CoreLimit > 0 && (isStarved || 100*m.usedCores >= saturatedPercent*times.CoreLimit)
	}
	m.updateStealPeriod(now, times)
	m.times = times
	m.readAt = now
	return hasEnded
}
