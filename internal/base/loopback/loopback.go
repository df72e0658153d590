// Package loopback reserves TCP ports on 127.0.0.1 for servers that start later, or that stop and start again.
//
// A port that was found by listening and closing is free for everyone: the kernel can give it to another
// listener, or use it as the source port of a connection, before the server binds it. A reservation is instead a
// socket that stays bound to the port and never listens. The kernel skips a bound port whenever it selects one.
// The server can still bind it by number, because both sockets have SO_REUSEADDR, which package net sets on every
// listener. The reservation binds the wildcard address, because the BSDs let two sockets share a port only if
// their addresses differ. It accepts no connection on any address.
package loopback

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// Reservations holds ports until Close. The zero value is ready for use by one goroutine.
type Reservations struct{ sockets []*os.File }

// FormatAddress returns the loopback address with port.
func FormatAddress(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// ReserveAddress returns a loopback address whose port no other socket uses.
func (r *Reservations) ReserveAddress() (string, error) {
	descriptor, err := openSocket()
	if err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	r.sockets = append(r.sockets, os.NewFile(uintptr(descriptor), "port reservation"))
	// SO_REUSEADDR is set after the bind, so that the kernel selects a port that is not shared.
	bindErr := syscall.Bind(descriptor, &syscall.SockaddrInet4{})
	optionErr := syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1)
	address, nameErr := syscall.Getsockname(descriptor)
	if err := errors.Join(bindErr, optionErr, nameErr); err != nil {
		return "", fmt.Errorf("reserve a port: %w", err)
	}
	return FormatAddress(address.(*syscall.SockaddrInet4).Port), nil
}

// openSocket returns a descriptor that no child process inherits. macOS has no SOCK_CLOEXEC.
func openSocket() (int, error) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	descriptor, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err == nil {
		syscall.CloseOnExec(descriptor)
	}
	return descriptor, err
}

// Close releases every port.
func (r *Reservations) Close() (err error) {
	for _, socket := range r.sockets {
		err = errors.Join(err, socket.Close())
	}
	r.sockets = nil
	return err
}
