// Package dial opens an outbound TCP connection, with optional TLS and a handshake of the caller's protocol.
// It keeps the last answer of DNS for each host name, so that an outage of the resolver stops no reconnection.
package dial

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"
)

// Options configures Open. The zero value selects plain TCP.
type Options struct {
	// Dialer gets only IP addresses, so its timeouts do not bound a lookup.
	Dialer net.Dialer
	// FreshAnswerTimeout is how long after the start of a lookup the dial prefers its answer to the last one. The default
	// is short, and suits only a caller whose handshake rejects another server at an outdated address.
	FreshAnswerTimeout time.Duration
	// MinAnswerTime excludes the answers that have arrived before it, even if the lookup fails. It must not be in the future.
	MinAnswerTime time.Time
	// WrapSocket, if set, returns the layer between the socket and TLS.
	WrapSocket func(*net.TCPConn) net.Conn
	// TLS may be nil. Its ServerName defaults to the host of the address.
	TLS *tls.Config
}

// Open returns a connection on which runHandshake has succeeded. The first read or write performs the TLS handshake.
// The end of ctx interrupts runHandshake, and has no effect once Open has returned. After an error the socket is
// closed, without a TLS alert, which could block.
func Open(ctx context.Context, address string, options Options, runHandshake func(net.Conn) error) (net.Conn, error) {
	socket, err := connectSocket(ctx, &options, address)
	if err != nil {
		return nil, err
	}
	connection := socket
	if options.WrapSocket != nil {
		connection = options.WrapSocket(socket.(*net.TCPConn))
	}
	if config := options.TLS; config != nil {
		if config.ServerName == "" {
			config = config.Clone()
			config.ServerName, _, _ = net.SplitHostPort(address) // The dial has accepted the address.
		}
		connection = tls.Client(connection, config)
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	err = runHandshake(connection)
	if !stop() {
		err = fmt.Errorf("handshake with %s: %w", address, context.Cause(ctx))
	}
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	return connection, nil
}

// CompleteTLS is the handshake of a caller that exchanges nothing yet, but must learn of an invalid certificate.
func CompleteTLS(connection net.Conn) error {
	if secured, isTLS := connection.(*tls.Conn); isTLS {
		return secured.Handshake()
	}
	return nil
}
