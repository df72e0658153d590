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
	times := control.CPUTimes{Running: r.running, Waiting: r.waiting, CoreCount: uint64(runtime.GOMAXPROCS(0))}
	if files, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := files.Stat()
		total := statistics.CPUTotal
		busySeconds := total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
		times.MachineBusy = time.Duration(busySeconds * float64(time.Second))
		times.MachineStolen = time.Duration(total.Steal * float64(time.Second))
	}
	return times
}
