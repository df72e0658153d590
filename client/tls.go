package client

import (
	"crypto/tls"

	"github.com/tervola/quorate/internal/base/textfile"
)

// LoadTLS returns an Options.TLS that trusts the PEM certificates in authorityPath or, if the path is
// empty, the system's authorities.
func LoadTLS(authorityPath string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if authorityPath == "" {
		return config, nil
	}
	authorities, err := textfile.ReadAuthorities(authorityPath)
	if err != nil {
		return nil, err
	}
	config.RootCAs = authorities
	return config, nil
}

// loadCurrentTLS returns nil for plain text.
func (o *Options) loadCurrentTLS() (*tls.Config, error) {
	if o.AuthorityFile == "" {
		return o.TLS, nil
	}
	loaded, err := LoadTLS(o.AuthorityFile)
	if err != nil || o.TLS == nil {
		return loaded, err
	}
	config := o.TLS.Clone()
	config.RootCAs = loaded.RootCAs
	return config, nil
}
