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

// GetMaxError returns how much too early the kernel's time of a socket's input may be: one tick for its resolution, and
// up to two for measureTickAge.
func GetMaxError() time.Duration { return 3 * getKernelTick() }

// measureTickAge returns an upper bound on the time since the kernel's current tick began. That exceeds one tick while
// the timer interrupt is late, as on a busy virtual machine. The coarse clock trails the tick by less than another one.
func measureTickAge() time.Duration {
	var precise, coarse unix.Timespec
	if unix.ClockGettime(unix.CLOCK_MONOTONIC, &precise) != nil ||
		unix.ClockGettime(unix.CLOCK_MONOTONIC_COARSE, &coarse) != nil {
		return getKernelTick()
	}
	return max(time.Duration(precise.Nano()-coarse.Nano()), getKernelTick())
}

// measureAges returns upper bounds on how long before the call descriptor last received and last sent data. TCP counts
// both in whole ticks. isKnown is false if descriptor is no TCP socket.
func measureAges(descriptor int) (inputAge, outputAge time.Duration, isKnown bool) {
	tickAge := measureTickAge()
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, 0, false
	}
	return tickAge + time.Duration(info.Last_data_recv)*time.Millisecond,
		tickAge + time.Duration(info.Last_data_sent)*time.Millisecond, true
}
