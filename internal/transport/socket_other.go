//go:build !linux

package transport

import "net"

func wrapSocket(socket net.Conn) (net.Conn, error) { return socket, nil }
