package tlsinput

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http/httptest"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func newConfigs() (server, client *tls.Config) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	client = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"}
	client.RootCAs.AddCert(certificateSource.Certificate())
	return certificateSource.TLS, client
}

// recordedSocket reads from input, and writes to output.
type recordedSocket struct {
	net.Conn
	input, output bytes.Buffer
}

func (s *recordedSocket) Read(buffer []byte) (int, error) { return s.input.Read(buffer) }
func (s *recordedSocket) Write(data []byte) (int, error)  { return s.output.Write(data) }

func TestLongHandshakeMessageEndsAtTheLimit(t *testing.T) {
	const handshakeRecordType, certificateMessageType = 22, 11
	serverConfig, clientConfig := newConfigs()
	clientConfig.MaxVersion = tls.VersionTLS12 // TLS 1.3 would encrypt the message.
	var hello, socket recordedSocket
	require.ErrorIs(t, tls.Client(&hello, clientConfig).HandshakeContext(t.Context()), io.EOF)
	socket.input.Write(hello.output.Bytes())
	for part := range slices.Chunk(append([]byte{certificateMessageType, 4, 0, 0}, make([]byte, 255<<10)...), 16<<10) {
		socket.input.Write(append([]byte{handshakeRecordType, 3, 3, byte(len(part) >> 8), byte(len(part))}, part...))
	}
	sentBytes := socket.input.Len()
	require.ErrorIs(t, NewServer(&socket, serverConfig).HandshakeContext(t.Context()), ErrLimit)
	require.Equal(t, MaxPendingBytes, sentBytes-socket.input.Len())
}

func TestApplicationDataHasNoLimit(t *testing.T) {
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		serverConfig, clientConfig := newConfigs()
		clientConfig.MaxVersion, clientConfig.DynamicRecordSizingDisabled = version, true
		serverSocket, clientSocket := net.Pipe()
		expected := bytes.Repeat([]byte("data"), 10*MaxPendingBytes)
		var writer errgroup.Group
		writer.Go(func() error {
			defer clientSocket.Close()
			_, err := tls.Client(clientSocket, clientConfig).Write(expected)
			return err
		})
		received, err := io.ReadAll(NewServer(serverSocket, serverConfig))
		require.NoError(t, err)
		require.NoError(t, writer.Wait())
		require.Equal(t, expected, received)
	}
}
