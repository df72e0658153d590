// Package certs generates a cluster's certificate authority and its nodes' certificates.
package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// AuthorityName is the base name of the authority's files, ca.crt and ca.key.
	AuthorityName = "ca"
	// RouterName is the base name of the routers' files.
	RouterName        = "router"
	authorityValidity = 10 * 365 * 24 * time.Hour
	// maxClockSkew backdates each certificate.
	maxClockSkew = time.Hour
)

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[\w.-]+$`)

// Generate creates in directory the authority and, for each member, NAME.crt and NAME.key. With routerHosts, it creates
// a pair for routers too. It keeps the pairs that exist, and returns the names of those that it created. A kept
// certificate that lacks one of its hosts is an error, after the other pairs have been created.
func Generate(
	directory string, members []metadata.Member, validity time.Duration, routerHosts ...string,
) (created []string, err error) {
	if validity <= 0 || validity > authorityValidity {
		return nil, fmt.Errorf("validity is %.0f days; expected 1 to %.0f", validity.Hours()/24, authorityValidity.Hours()/24)
	}
	if slices.ContainsFunc(members, func(member metadata.Member) bool {
		return strings.EqualFold(member.Name, AuthorityName)
	}) {
		return nil, fmt.Errorf("node name %q is reserved for the authority's files", AuthorityName)
	}
	for _, member := range members {
		isRouterName := func(name string) bool { return strings.EqualFold(name, member.Name) }
		if len(routerHosts) > 0 && (isRouterName(RouterName) || slices.ContainsFunc(routerHosts, isRouterName)) {
			return nil, fmt.Errorf("a router's certificate cannot have the name of node %q", member.Name)
		}
	}
	for _, host := range routerHosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return nil, fmt.Errorf("invalid router host %.80q: expected a DNS name or an IP address, without a port", host)
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	g := generator{directory: directory}
	template := newTemplate("Quorate cluster authority", authorityValidity)
	template.IsCA = true
	template.MaxPathLenZero = true
	template.KeyUsage = x509.KeyUsageCertSign
	authority, err := g.loadOrCreatePair(AuthorityName, template, nil)
	for i := 0; err == nil && i < len(members); i++ {
		_, err = g.loadOrCreatePair(members[i].Name, newNodeTemplate(&members[i], validity), &authority)
	}
	if err == nil && len(routerHosts) > 0 {
		_, err = g.loadOrCreatePair(RouterName, newRouterTemplate(routerHosts, validity), &authority)
	}
	return g.created, errors.Join(append(g.mismatches, err)...)
}

// GetPaths returns the paths of the certificate and the key called name.
func GetPaths(directory, name string) (certificatePath, keyPath string) {
	return filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key")
}

func newTemplate(commonName string, validity time.Duration) *x509.Certificate {
	return &x509.Certificate{
		Subject: pkix.Name{CommonName: commonName}, NotBefore: time.Now().Add(-maxClockSkew),
		NotAfter: time.Now().Add(validity),
		KeyUsage: x509.KeyUsageDigitalSignature, BasicConstraintsValid: true,
	}
}

// newNodeTemplate lists the node's name, which peers verify, and its hosts, which clients verify.
func newNodeTemplate(member *metadata.Member, validity time.Duration) *x509.Certificate {
	template := newTemplate(member.Name, validity)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	template.DNSNames = []string{member.Name, "localhost"}
	for _, address := range []string{member.PeerAddress, member.ClientAddress, member.HTTPAddress} {
		host, _, _ := net.SplitHostPort(address)
		addHost(template, host)
	}
	return template
}

// newRouterTemplate is not valid for a client, so a router's key cannot open a connection to a peer address.
func newRouterTemplate(hosts []string, validity time.Duration) *x509.Certificate {
	template := newTemplate(routerlink.CertificateName, validity)
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, host := range hosts {
		addHost(template, host)
	}
	return template
}

func addHost(template *x509.Certificate, host string) {
	if ip := net.ParseIP(host); ip != nil && !slices.ContainsFunc(template.IPAddresses, ip.Equal) {
		template.IPAddresses = append(template.IPAddresses, ip)
	} else if ip == nil && host != "" && !slices.Contains(template.DNSNames, host) {
		template.DNSNames = append(template.DNSNames, host)
	}
}

type generator struct {
	directory string
	created   []string
	// mismatches has an error for each kept certificate that lacks a host.
	mismatches []error
}

// loadOrCreatePair creates a self-signed certificate if authority is nil.
func (g *generator) loadOrCreatePair(
	name string, template *x509.Certificate, authority *tls.Certificate,
) (tls.Certificate, error) {
	certificatePath, keyPath := GetPaths(g.directory, name)
	if _, err := os.Stat(certificatePath); errors.Is(err, fs.ErrNotExist) {
		if err := createPair(certificatePath, keyPath, template, authority); err != nil {
			return tls.Certificate{}, fmt.Errorf("create %s: %w", certificatePath, err)
		}
		g.created = append(g.created, name)
	}
	pair, err := textfile.ReadKeyPair(certificatePath, keyPath)
	if err == nil && authority != nil {
		err = pair.Leaf.CheckSignatureFrom(authority.Leaf)
	}
	if err != nil {
		return pair, fmt.Errorf("%s does not match its key or the authority: %w", certificatePath, err)
	}
	for _, host := range ListHosts(template) {
		if !slices.Contains(ListHosts(pair.Leaf), host) && pair.Leaf.VerifyHostname(host) != nil {
			g.mismatches = append(g.mismatches, fmt.Errorf("%s is not valid for %s: delete it and %s, and repeat this command",
				certificatePath, host, keyPath))
			break
		}
	}
	return pair, nil
}

// ListHosts returns the names and addresses of certificate.
func ListHosts(certificate *x509.Certificate) []string {
	hosts := slices.Clone(certificate.DNSNames)
	for _, ip := range certificate.IPAddresses {
		hosts = append(hosts, ip.String())
	}
	return hosts
}

// ReadRouterHosts returns the hosts of the routers' certificate in directory, or nil if that has none.
func ReadRouterHosts(directory string) ([]string, error) {
	path, _ := GetPaths(directory, RouterName)
	certificate, err := textfile.ReadCertificate(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return ListHosts(certificate), nil
}

func createPair(certificatePath, keyPath string, template *x509.Certificate, authority *tls.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := createPEMFile(keyPath, 0o600, &pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}); err != nil {
		return err
	}
	return createPEMFile(certificatePath, 0o644, &pem.Block{Type: "CERTIFICATE", Bytes: certificate})
}

func createPEMFile(path string, mode fs.FileMode, block *pem.Block) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, block), file.Sync(), file.Close())
}
