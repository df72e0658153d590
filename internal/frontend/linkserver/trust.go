package linkserver

import (
	"crypto/tls"
	"crypto/x509"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/routerlink"
)

// A stored value that fails to decode makes every RANGE over its row fail. Decoding each value to prevent that takes a
// sixth of the leader's CPU time, so a node omits it where it protects nobody:
//
//   - The link belongs to a router with the cluster's router certificate. That router has compressed the value itself, as
//     a node's gateway does, and its clients trust it with their passwords.
//   - The request has no user. The leader accepts that only in a cluster without users, where anyone may drop the table.
//
// See journal/untrusted-values.md.

func (l *link) mustDecode(request *api.Request) bool { return !l.isCertified && request.User != "" }

// RequestRouterCertificate extends the server configuration config, which has a GetConfigForClient or is nil. It asks only
// a client that offers routerlink.ProtocolName for a certificate, because browsers would prompt their users.
func RequestRouterCertificate(config *tls.Config) *tls.Config {
	if config == nil {
		return nil
	}
	extended := config.Clone()
	extended.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		current, err := config.GetConfigForClient(hello)
		if err == nil && slices.Contains(hello.SupportedProtos, routerlink.ProtocolName) {
			current = current.Clone()
			current.ClientAuth = tls.RequestClientCert // A router with another certificate is served as any client is.
		}
		return current, err
	}
	return extended
}

// isRouterCertificate reports whether the cluster's authority has issued chain to the routers. The handshake has shown that
// the peer holds its key. The certificate is a server's, so that it opens no connection to a peer address.
func (s *Server) isRouterCertificate(chain []*x509.Certificate) bool {
	if len(chain) == 0 || chain[0].Subject.CommonName != routerlink.CertificateName {
		return false
	}
	options := x509.VerifyOptions{Roots: s.config.GetAuthorities(), Intermediates: x509.NewCertPool()}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	_, err := chain[0].Verify(options)
	return err == nil
}
