//go:build !linux

package batchthread

func lengthenTimeSlice() {}

// IsBatchThread reports whether the thread has the scheduling policy that BindGoroutine sets.
func IsBatchThread(int) bool { return false }
