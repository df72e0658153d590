package nonblocking

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// ReadSocket reads from a socket in non-blocking mode.
func ReadSocket(descriptor int, buffer []byte) (int, error) {
	return CallKernel(unix.SYS_RECVFROM, descriptor, buffer)
}

// WriteSocket writes to a socket in non-blocking mode.
func WriteSocket(descriptor int, data []byte) (int, error) {
	return CallKernel(unix.SYS_SENDTO, descriptor, data)
}

// CallKernel makes a system call that never waits, whose arguments are a descriptor, an array, its length
// and zeros.
func CallKernel[T any](number uintptr, descriptor int, array []T) (int, error) {
	count, _, errno := unix.RawSyscall6(number, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(array))),
		uintptr(len(array)), 0, 0, 0)
	if errno != 0 {
		return -1, errno
	}
	return int(count), nil
}
