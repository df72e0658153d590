package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/tervola/quorate/internal/cli"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/verify/faultsuite"
)

// FaultSuiteCommand is `quorate-verify fault-suite`.
type FaultSuiteCommand struct {
	Duration        time.Duration `default:"2m" help:"How long to send load and inject faults."`
	Rate            int           `default:"2000" help:"Writes a second. Reads add a third of that."`
	Connections     int           `default:"280" help:"Number of client connections."`
	OnlyRouters     bool          `help:"Connect the clients only to routers."`
	Users           int           `default:"3" help:"Number of users, which all send the same request IDs. An external cluster without users gets none."`
	Pipeline        int           `default:"4" help:"Largest number of requests that a connection sends together."`
	ValueBytes      int           `default:"100" help:"Padding of each write."`
	Scopes          []string      `placeholder:"NAME" help:"Scopes that the connections use in turn (default: all)."`
	Scenarios       []string      `placeholder:"NAME" help:"Fault scenarios to run (default: all)."`
	Seed            *uint64       `help:"Seed of the faults and the workload (default: random)."`
	RecoveryTimeout time.Duration `default:"2m" help:"How long the cluster may take to recover once faults have ended."`
	Dir             string        `placeholder:"D" help:"Keep the history, data and logs here (default: a temporary directory, kept only on failure)."`
	JSON            bool          `name:"json" help:"Print the report as JSON."`

	MaxNodeGap           time.Duration `group:"Limits" default:"600ms" help:"Longest write gap when one node fails."`
	MaxMinorityGap       time.Duration `group:"Limits" default:"1s" help:"Longest write gap when several nodes fail that are a minority."`
	MaxUncausedElections int           `group:"Limits" default:"0" help:"Elections in a scenario beyond one for each fault that can reach a leader."`
	NoLimits             bool          `group:"Limits" help:"Only report gaps and elections, as on a machine that is busy with other work."`

	cli.LocalClusterFlags `group:"Local cluster flags" set:"routers=2"`
	External              bool `group:"External cluster flags" help:"Load and check the cluster at --addr, and inject no faults. Its rows stay in the fault_suite_* tables."`
	IntactDisks           bool `group:"External cluster flags" help:"Your faults destroy no disk, so every lost write is a violation."`
	MaxDown               int  `group:"External cluster flags" help:"Number of nodes that may be down at the start and at the end."`
	cli.ConnectionFlags   `group:"External cluster flags"`
}

// Run implements the command.
func (c *FaultSuiteCommand) Run(ctx context.Context) (err error) {
	options := faultsuite.Options{
		Seed: *cmp.Or(c.Seed, new(uint64(rand.Uint32()))), WriteRate: c.Rate, ConnectionCount: c.Connections,
		PipelineDepth: c.Pipeline, ValueBytes: c.ValueBytes,
		Scopes: c.Scopes, RecoveryTimeout: c.RecoveryTimeout, Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		UserCount: c.Users, UsesOnlyRouters: c.OnlyRouters, HasIntactDisks: c.IntactDisks, MaxDownCount: c.MaxDown,
	}
	if !c.NoLimits {
		options.Limits = &faultsuite.Limits{
			NodeGap: c.MaxNodeGap, MinorityGap: c.MaxMinorityGap, UncausedElections: c.MaxUncausedElections,
		}
	}
	if !c.External && (c.IntactDisks || c.MaxDown != 0) {
		return errors.New("--intact-disks and --max-down need --external")
	}
	if c.Duration <= 0 || c.RecoveryTimeout <= 0 {
		return fmt.Errorf("--duration is %v and --recovery-timeout is %v; expected positive durations", c.Duration,
			c.RecoveryTimeout)
	}
	if err := errors.Join(options.Validate(), faultsuite.ValidateScenarios(c.Scenarios)); err != nil {
		return err
	}
	directory := c.Dir
	if directory == "" {
		if directory, err = os.MkdirTemp("", "quorate-fault-suite-"); err != nil {
			return err
		}
	}
	options.HistoryDirectory = filepath.Join(directory, "history")
	if !c.External {
		err = c.runLocalSuite(ctx, options, directory)
	} else if options.Client, err = c.GetClientOptions(); err == nil {
		err = c.runSuite(ctx, options)
	}
	if err != nil {
		return fmt.Errorf("%w; the files of this run are in %s", err, directory)
	}
	if c.Dir == "" {
		return os.RemoveAll(directory)
	}
	return nil
}

func (c *FaultSuiteCommand) runLocalSuite(
	ctx context.Context, options faultsuite.Options, directory string,
) (err error) {
	// A short log makes wiped nodes rebuild from a checkpoint.
	c.Set = append([]string{"log_retention=64MiB"}, c.Set...)
	if options.Cluster, err = c.StartCluster(ctx,
		devcluster.Options{Directory: filepath.Join(directory, "suite-cluster"), Logger: options.Logger}); err != nil {
		return err
	}
	return errors.Join(c.runSuite(ctx, options), options.Cluster.Close())
}

func (c *FaultSuiteCommand) runSuite(ctx context.Context, options faultsuite.Options) error {
	run, err := faultsuite.Start(ctx, options)
	if err != nil {
		return err
	}
	defer run.Close()
	if err := run.RunScenarios(ctx, c.Scenarios, c.Duration); err != nil {
		return err
	}
	report, err := run.Finish(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(report)
	} else {
		_, err = fmt.Print(report.FormatText())
	}
	if len(report.ListViolations()) > 0 {
		return errors.New("the history violates a promise")
	}
	if len(report.ListExceededLimits()) > 0 {
		return errors.New("a write gap or an election count exceeds its limit")
	}
	return err
}
