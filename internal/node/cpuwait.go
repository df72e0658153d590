package node

import (
	"os"
	"runtime"
	"time"

	"github.com/prometheus/procfs"

	"github.com/tervola/quorate/internal/control"
)

// readCPUTimes implements control.Config.ReadCPUTimes. It returns zeros where the kernel keeps no such statistics.
func readCPUTimes() (times control.CPUTimes) {
	times.CoreCount = uint64(runtime.GOMAXPROCS(0))
	threads, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range threads {
		if statistics, err := thread.Schedstat(); err == nil {
			times.Running += time.Duration(statistics.RunningNanoseconds)
			times.Waiting += time.Duration(statistics.WaitingNanoseconds)
		}
	}
	if files, err := procfs.NewDefaultFS(); err == nil {
		statistics, _ := files.Stat()
		total := statistics.CPUTotal
		busySeconds := total.User + total.Nice + total.System + total.IRQ + total.SoftIRQ
		times.MachineBusy = time.Duration(busySeconds * float64(time.Second))
		times.MachineStolen = time.Duration(total.Steal * float64(time.Second))
	}
	return times
}
