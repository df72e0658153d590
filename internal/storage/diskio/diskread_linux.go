package diskio

import (
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

var hasIOAccounting = sync.OnceValue(func() bool {
	_, err := os.Stat("/proc/self/io")
	return err == nil
})

// DetectDiskRead calls work, and returns false if the kernel shows that work has read nothing from a disk.
func DetectDiskRead(work func()) (mayHaveRead bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var before, after unix.Rusage
	beforeErr := unix.Getrusage(unix.RUSAGE_THREAD, &before)
	work()
	afterErr := unix.Getrusage(unix.RUSAGE_THREAD, &after)
	isMeasured := beforeErr == nil && afterErr == nil && hasIOAccounting()
	return !isMeasured || after.Inblock != before.Inblock
}
