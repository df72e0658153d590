// Package batchthread keeps long computations from delaying the threads that serve requests.
package batchthread

import "runtime"

// BindGoroutine binds the calling goroutine, until it exits, to a thread that others preempt as soon as they wake. The
// thread keeps its share of a busy processor, so it cannot starve while it holds a lock. That needs Linux 6.12;
// elsewhere it is an ordinary thread. See journal/thread-wakeups.md.
func BindGoroutine() {
	runtime.LockOSThread() // The thread ends with the goroutine, and so do its settings.
	lengthenTimeSlice()
}
