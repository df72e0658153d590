package dial

import (
	"cmp"
	"context"
	"net"
	"slices"
	"time"
)

// attemptDelay staggers the attempts at the IP addresses of one name, as RFC 8305 recommends.
const attemptDelay = 250 * time.Millisecond

// connectSocket returns the first TCP connection that an IP address of address accepts. If it has begun with the last
// answer of DNS, it adds the addresses of a later one. It does not wait for that once every attempt has failed, because a
// caller must learn quickly that a node is down.
func connectSocket(ctx context.Context, options *Options, address string) (net.Conn, error) {
	dialer, record := &options.Dialer, findHostRecord(address)
	if record == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	pendingIPs, lookupEnded, err := record.resolveIPs(ctx, cmp.Or(options.FreshAnswerTimeout, defaultFreshAnswerTimeout), options.MinAnswerTime)
	if err != nil {
		return nil, err
	}

	type result struct {
		socket net.Conn
		err    error
	}
	results, returned := make(chan result), make(chan struct{})
	defer close(returned)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, port, _ := net.SplitHostPort(address) // findHostRecord has accepted the address.
	attemptIP := func(ip string) {
		socket, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip, port))
		select {
		case results <- result{socket, err}:
		case <-returned:
			if err == nil {
				_ = socket.Close()
			}
		}
	}

	var attemptedIPs []string
	var firstErr error
	for failureCount := 0; len(pendingIPs) > 0 || failureCount < len(attemptedIPs); {
		var nextAttempt <-chan time.Time
		if len(pendingIPs) > 0 {
			go attemptIP(pendingIPs[0])
			attemptedIPs, pendingIPs = append(attemptedIPs, pendingIPs[0]), pendingIPs[1:]
			nextAttempt = time.After(attemptDelay)
		}
		select {
		case attempt := <-results:
			if attempt.err == nil {
				return attempt.socket, nil
			}
			firstErr = cmp.Or(firstErr, attempt.err)
			failureCount++
		case <-nextAttempt:
		case <-lookupEnded:
			lookupEnded = nil
			pendingIPs = slices.DeleteFunc(slices.Clone(record.getLastIPs(options.MinAnswerTime)), func(ip string) bool {
				return slices.Contains(attemptedIPs, ip)
			})
		}
	}
	return nil, firstErr
}
