//go:build !linux

package takeover

import (
	"errors"
	"net"
	"syscall"
)

const (
	isSupported = false
	pairType    = syscall.SOCK_STREAM
)

func getPeerCredentials(*net.UnixConn) (pid, uid int, err error) { return 0, 0, errors.ErrUnsupported }
