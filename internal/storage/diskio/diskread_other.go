//go:build !linux

package diskio

// DetectDiskRead calls work. Only Linux shows whether a thread has read from a disk.
func DetectDiskRead(work func()) (mayHaveRead bool) {
	work()
	return true
}
