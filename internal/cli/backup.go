package cli

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/tervola/quorate/internal/cli/console"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/config"
)

// BackupCommands holds the commands that copy a cluster's data.
type BackupCommands struct {
	Backup  BackupCommand  `cmd:"" group:"Backup" help:"Copy a running cluster's state at one position."`
	Restore RestoreCommand `cmd:"" group:"Backup" help:"Create the first node of a new cluster from a backup."`
	Recover RecoverCommand `cmd:"" group:"Backup" help:"Create the first node of a new cluster from stopped nodes, after losing a majority."`
}

func newProgressFunc(output *console.Console, description string) backup.ProgressFunc {
	return func(totalBytes int64) io.Writer { return output.NewProgressBar(description, totalBytes) }
}

// BackupCommand is `quorate backup`.
type BackupCommand struct {
	Output string `required:"" placeholder:"D" help:"An absent or empty directory on this machine."`
	ClientFlags
}

// Run implements the command.
func (c *BackupCommand) Run(ctx context.Context, s *session) error {
	return printWith(s.PrintBackup)(backup.Create(ctx, s.RunAdminOperation, c.Output, newProgressFunc(s.Console, "Backing up")))
}

// TargetFlags selects the first node of a new cluster.
type TargetFlags struct {
	Config  string `placeholder:"FILE" help:"The new cluster's configuration file."`
	Node    string `placeholder:"NAME" help:"The data node that receives the data. The others rebuild from it."`
	DataDir string `placeholder:"D" help:"That node's data directory, which must be absent or empty."`
	JSON    bool   `name:"json" help:"Print JSON."`
}

func (f *TargetFlags) newConsole() *console.Console {
	return &console.Console{Output: os.Stdout, Diagnostics: os.Stderr, JSON: f.JSON}
}

func (f *TargetFlags) loadTarget() (*backup.Target, error) {
	if f.Config == "" || f.Node == "" || f.DataDir == "" {
		return nil, errors.New("--config, --node and --data-dir are required to create the new cluster")
	}
	cluster, err := config.Load(f.Config)
	if err != nil {
		return nil, err
	}
	return &backup.Target{Members: cluster.GetMembers(), Name: f.Node, Directory: f.DataDir, Progress: newProgressFunc(f.newConsole(), "Copying")}, nil
}

// RestoreCommand is `quorate restore`.
type RestoreCommand struct {
	Input string `required:"" placeholder:"D" help:"The directory that 'quorate backup' wrote."`
	TargetFlags
}

// Run implements the command.
func (c *RestoreCommand) Run(ctx context.Context) error {
	target, err := c.loadTarget()
	if err != nil {
		return err
	}
	result, err := backup.Restore(ctx, c.Input, target)
	if err != nil {
		return err
	}
	return c.newConsole().PrintRecovery(result, c.Input, true)
}

// RecoverCommand is `quorate recover`.
type RecoverCommand struct {
	From []string `required:"" sep:"none" placeholder:"D" help:"The data directory of a stopped, surviving node. Repeat it for each one."`
	Yes  bool     `help:"Create the cluster. Without it, only print what survives and what may be lost."`
	TargetFlags
}

// Run implements the command.
func (c *RecoverCommand) Run(ctx context.Context) (err error) {
	recovery, err := backup.OpenRecovery(c.From)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recovery.Close()) }()
	if c.Yes {
		target, err := c.loadTarget()
		if err != nil {
			return err
		}
		if err := recovery.CreateCluster(ctx, target); err != nil {
			return err
		}
	}
	return c.newConsole().PrintRecovery(&recovery.Result, recovery.GetHolderName(), c.Yes)
}
