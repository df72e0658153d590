//go:build !linux

package eventloop

import "golang.org/x/sys/unix"

// bootClockID counts suspend on macOS.
const bootClockID = unix.CLOCK_MONOTONIC

// ReadBootID identifies the boot from which ReadUptime counts. It returns "" if the system does not say.
func ReadBootID() string {
	id, _ := unix.Sysctl("kern.bootsessionuuid")
	return id
}
