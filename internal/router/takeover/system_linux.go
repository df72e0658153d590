package takeover

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	isSupported = true
	pairType    = syscall.SOCK_STREAM | syscall.SOCK_CLOEXEC | syscall.SOCK_NONBLOCK
)

func getPeerCredentials(connection *net.UnixConn) (pid, uid int, err error) {
	credentials, err := syscall.GetsockoptUcred(GetDescriptor(connection), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	if err != nil {
		return 0, 0, err
	}
	return int(credentials.Pid), int(credentials.Uid), nil
}

// hasPeerReadAll reports whether no byte that was written to connection is unread.
func hasPeerReadAll(connection *net.UnixConn) (isRead bool) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
			count, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			isRead = err == nil && count == 0
		})
	}
	return isRead
}
