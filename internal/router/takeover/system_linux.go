package takeover

import (
	"net"
	"syscall"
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
