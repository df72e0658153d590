package arrival

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// getKernelTick returns the resolution of TCP's times.
var getKernelTick = sync.OnceValue(func() time.Duration {
	var resolution unix.Timespec
	if unix.ClockGetres(unix.CLOCK_MONOTONIC_COARSE, &resolution) != nil {
		return 10 * time.Millisecond // The longest tick that Linux has.
	}
	return time.Duration(resolution.Nano())
})

// minInputWait is twice the longest tick. A shorter age may be an error of measurement, or the usual delay of a reader.
const minInputWait = 20 * time.Millisecond

// measureInputAge returns how long ago the kernel received the last byte on descriptor, to within two ticks. It rounds
// down below minInputWait, so that a prompt retry does not seem to precede the reply that caused it, and up from there
// on. isKnown is false if descriptor is no TCP socket.
func measureInputAge(descriptor int) (age time.Duration, isKnown bool) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	return roundAge(info.Last_data_recv), true
}

// measureBacklogWait returns how long ago a connection was established on which nothing has been sent yet.
func measureBacklogWait(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return roundAge(info.Last_data_sent)
}

func roundAge(milliseconds uint32) time.Duration {
	age := time.Duration(milliseconds) * time.Millisecond
	if age >= minInputWait {
		return age + getKernelTick()
	}
	return max(age-getKernelTick(), 0)
}
