package node

import (
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tervola/quorate/internal/base/batchthread"
	"github.com/tervola/quorate/internal/control"
)

// cpuReader sums the growth of each thread's statistics. Their totals would fall whenever a thread exits.
type cpuReader struct {
	// threads holds the last reading of each thread ID.
	threads          map[int]procfs.ProcSchedstat
	running, waiting time.Duration
	// cpus holds the last reading of each CPU.
	cpus               map[int64]procfs.CPUStat
	busy, stolen, idle time.Duration
}

func (r *cpuReader) addReading(threads map[int]procfs.ProcSchedstat) {
	for threadID, current := range threads {
		// A difference is negative if the ID has been reused.
		previous := r.threads[threadID]
		r.running += max(time.Duration(current.RunningNanoseconds-previous.RunningNanoseconds), 0)
		r.waiting += max(time.Duration(current.WaitingNanoseconds-previous.WaitingNanoseconds), 0)
	}
	r.threads = threads
}

// readThreads omits the batch threads, which wait by design.
func readThreads() map[int]procfs.ProcSchedstat {
	readings := map[int]procfs.ProcSchedstat{}
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		statistics, err := thread.Schedstat()
		if err == nil && !batchthread.IsBatchThread(thread.PID) {
			readings[thread.PID] = statistics
		}
	}
	return readings
}

// readCPUTimes implements control.Config.ReadCPUTimes. It returns zeros where the kernel keeps no such statistics.
func (r *cpuReader) readCPUTimes() control.CPUTimes {
	r.addReading(readThreads())
	coreLimit := min(float64(runtime.GOMAXPROCS(0)), findCPUQuota(listCPUGroups()))
	times := control.CPUTimes{Running: r.running, Waiting: r.waiting, CoreLimit: coreLimit}
	if files, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := files.Stat()
		r.addMachineReading(statistics.CPU, readAffinity())
		times.MachineBusy, times.MachineStolen, times.MachineIdle = r.busy, r.stolen, r.idle
	}
	return times
}

// addMachineReading sums the growth on the CPUs on which the process may run, which can change.
func (r *cpuReader) addMachineReading(cpus map[int64]procfs.CPUStat, isAllowed func(cpuIndex int) bool) {
	toDuration := func(seconds float64) time.Duration { return time.Duration(max(seconds, 0) * float64(time.Second)) }
	getBusySeconds := func(cpu procfs.CPUStat) float64 { return cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ }
	getIdleSeconds := func(cpu procfs.CPUStat) float64 { return cpu.Idle + cpu.Iowait + cpu.Nice }
	for index, current := range cpus {
		if previous, isKnown := r.cpus[index]; isKnown && isAllowed(int(index)) {
			r.busy += toDuration(getBusySeconds(current) - getBusySeconds(previous))
			r.stolen += toDuration(current.Steal - previous.Steal)
			r.idle += toDuration(getIdleSeconds(current) - getIdleSeconds(previous))
		}
	}
	r.cpus = cpus
}
