package cli

import (
	"context"
	"log/slog"
	"os"

	"github.com/tervola/quorate/internal/base/audit"
	"github.com/tervola/quorate/internal/base/tlsreload"
	"github.com/tervola/quorate/internal/node"
	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/node/memory"
	"github.com/tervola/quorate/internal/storage/wal"
)

// ServeCommand is `quorate serve`.
type ServeCommand struct {
	ServerConfigFlags
	Node     string     `required:"" placeholder:"NAME" help:"This node's name in the configuration."`
	DataDir  string     `required:"" placeholder:"D" help:"This node's data directory."`
	LogDir   string     `placeholder:"L" help:"Keep the log here, on a disk of its own. A log that is elsewhere is moved."`
	LogLevel slog.Level `default:"info" help:"Least severe level to log: debug, info, warn or error."`
	AuditLog string     `placeholder:"FILE" help:"Record logins, denials, administration, exports and backups here, as JSON Lines."`
	Pprof    bool       `help:"Serve Go profiles under /debug/pprof/, without authentication."`
	// quorate dev sets the hidden flags.
	FaultFile  string `hidden:"" help:"File that holds a delay for disk writes."`
	Supervised bool   `hidden:"" help:"Exit when standard input closes."`
}

// Run implements the command.
func (c *ServeCommand) Run(ctx context.Context) error {
	logger := slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: c.LogLevel})).With("node", c.Node)
	cluster, err := c.loadConfig()
	if err != nil {
		return err
	}
	tuning := &cluster.Tuning
	identity, err := loadNodeIdentity(cluster, c.Node)
	if err != nil {
		return err
	}
	feedArchive, err := tuning.OpenArchive()
	if err != nil {
		return err
	}
	auditLog, err := audit.Open(c.AuditLog, logger)
	if err != nil {
		return err
	}
	defer auditLog.Close()
	reloadOnHangup(logger, identity)
	if c.Supervised {
		go exitWithSupervisor()
	}
	if limitBytes := memory.DetectTotalBytes(); int64(tuning.Memory) > limitBytes {
		logger.Warn("the setting memory exceeds the limit of the machine or the control group, which applies instead",
			"memory_bytes", int64(tuning.Memory), "limit_bytes", limitBytes)
		tuning.Memory = 0
	}
	budget := tuning.GetMemoryBudget()
	go newNodeCollector(budget, int64(tuning.GCHeadroom)).run(ctx)
	storeOptions := tuning.GetStoreOptions()
	storeOptions.CancelOpen = ctx.Done()
	return node.Run(ctx, node.Options{
		Name: c.Node, Members: cluster.GetMembers(), DialAddresses: cluster.GetDialAddresses(), DataDirectory: c.DataDir,
		TLS: identity, Insecure: c.Insecure, Pprof: c.Pprof, FaultFile: c.FaultFile, Version: version,
		Logger: logger, LogDirectory: c.LogDir, FeedArchive: feedArchive, AccessTimeout: tuning.AccessTimeout.Duration,
		DiskReserveBytes: uint64(tuning.DiskReserve), ScrubBytesPerSecond: int64(tuning.ScrubRate),
		Engine:  tuning.GetEngineOptions(),
		Control: tuning.GetControlOptions(),
		Log:     wal.Options{Buffered: tuning.BufferedLog},
		Store:   storeOptions,
		Memory:  budget,
		Audit:   auditLog,
	})
}

// loadNodeIdentity returns nil if the cluster does not use TLS.
func loadNodeIdentity(cluster *config.Config, name string) (*tlsreload.Source, error) {
	if cluster.TLS == nil {
		return nil, nil
	}
	authority, certificate, key := cluster.TLS.GetPaths(name)
	return tlsreload.NewSource(func() (tlsreload.Credentials, error) {
		return node.LoadTLS(name, authority, certificate, key)
	})
}
