package textfile

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"regexp"
)

var lineEndingPattern = regexp.MustCompile(`\r\n?`)

// linePrefixPattern matches indentation, and the byte order marks inside a concatenation of files.
var linePrefixPattern = regexp.MustCompile(`(?m)^[ \t\x{feff}]+`)

// readPEM fails on a malformed block, which package pem would skip.
func readPEM(path string) (text []byte, blocks []*pem.Block, err error) {
	text, err = Read(path)
	if err != nil {
		return nil, nil, err
	}
	text = lineEndingPattern.ReplaceAll(text, []byte("\n"))
	text = linePrefixPattern.ReplaceAll(text, nil)
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if count := bytes.Count(text, []byte("-----BEGIN ")); count != len(blocks) {
		return nil, nil, fmt.Errorf("%s has %d PEM blocks, of which %d are malformed", path, count, count-len(blocks))
	}
	return text, blocks, nil
}

// ReadAuthorities returns the certificates of a PEM file, which must hold at least one.
func ReadAuthorities(path string) (*x509.CertPool, error) {
	_, blocks, err := readPEM(path)
	if err != nil {
		return nil, fmt.Errorf("load TLS authority: %w", err)
	}
	pool := x509.NewCertPool()
	var invalid error
	for _, block := range blocks {
		if block.Type != "CERTIFICATE" {
			continue
		}
		// A system's bundle can hold certificates that Go rejects, beside the one that is needed.
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			invalid = err
			continue
		}
		pool.AddCert(certificate)
	}
	switch {
	case !pool.Equal(x509.NewCertPool()):
		return pool, nil
	case invalid != nil:
		return nil, fmt.Errorf("TLS authority %s: %w", path, invalid)
	default:
		return nil, fmt.Errorf("TLS authority %s holds no PEM certificate", path)
	}
}

// ReadKeyPair returns a certificate chain and its private key.
func ReadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, _, err := readPEM(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, _, err := readPEM(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// ReadCertificate returns the certificate with which a PEM file begins.
func ReadCertificate(path string) (*x509.Certificate, error) {
	_, blocks, err := readPEM(path)
	if err != nil {
		return nil, err
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return x509.ParseCertificate(blocks[0].Bytes)
}
