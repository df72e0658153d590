//go:build !linux

package diskio

// readCached reads nothing. Only Linux has a read that does not wait for the disk.
func (*Read) readCached() (isSupported bool) { return false }
