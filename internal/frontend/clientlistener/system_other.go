//go:build !linux

package clientlistener

import (
	"errors"
	"net"
	"net/netip"
	"time"
)

func setUserTimeout(int, time.Duration) error { return errors.ErrUnsupported }

func acceptDescriptor(*net.TCPListener) (int, netip.Addr, error) {
	return -1, netip.Addr{}, errors.ErrUnsupported
}

func limitUnsentBytes(int, int) error { return nil }
