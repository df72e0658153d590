package dial

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServerNameDefaultsToTheHost(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	address, config := server.Listener.Addr().String(), &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AddCert(server.Certificate())

	ctx, cancel := context.WithCancel(t.Context())
	connection, err := Open(ctx, address, Options{TLS: config}, CompleteTLS)
	cancel()
	require.NoError(t, err)
	defer connection.Close()
	require.Empty(t, config.ServerName)
	_, err = io.WriteString(connection, "GET / HTTP/1.0\r\n\r\n")
	require.NoError(t, err)
	reply, err := io.ReadAll(connection)
	require.NoError(t, err)
	require.Contains(t, string(reply), "404")

	config.ServerName = "other"
	_, err = Open(t.Context(), address, Options{TLS: config}, CompleteTLS)
	require.ErrorAs(t, err, new(*tls.CertificateVerificationError))
}

func TestFailedOrCancelledHandshakeClosesTheSocket(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	errExpected := errors.New("expected")
	for _, isCancelled := range []bool{false, true} {
		ctx, cancel := context.WithCancelCause(t.Context())
		_, err := Open(ctx, listener.Addr().String(), Options{}, func(connection net.Conn) error {
			if !isCancelled {
				return errExpected
			}
			cancel(errExpected)
			_, err := io.ReadAll(connection)
			return err
		})
		cancel(nil)
		require.ErrorIs(t, err, errExpected)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		_, err = accepted.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		require.NoError(t, accepted.Close())
	}
}
