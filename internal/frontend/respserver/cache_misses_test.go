package respserver

import (
	"crypto/tls"
	"net"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"
)

// A release of Go that renames the fields breaks nothing else, but makes each request with TLS 4 µs slower.
func TestFootprintsFindTheObjectsOfTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientSide, serverSide := net.Pipe()
	defer func() { _ = clientSide.Close() }()
	serverConfig := certificateSource.TLS.Clone()
	serverConfig.SessionTicketsDisabled = true // Nothing would read the ticket.
	secure, clientResult := tls.Server(serverSide, serverConfig), make(chan error, 1)
	go func() {
		clientResult <- tls.Client(clientSide, &tls.Config{InsecureSkipVerify: true}).HandshakeContext(t.Context())
	}()
	require.NoError(t, secure.HandshakeContext(t.Context()))
	require.NoError(t, <-clientResult)
	require.True(t, (&connection{context: t.Context(), stream: secure}).findFootprints())
}
