package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/base/loopback"
	"github.com/tervola/quorate/internal/base/textfile"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/node/memory"
	"github.com/tervola/quorate/internal/router"
)

const (
	// routerMemoryLimit is Go's soft limit. The router's budgets and 10,000 blocked connections fit within it.
	routerMemoryLimit = 400 << 20
	// routerGCHeadroom is as the server's gc_headroom.
	routerGCHeadroom = 128 << 20
)

// RouterCommand is `quorate router`.
type RouterCommand struct {
	Listen      string     `required:"" placeholder:"HOST:PORT" help:"Address for clients."`
	Addr        []string   `required:"" env:"QUORATE_ADDR" placeholder:"HOST:PORT" help:"Client addresses of data nodes. The router learns the others."`
	ClusterID   string     `name:"cluster-id" env:"QUORATE_CLUSTER_ID" placeholder:"ID" help:"Use only this cluster (default: the one on which the addresses agree at the start)."`
	HTTP        string     `name:"http" placeholder:"HOST:PORT" help:"Address for the HTTP API, /readyz, /healthz and /metrics."`
	TLS         bool       `name:"tls" env:"QUORATE_TLS" help:"Use TLS to the nodes, with the system's certificate authorities."`
	CA          string     `name:"ca" env:"QUORATE_CA" placeholder:"FILE" help:"Use TLS to the nodes, with this certificate authority."`
	Certificate string     `and:"pair" placeholder:"FILE" help:"Serve TLS with this certificate."`
	Key         string     `and:"pair" placeholder:"FILE" help:"The certificate's private key."`
	Insecure    bool       `help:"Allow addresses other than loopback without TLS and authentication."`
	TakeOver    bool       `help:"Replace the router that serves --listen on this machine, if any, and keep its connections open."`
	LogLevel    slog.Level `default:"info" help:"Least severe level to log: debug, info, warn or error."`
	AuditLog    string     `placeholder:"FILE" help:"Record logins, denials, administration, exports and backups here, as JSON Lines."`
	Pprof       bool       `help:"Serve Go profiles under /debug/pprof/, without authentication."`
	Supervised  bool       `hidden:"" help:"Exit when standard input closes."`
}

// Run implements the command.
func (c *RouterCommand) Run(ctx context.Context) error {
	options, err := c.buildOptions()
	if err != nil {
		return err
	}
	options.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel}))
	source, err := tlsreload.NewSource(c.loadTLS)
	if err != nil {
		return err
	}
	if c.TLS || c.CA != "" {
		options.NodeTLS = source.NewConfig()
	}
	if c.Certificate != "" {
		options.ServerTLS = source.NewConfig()
	}
	options.TLSSource = source
	options.MemoryBytes = memory.DetectTotalBytes()
	if options.Audit, err = audit.Open(c.AuditLog, options.Logger); err != nil {
		return err
	}
	defer options.Audit.Close()
	reloadOnHangup(options.Logger, source)
	restartOnSignal(options.Logger)
	options.OnTakeover = func(pid int) {
		if err := notifyMainProcess(pid); err != nil {
			options.Logger.Error("cannot tell systemd about the new router", "error", err)
		}
	}
	if c.Supervised {
		go exitWithSupervisor()
	}
	go newRouterCollector(options.MemoryBytes).run(ctx)
	return router.Run(ctx, options)
}

// newRouterCollector keeps the heap well within totalBytes. As far as that allows, it does not collect continuously beside
// a large live heap, or beside the stacks of thousands of waiting connections, which count toward the limit too.
func newRouterCollector(totalBytes int64) collector {
	limitBytes := min(routerMemoryLimit, totalBytes/2)
	return collector{routerGCHeadroom, func(liveBytes int64) int64 {
		return min(max(limitBytes, liveBytes+readHeap().overheadBytes+limitBytes/8), totalBytes*3/4)
	}}
}

func (c *RouterCommand) buildOptions() (options router.Options, err error) {
	options = router.Options{
		ListenAddress: c.Listen, HTTPAddress: c.HTTP, NodeAddresses: c.Addr, ClusterID: c.ClusterID,
		Pprof: c.Pprof, Version: version, TakesOver: c.TakeOver,
	}
	for _, address := range append([]string{c.Listen}, c.Addr...) {
		_, port, err := net.SplitHostPort(address)
		if err != nil || port == "" {
			return options, fmt.Errorf("invalid address %.80q: expected HOST:PORT", address)
		}
	}
	// An address that is open only for monitoring must not give anonymous access, even with --insecure.
	options.RequireHTTPAuth = loopback.FindExposed(c.HTTP) != "" && loopback.FindExposed(c.Listen) == ""
	exposed := loopback.FindExposed(c.Listen, c.HTTP)
	if exposed == "" || c.Insecure {
		return options, nil
	}
	if c.Certificate == "" {
		return options, fmt.Errorf("address %s is not loopback: give --certificate and --key, or --insecure", exposed)
	}
	options.RequireAuth = loopback.FindExposed(c.Listen) != ""
	return options, nil
}

// loadTLS reads the nodes' authorities and the router's own certificate.
func (c *RouterCommand) loadTLS() (loaded tlsreload.Credentials, err error) {
	loaded.Config, err = client.LoadTLS(c.CA)
	if err != nil || c.Certificate == "" {
		return loaded, err
	}
	pair, err := textfile.ReadKeyPair(c.Certificate, c.Key)
	if err != nil {
		return loaded, fmt.Errorf("load TLS certificate %s: %w", c.Certificate, err)
	}
	if now := time.Now(); now.Before(pair.Leaf.NotBefore) || now.After(pair.Leaf.NotAfter) {
		return loaded, fmt.Errorf("TLS certificate %s is valid only from %v to %v", c.Certificate, pair.Leaf.NotBefore,
			pair.Leaf.NotAfter)
	}
	loaded.Config.Certificates = []tls.Certificate{pair}
	loaded.ExpiresAt = pair.Leaf.NotAfter
	// The certificate may have another authority than the nodes', which this process does not know.
	if chains, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: loaded.Config.RootCAs}); err == nil {
		loaded.ExpiresAt = tlsreload.FindExpiry(chains)
	}
	return loaded, nil
}

// exitWithSupervisor ends the process when its standard input closes.
func exitWithSupervisor() {
	_, _ = io.Copy(io.Discard, os.Stdin)
	os.Exit(1)
}
