// Package tlsreload replaces the certificates and authorities of a running process. Open connections keep theirs.
package tlsreload

import (
	"crypto/tls"
	"sync/atomic"
	"time"
)

// Credentials is the immutable result of reading a set of PEM files.
type Credentials struct {
	Config *tls.Config
	// ExpiresAt is when the first certificate of the process's own chain expires, which may be its authority.
	ExpiresAt time.Time
}

// Source holds the Credentials that were last loaded without an error. It is safe for concurrent use.
type Source struct {
	load      func() (Credentials, error)
	current   atomic.Pointer[Credentials]
	hasFailed atomic.Bool
}

// NewSource calls load, and keeps it for Reload.
func NewSource(load func() (Credentials, error)) (*Source, error) {
	source := &Source{load: load}
	if err := source.Reload(); err != nil {
		return nil, err
	}
	return source, nil
}

// Reload keeps the present Credentials after an error.
func (s *Source) Reload() error {
	loaded, err := s.load()
	if err == nil {
		s.current.Store(&loaded)
	}
	s.hasFailed.Store(err != nil)
	return err
}

// HasFailed reports whether the last Reload has returned an error. s may be nil.
func (s *Source) HasFailed() bool { return s != nil && s.hasFailed.Load() }

// GetCredentials returns the zero value if s is nil.
func (s *Source) GetCredentials() Credentials {
	if s == nil {
		return Credentials{}
	}
	return *s.current.Load()
}

// NewConfig returns a configuration that follows s, or nil if s is nil. A client passes it to GetCurrent at each dial.
func (s *Source) NewConfig() *tls.Config {
	if s == nil {
		return nil
	}
	return NewDynamicConfig(func() *tls.Config { return s.GetCredentials().Config })
}

// NewDynamicConfig returns a configuration for which a server calls getCurrent at each handshake.
func NewDynamicConfig(getCurrent func() *tls.Config) *tls.Config {
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return getCurrent(), nil }}
}

// GetCurrent resolves a result of NewDynamicConfig. It returns a static or nil config as it is.
func GetCurrent(config *tls.Config) *tls.Config {
	if config == nil || config.GetConfigForClient == nil {
		return config
	}
	current, _ := config.GetConfigForClient(nil) // NewDynamicConfig's callback returns no error.
	return current
}
