package batchthread

import (
	"time"

	"golang.org/x/sys/unix"
)

// timeSlice is well above Linux's default of at most 3 ms, because a thread with a shorter slice preempts one with a
// longer. It also bounds the thread's wait on a saturated processor, so it stays far below a lease.
const timeSlice = 20 * time.Millisecond

func lengthenTimeSlice() {
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil || attributes.Policy != unix.SCHED_NORMAL {
		return
	}
	attributes.Policy = unix.SCHED_BATCH
	attributes.Runtime = uint64(timeSlice)
	_ = unix.SchedSetAttr(0, attributes, 0) // A failure costs only latency.
}

// IsBatchThread reports whether the thread has the scheduling policy that BindGoroutine sets.
func IsBatchThread(threadID int) bool {
	attributes, err := unix.SchedGetAttr(threadID, 0)
	return err == nil && attributes.Policy == unix.SCHED_BATCH
}
