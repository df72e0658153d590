package bench

import (
	"math"
	"syscall"

	"golang.org/x/sys/unix"
)

// prepareSocket makes connect consider every ephemeral port. By default Linux tries all even ports first, so beyond
// 14,000 connections to one address each connect takes 0.4 ms, and reconnecting clients take cores from the cluster.
func prepareSocket(_, _ string, raw syscall.RawConn) error {
	// The kernel intersects this range with the system's. Before Linux 6.8 the call fails or has no effect.
	const lowestPort, highestPort = 1, math.MaxUint16
	return raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_IP, unix.IP_LOCAL_PORT_RANGE, highestPort<<16|lowestPort)
	})
}
