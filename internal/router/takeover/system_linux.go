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

// countQueuedBytes returns the memory of the writes to connection that its peer has not read completely. That is an
// upper bound of the unread bytes.
func countQueuedBytes(connection *net.UnixConn) (queuedBytes int, isKnown bool) {
	if raw, err := connection.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed connection.
			count, err := unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ)
			queuedBytes, isKnown = count, err == nil
		})
	}
	return queuedBytes, isKnown
}
