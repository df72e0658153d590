package bench

import (
	"context"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tervola/quorate/internal/base/sleep"
)

// Shard describes one generator machine during the measured part of a run.
type Shard struct {
	Index        int    `json:"index"`
	ProcessCount int    `json:"process_count"`
	Platform     string `json:"platform"`
	CPUCount     int    `json:"cpu_count"`
	// RoundTrip is the median time of a PING to one gateway before the load.
	RoundTrip Millis `json:"round_trip_ms"`
	// Usage is nil on a system without /proc.
	Usage *Usage `json:"usage,omitempty"`
}

// Usage is the mean CPU use of a machine.
type Usage struct {
	StealPercent float64 `json:"steal_percent"`
	// PressurePercent is the share of time in which some thread waited for a CPU; 0 if the kernel does not say.
	PressurePercent float64 `json:"pressure_percent"`
	BusyCores       float64 `json:"busy_cores"`
	GeneratorCores  float64 `json:"generator_cores"`
	// Nodes holds the local nodes whose process lasted for the whole run.
	Nodes map[string]NodeUsage `json:"nodes,omitempty"`
}

// NodeUsage is the mean CPU use and the resident memory of a node's process.
type NodeUsage struct {
	Cores float64 `json:"cores"`
	// ResidentBytes is the last sample of the memory, and PeakResidentBytes the highest.
	ResidentBytes     int `json:"resident_bytes"`
	PeakResidentBytes int `json:"peak_resident_bytes"`
}

func describeShard(index, processCount int) Shard {
	return Shard{
		Index: index, ProcessCount: processCount, Platform: runtime.GOOS + "/" + runtime.GOARCH, CPUCount: runtime.NumCPU(),
	}
}

// usageSnapshot holds cumulative CPU times.
type usageSnapshot struct {
	time      time.Time
	machine   procfs.CPUStat
	pressure  time.Duration
	processes map[int]procfs.ProcStat // By process ID; omits processes that have exited.
}

// takeUsageSnapshot returns nil on a system without /proc.
func takeUsageSnapshot(processIDs []int) *usageSnapshot {
	fileSystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil
	}
	machine, err := fileSystem.Stat()
	if err != nil {
		return nil
	}
	snapshot := &usageSnapshot{time.Now(), machine.CPUTotal, 0, map[int]procfs.ProcStat{}}
	if pressure, err := fileSystem.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		snapshot.pressure = time.Duration(pressure.Some.Total) * time.Microsecond
	}
	for _, processID := range processIDs {
		if stat, err := readProcessStat(processID); err == nil {
			snapshot.processes[processID] = stat
		}
	}
	return snapshot
}

func readProcessStat(processID int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(processID)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// samplePeakMemory returns the highest resident memory of each process until end, by its name.
func samplePeakMemory(ctx context.Context, processIDs map[string]int, end time.Time) map[string]int {
	peakBytes := map[string]int{}
	for time.Until(end) > IntervalLength && sleep.For(ctx, IntervalLength) {
		for name, processID := range processIDs {
			if stat, err := readProcessStat(processID); err == nil {
				peakBytes[name] = max(peakBytes[name], stat.ResidentMemory())
			}
		}
	}
	sleep.Until(ctx, end)
	return peakBytes
}

func computeUsage(before, after *usageSnapshot, generatorIDs []int, nodeIDs, peakBytes map[string]int) *Usage {
	if before == nil || after == nil {
		return nil
	}
	seconds := after.time.Sub(before.time).Seconds()
	sumBusy := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	sumAll := func(s procfs.CPUStat) float64 { return sumBusy(s) + s.Idle + s.Iowait + s.Steal }
	computeCores := func(processID int) float64 {
		return computeRatio(after.processes[processID].CPUTime()-before.processes[processID].CPUTime(), seconds)
	}
	usage := &Usage{
		StealPercent: 100 * computeRatio(after.machine.Steal-before.machine.Steal,
			sumAll(after.machine)-sumAll(before.machine)),
		PressurePercent: 100 * computeRatio((after.pressure-before.pressure).Seconds(), seconds),
		BusyCores:       computeRatio(sumBusy(after.machine)-sumBusy(before.machine), seconds),
		Nodes:           map[string]NodeUsage{},
	}
	for _, processID := range generatorIDs {
		usage.GeneratorCores += computeCores(processID)
	}
	for name, processID := range nodeIDs {
		if stat, running := after.processes[processID]; running {
			usage.Nodes[name] = NodeUsage{
				computeCores(processID), stat.ResidentMemory(), max(peakBytes[name], stat.ResidentMemory()),
			}
		}
	}
	return usage
}
