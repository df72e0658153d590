package httpapi

import (
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/tlsreload"
)

func TestHostIsAllowedIfThePresentCertificateCoversIt(t *testing.T) {
	names := []string{"*.db.test"}
	source, err := tlsreload.NewSource(func() (tlsreload.Credentials, error) {
		return tlsreload.Credentials{Config: &tls.Config{Certificates: []tls.Certificate{{Leaf: &x509.Certificate{DNSNames: names}}}}}, nil
	})
	require.NoError(t, err)
	h := &handler{config: Config{TLS: source}}
	require.True(t, h.isAllowedHost("r1.db.test:7500"))
	require.False(t, h.isAllowedHost("db.test"))
	names = []string{"db.test"}
	require.NoError(t, source.Reload())
	require.True(t, h.isAllowedHost("db.test"))
	require.False(t, h.isAllowedHost("r1.db.test"))
}
