// Package tlstest has a TLS client that can follow its plain text with bytes that yield none.
package tlstest

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"net"
	"net/http/httptest"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/crypto/chacha20poly1305"
)

// maxRecordBytes is the plain text of a full record.
const maxRecordBytes = 16 << 10

var secretPattern = regexp.MustCompile(`CLIENT_TRAFFIC_SECRET_0 \w+ (\w+)`)

// Client is a connection of TLS 1.3.
type Client struct {
	*tls.Conn
	t      *testing.T
	socket bufferedSocket
	keyLog bytes.Buffer
}

// bufferedSocket collects its writes in pending, unless that is nil.
type bufferedSocket struct {
	net.Conn
	pending *bytes.Buffer
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	if s.pending != nil {
		return s.pending.Write(data)
	}
	return s.Conn.Write(data)
}

// Connect completes a handshake over tcp while runServer runs.
func Connect(t *testing.T, tcp net.Conn, runServer func(*tls.Config) error) *Client {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	c := &Client{t: t, socket: bufferedSocket{Conn: tcp}}
	config := &tls.Config{
		RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1", DynamicRecordSizingDisabled: true, KeyLogWriter: &c.keyLog,
		MinVersion: tls.VersionTLS13,
	}
	config.RootCAs.AddCert(certificateSource.Certificate())
	c.Conn = tls.Client(&c.socket, config)
	result := make(chan error, 1)
	go func() { result <- c.Handshake() }()
	require.NoError(t, runServer(certificateSource.TLS))
	require.NoError(t, <-result)
	return c
}

// ListTrailers returns the trailers of Send that add any bytes.
func ListTrailers() []string {
	return []string{"close_notify", "key update", "partial header", "partial body"}
}

// Send writes the connection's first plain text and a trailer, in one system call.
func (c *Client) Send(input, trailer string) {
	pending := new(bytes.Buffer)
	c.socket.pending = pending
	_, err := c.Write([]byte(input))
	require.NoError(c.t, err)
	switch trailer {
	case "close_notify":
		require.NoError(c.t, c.CloseWrite())
		require.NoError(c.t, c.socket.SetWriteDeadline(time.Time{}))
	case "key update":
		pending.Write(c.sealKeyUpdate(byte((len(input) + maxRecordBytes - 1) / maxRecordBytes)))
	case "partial header":
		pending.WriteString("\x17\x03")
	case "partial body":
		pending.WriteString("\x17\x03\x03\x00\x40body")
	}
	c.socket.pending = nil
	_, err = c.socket.Write(pending.Bytes())
	require.NoError(c.t, err)
}

// sealKeyUpdate follows sections 4.6.3, 5.2 and 7.3 of RFC 8446, because crypto/tls starts no key update.
func (c *Client) sealKeyUpdate(sequenceNumber byte) []byte {
	secret, err := hex.DecodeString(secretPattern.FindStringSubmatch(c.keyLog.String())[1])
	require.NoError(c.t, err)
	expandLabel := func(label string, length byte) []byte {
		label = "tls13 " + label
		key, err := hkdf.Expand(sha256.New, secret, string([]byte{0, length, byte(len(label))})+label+"\x00", int(length))
		require.NoError(c.t, err)
		return key
	}
	sealer, err := chacha20poly1305.New(expandLabel("key", 32))
	require.NoError(c.t, err)
	if c.ConnectionState().CipherSuite == tls.TLS_AES_128_GCM_SHA256 {
		block, err := aes.NewCipher(expandLabel("key", 16))
		require.NoError(c.t, err)
		sealer, err = cipher.NewGCM(block)
		require.NoError(c.t, err)
	}
	nonce, message := expandLabel("iv", 12), []byte{24, 0, 0, 1, 0, 22}
	nonce[len(nonce)-1] ^= sequenceNumber
	header := []byte{23, 3, 3, 0, byte(len(message) + sealer.Overhead())}
	return append(header, sealer.Seal(nil, nonce, message, header)...)
}
