package clientlistener

import (
	"cmp"
	"net"
	"net/netip"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tervola/quorate/internal/flow/fairshare"
)

func setUserTimeout(descriptor int, timeout time.Duration) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
}

// acceptDescriptor accepts a connection without waiting, and does not register it with the Go runtime.
func acceptDescriptor(listener *net.TCPListener) (descriptor int, address netip.Addr, err error) {
	raw, err := listener.SyscallConn()
	if err != nil {
		return -1, address, err
	}
	var peer syscall.Sockaddr
	controlErr := raw.Control(func(listening uintptr) {
		descriptor, peer, err = syscall.Accept4(int(listening), syscall.SOCK_CLOEXEC)
	})
	switch peer := peer.(type) {
	case *syscall.SockaddrInet4:
		address = netip.AddrFrom4(peer.Addr)
	case *syscall.SockaddrInet6:
		address = netip.AddrFrom16(peer.Addr)
	}
	return descriptor, fairshare.ParseAddress(netip.AddrPortFrom(address, 0).String()), cmp.Or(controlErr, err)
}

// limitUnsentBytes makes a write block once the kernel holds that many bytes that it has not sent yet.
func limitUnsentBytes(descriptor, byteCount int) error {
	return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, byteCount)
}
