//go:build !linux

package nonblocking

import "syscall"

// ReadSocket reads from a socket in non-blocking mode.
func ReadSocket(descriptor int, buffer []byte) (int, error) { return syscall.Read(descriptor, buffer) }

// WriteSocket writes to a socket in non-blocking mode.
func WriteSocket(descriptor int, data []byte) (int, error) { return syscall.Write(descriptor, data) }
