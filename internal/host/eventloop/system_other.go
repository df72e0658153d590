//go:build !linux

package eventloop

import "golang.org/x/sys/unix"

// bootClockID counts suspend on macOS.
const bootClockID = unix.CLOCK_MONOTONIC
