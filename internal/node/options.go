package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"time"

	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/base/loopback"
	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/engine"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/memory"
	"github.com/tervola/quorate/internal/storage/archive"
	"github.com/tervola/quorate/internal/storage/kvstore"
	"github.com/tervola/quorate/internal/storage/wal"
)

// defaultAccessTimeout outlasts a failover, and a client's retries during it.
const defaultAccessTimeout = 20 * time.Second

// Options configures Run.
type Options struct {
	Name string
	// Members lists the configured nodes, this one included. Their IDs are ignored. The node listens on
	// its own addresses, and uses the others only to find the cluster.
	Members []metadata.Member
	// DialAddresses overrides the peer addresses that this node dials, by name.
	DialAddresses map[string]string
	DataDirectory string
	// LogDirectory, if set, holds the log instead of DataDirectory. A log that is elsewhere is moved at the start.
	LogDirectory string
	// TLS holds the result of LoadTLS. It is nil for plain text.
	TLS *tlsreload.Source
	// Insecure allows addresses other than loopback without TLS or authentication.
	Insecure bool
	// Pprof serves Go's profiles under /debug/pprof/. It is off because they need no authentication and
	// cost CPU. Turn it on to diagnose performance. See journal/event-loop.md.
	Pprof bool
	// FaultFile, if set, names a file that may hold the Faults of a development cluster.
	FaultFile string
	// DiskReserveBytes is the free space below which the node refuses writes. The default is 1 GiB, or
	// a tenth of a smaller file system.
	DiskReserveBytes uint64
	// ScrubBytesPerSecond limits the scrubber's reads; the default is DefaultScrubBytesPerSecond. ScrubPause, if
	// not 0, is the time between its passes, which otherwise grows with their duration.
	ScrubBytesPerSecond int64
	ScrubPause          time.Duration
	// AccessTimeout is nodebackend.Config.AccessTimeout. The default is defaultAccessTimeout.
	AccessTimeout time.Duration
	// FeedArchive, unless nil, serves CHANGES for cursors that precede the log.
	FeedArchive *archive.Archive
	Version     string
	Logger      *slog.Logger
	// Audit may be nil.
	Audit *audit.Log
	// Memory sizes the queues of clients, and the node refuses writes before it is used up. The zero value does neither.
	Memory memory.Budget

	// Engine starts from engine.DefaultOptions. A zero value of the other three selects their defaults.
	Engine  engine.Options
	Control control.Options
	Log     wal.Options
	Store   kvstore.Options
}

// LoadTLS reads the PEM files of the node called name, and checks that its peers will accept them.
func LoadTLS(name, authorityPath, certificatePath, keyPath string) (loaded tlsreload.Credentials, err error) {
	certificate, err := textfile.ReadKeyPair(certificatePath, keyPath)
	if err != nil {
		return loaded, fmt.Errorf("load TLS certificate %s: %w", certificatePath, err)
	}
	authorities, err := textfile.ReadAuthorities(authorityPath)
	if err != nil {
		return loaded, err
	}
	options := x509.VerifyOptions{DNSName: name, Roots: authorities, Intermediates: x509.NewCertPool()}
	for _, encoded := range certificate.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return loaded, fmt.Errorf("load TLS certificate %s: %w", certificatePath, err)
		}
		options.Intermediates.AddCert(intermediate)
	}
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options.KeyUsages = []x509.ExtKeyUsage{usage}
		chains, err = certificate.Leaf.Verify(options)
		if err != nil {
			return loaded, fmt.Errorf("TLS certificate %s must be valid for the DNS name %q, as a server and as a client: %w",
				certificatePath, name, err)
		}
	}
	loaded.Config = &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{certificate}, RootCAs: options.Roots,
	}
	loaded.ExpiresAt = tlsreload.FindExpiry(chains)
	return loaded, nil
}

func getListenAddresses(member *metadata.Member) []string {
	return []string{member.PeerAddress, member.ClientAddress, member.HTTPAddress}
}

// findExposedAddress returns one of member's addresses that is not loopback, or "".
func findExposedAddress(member *metadata.Member) string {
	return loopback.FindExposed(getListenAddresses(member)...)
}

// CheckPlainText returns the reason why member must not run without TLS, or nil. dialAddress may be empty.
func CheckPlainText(member *metadata.Member, dialAddress string) error {
	if address := loopback.FindExposed(append(getListenAddresses(member), dialAddress)...); address != "" {
		return fmt.Errorf("address %s is not loopback, so TLS and authentication are required: configure TLS, or pass --insecure", address)
	}
	return nil
}
