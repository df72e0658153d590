//go:build !linux

package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// bootClockID counts suspend on macOS.
const bootClockID = unix.CLOCK_MONOTONIC

// pollerAlarm does nothing: kqueue takes its timeout in nanoseconds.
type pollerAlarm struct{}

func newPollerAlarm() (*pollerAlarm, error) { return &pollerAlarm{}, nil }

func (*pollerAlarm) setDelay(time.Duration) {}

func (*pollerAlarm) close() {}
