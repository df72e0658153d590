//go:build !linux

package bench

import "syscall"

func prepareSocket(_, _ string, _ syscall.RawConn) error { return nil }
