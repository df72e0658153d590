package client

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
)

// LoadTLS returns an Options.TLS that trusts the PEM certificates in authorityPath or, if the path is
// empty, the system's authorities.
func LoadTLS(authorityPath string) (*tls.Config, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12}
	if authorityPath == "" {
		return config, nil
	}
	authority, err := os.ReadFile(authorityPath)
	if err != nil {
		return nil, fmt.Errorf("load TLS authority: %w", err)
	}
	if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("TLS authority %s holds no PEM certificate", authorityPath)
	}
	return config, nil
}
