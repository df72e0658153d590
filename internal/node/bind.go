package node

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/base/sleep"
)

const bindRetryInterval = 250 * time.Millisecond

type listenFunc func(ctx context.Context, network, address string) (net.Listener, error)

// listenWhenAvailable waits, until ctx ends, for the name in address to resolve and for an interface to have the
// address. During a boot either may take a while.
func listenWhenAvailable(
	ctx context.Context, listen listenFunc, address string, logger *slog.Logger,
) (net.Listener, error) {
	warnings := rate.Sometimes{Interval: 10 * time.Second}
	for {
		listener, err := listen(ctx, "tcp", address)
		_, isUnresolved := errors.AsType[*net.DNSError](err)
		if !isUnresolved && !errors.Is(err, syscall.EADDRNOTAVAIL) {
			return listener, err
		}
		warnings.Do(func() { logger.Warn("cannot listen yet; retrying", "address", address, "error", err) })
		if !sleep.For(ctx, bindRetryInterval) {
			return nil, err
		}
	}
}
