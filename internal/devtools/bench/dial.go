package bench

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/codec/clusterpin"
	"github.com/tervola/quorate/internal/codec/resp"
)

// Credentials selects TLS and authentication. They are never written to a Result.
type Credentials struct {
	// TLS verifies gateways against the system's roots. A CAFile implies TLS and replaces those roots.
	TLS            bool
	CAFile         string
	User, Password string
	// ClusterID, unless empty, names the only cluster whose gateways may be used.
	ClusterID string
}

func (c Credentials) usesTLS() bool { return c.TLS || c.CAFile != "" }

const connectionLimitError = "ERR max number of clients reached"

// errRejected wraps an error that a retry cannot resolve.
var errRejected = errors.New("request rejected")

// dialer opens authenticated streams to gateways.
type dialer struct {
	gateways []Gateway
	// clientOptions holds the credentials. Its TLS is nil for plain TCP.
	clientOptions client.Options
	// handshake is AUTH or PING. Its reply shows that the gateway, not only its kernel, is running.
	handshake []byte
}

func newDialer(gateways []Gateway, credentials Credentials) (*dialer, error) {
	d := &dialer{gateways: gateways, handshake: resp.AppendCommand(nil, "PING")}
	d.clientOptions.User = credentials.User
	d.clientOptions.Password = credentials.Password
	d.clientOptions.ClusterID = credentials.ClusterID
	if credentials.User != "" {
		d.handshake = resp.AppendCommand(nil, "AUTH", credentials.User, credentials.Password)
	}
	if !credentials.usesTLS() {
		return d, nil
	}
	var err error
	d.clientOptions.TLS, err = client.LoadTLS(credentials.CAFile)
	return d, err
}

// stream is an open connection to a gateway.
type stream struct {
	// Conn is socket, or TLS over it.
	net.Conn
	socket *socket
	// replies serves a socket that is not detached. The remaining fields serve one that is.
	replies         *resp.Reader
	partialReply    []byte
	isOutputWatched bool
}

func (d *dialer) openStream(
	ctx context.Context, gatewayIndex, readBufferSize int, timeout time.Duration,
) (*stream, error) {
	address, deadline := d.gateways[gatewayIndex].Address, time.Now().Add(timeout)
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	opened := &stream{}
	options := dial.Options{
		Dialer: net.Dialer{KeepAlive: -1, Control: prepareSocket}, TLS: d.clientOptions.TLS,
		WrapSocket: func(dialed *net.TCPConn) net.Conn {
			opened.socket = &socket{TCPConn: dialed}
			return opened.socket
		},
	}
	_, err := dial.Open(ctx, address, options, func(connection net.Conn) error {
		opened.Conn = connection
		opened.replies = resp.NewReader(connection, readBufferSize)
		if err := d.performHandshake(opened, deadline); err != nil {
			return fmt.Errorf("connect to %s: %w", address, err)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return opened, nil
}

func (d *dialer) performHandshake(opened *stream, deadline time.Time) error {
	var replies []resp.Value
	err := d.checkCluster(opened, deadline)
	if err == nil {
		replies, err = opened.exchangeCommands(d.handshake, 1, deadline)
	}
	if _, untrusted := errors.AsType[*tls.CertificateVerificationError](err); untrusted {
		return fmt.Errorf("%w: %w", errRejected, err)
	}
	if err != nil {
		return err
	}
	// The node is starting, or has not yet closed the connections that an overloaded client has abandoned.
	if hasErrorCode(replies[0], api.CodeRefused) || bytes.HasPrefix(replies[0].Bytes, []byte(connectionLimitError)) {
		return fmt.Errorf("handshake failed: %q", replies[0].Bytes)
	}
	if replies[0].Type == resp.TypeError {
		return fmt.Errorf("%w: %q", errRejected, replies[0].Bytes)
	}
	return nil
}

func (d *dialer) checkCluster(opened *stream, deadline time.Time) error {
	expectedID := d.clientOptions.ClusterID
	if expectedID == "" {
		return nil
	}
	replies, err := opened.exchangeCommands(resp.AppendCommand(nil, clusterpin.CommandName), 1, deadline)
	if err != nil {
		return err
	}
	return clusterpin.CheckReply(replies[0], expectedID)
}

// exchangeCommands sends commandCount encoded commands and returns their replies.
func (s *stream) exchangeCommands(commands []byte, commandCount int, deadline time.Time) ([]resp.Value, error) {
	if err := s.SetDeadline(deadline); err != nil {
		return nil, err
	}
	if _, err := s.Write(commands); err != nil {
		return nil, err
	}
	replies := make([]resp.Value, commandCount)
	for i := range replies {
		reply, err := s.replies.ReadValue()
		if err != nil {
			return nil, err
		}
		replies[i] = reply.Clone()
	}
	return replies, s.SetDeadline(time.Time{})
}

// chooseOtherGateway returns a random gateway index, other than failedIndex if there are several.
func (d *dialer) chooseOtherGateway(failedIndex int) int {
	count := len(d.gateways)
	return (failedIndex + 1 + rand.IntN(max(count-1, 1))) % count
}

// suggestDialRemedy returns a suffix for the message of a dial error, or "".
func suggestDialRemedy(err error) string {
	switch {
	case errors.Is(err, syscall.EMFILE):
		return " (raise --processes or the limit on open files)"
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return " (the ephemeral ports for this gateway are exhausted; use more gateways or more shards)"
	case errors.Is(err, syscall.ECONNREFUSED):
		return " (start the node, or name it in --exclude-gateway)"
	}
	return ""
}
