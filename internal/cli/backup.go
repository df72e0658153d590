package cli

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/console"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/config"
	"github.com/tervola/quorate/internal/storage/encryption"
	"github.com/tervola/quorate/internal/storage/objectstore"
)

// BackupCommands holds the commands that copy a cluster's data.
type BackupCommands struct {
	Backup  BackupCommand  `cmd:"" group:"Backup" help:"Copy a running cluster's state at one position; verify or prune such copies."`
	Archive ArchiveCommand `cmd:"" group:"Backup" help:"Copy the committed log continuously, for a restore to any time."`
	Restore RestoreCommand `cmd:"" group:"Backup" help:"Create the first node of a new cluster from a backup and an archive."`
	Recover RecoverCommand `cmd:"" group:"Backup" help:"Create the first node of a new cluster from stopped nodes, after losing a majority."`
}

// BackupCommand is `quorate backup`.
type BackupCommand struct {
	Create backupCreateCommand `cmd:"" default:"withargs" help:"Write a backup. This is the default."`
	Verify backupVerifyCommand `cmd:"" help:"Read a backup, an archive or both, and name any damage or gap."`
	Prune  backupPruneCommand  `cmd:"" help:"Delete the backups and archive objects that a recent restore point cannot need."`
}

// Help implements kong.HelpProvider.
func (*BackupCommand) Help() string {
	return `A LOCATION is a directory or s3://BUCKET/PREFIX. 'quorate backup create --help' lists the flags of the first two:

    quorate backup --addr HOST:PORT --output /backups/monday
    quorate backup --output /backups/tuesday --base /backups/monday
    quorate backup verify /backups/tuesday --archive /archive
    quorate backup prune /backups --keep 168h --archive /archive --yes`
}

// RecipientFlag belongs to the commands that write a backup or an archive.
type RecipientFlag struct {
	EncryptTo []string `sep:"none" placeholder:"AGE_RECIPIENT" help:"Encrypt to this public key, which starts with age1. Repeat it for each key that can restore."`
}

// IdentityFlag belongs to the commands that read a backup or an archive.
type IdentityFlag struct {
	Identity []string `sep:"none" placeholder:"FILE" help:"A file of age-keygen with the private key of an encrypted backup or archive. It can be repeated."`
}

type backupCreateCommand struct {
	Output string          `required:"" placeholder:"LOCATION" help:"A directory or s3://BUCKET/PREFIX that is empty, or holds an interrupted backup."`
	Base   string          `placeholder:"LOCATION" help:"Omit the rows that are unchanged since this backup, which must have the same parent directory."`
	Rate   config.ByteSize `default:"100MB" help:"Bytes of the store that the node reads per second; 0 for no limit."`
	Resume bool            `help:"Continue an interrupted backup at its own position, without the writes since it began."`
	RecipientFlag
	ClientFlags
}

func (c *backupCreateCommand) Run(ctx context.Context) error {
	recipients, err := encryption.ParseRecipients(c.EncryptTo)
	if err != nil {
		return err
	}
	// Create pins the output's file system before its first operation. Connecting can take seconds, so it follows that.
	connectOnce := sync.OnceValues(func() (*client.Client, error) { return c.connectClient(ctx) })
	runAdmin := func(ctx context.Context, operation string, argument any) ([]byte, error) {
		connected, err := connectOnce()
		if err != nil {
			return nil, err
		}
		return connected.RunAdminOperation(ctx, operation, argument)
	}
	output := c.newConsole()
	progress := output.NewStepProgress()
	options := &backup.CreateOptions{
		Base: c.Base, BytesPerSecond: int64(c.Rate), Progress: progress.BeginStep,
		Mounts: objectstore.NewMountRecords(slog.Default()), Recipients: recipients, AcceptsOutdated: c.Resume,
	}
	manifest, err := backup.Create(ctx, runAdmin, c.Output, options)
	progress.FinishStep()
	return printWith(output.PrintBackup)(manifest, err)
}

type backupVerifyCommand struct {
	Backup  string `arg:"" optional:"" help:"The location of a backup."`
	Archive string `placeholder:"LOCATION" help:"Read this archive from the backup on or, without one, from its start."`
	IdentityFlag
	FormatFlag
}

func (c *backupVerifyCommand) Run(ctx context.Context) error {
	identities, err := encryption.ReadIdentities(c.Identity...)
	if err != nil {
		return err
	}
	output := c.newConsole()
	progress := output.NewStepProgress()
	verification, err := backup.Verify(ctx, c.Backup, c.Archive, progress.BeginStep, identities...)
	progress.FinishStep()
	return printWith(output.PrintBackupVerification)(verification, err)
}

type backupPruneCommand struct {
	Parent  string        `arg:"" help:"The directory or S3 prefix that holds the backups."`
	Keep    time.Duration `required:"" placeholder:"DURATION" help:"How far back a restore must stay possible, such as 168h."`
	Archive string        `placeholder:"LOCATION" help:"Prune this archive too."`
	Yes     bool          `help:"Delete. Without it, only list what would be kept and deleted."`
	FormatFlag
}

func (c *backupPruneCommand) Run(ctx context.Context) error {
	output := c.newConsole()
	progress := output.NewStepProgress()
	result, err := backup.Prune(ctx, c.Parent, backup.PruneOptions{
		Keep: c.Keep, Now: time.Now(), Archive: c.Archive, IsDryRun: !c.Yes, Progress: progress.BeginStep,
	})
	progress.FinishStep()
	return printWith(output.PrintPruneResult)(result, err)
}

// PointFlags is convertible to backup.Point.
type PointFlags struct {
	Archive  string        `placeholder:"LOCATION" help:"Replay this archive after the backup; by default to its end."`
	Time     *time.Time    `name:"to-time" placeholder:"RFC3339" help:"Include only the writes up to this time, such as 2027-01-08T14:30:00Z."`
	Position *api.Position `name:"to-position" placeholder:"POSITION" help:"Include only the writes up to and including this position."`
}

// TargetFlags selects the first node of a new cluster.
type TargetFlags struct {
	Config  string `placeholder:"FILE" help:"The new cluster's configuration file."`
	Node    string `placeholder:"NAME" help:"The data node that receives the data. The others rebuild from it."`
	DataDir string `placeholder:"D" help:"That node's data directory, which must be absent or empty."`
	FormatFlag
}

func (f *TargetFlags) loadTarget(progress *console.StepProgress) (*backup.Target, error) {
	if f.Config == "" || f.Node == "" || f.DataDir == "" {
		return nil, errors.New("--config, --node and --data-dir are required to create the new cluster")
	}
	cluster, err := config.Load(f.Config)
	if err != nil {
		return nil, err
	}
	return &backup.Target{
		Members: cluster.GetMembers(), Name: f.Node, Directory: f.DataDir,
		Store: cluster.Tuning.GetStoreOptions(), Progress: progress.BeginStep,
	}, nil
}

// RestoreCommand is `quorate restore`.
type RestoreCommand struct {
	Input string `placeholder:"LOCATION" help:"A backup. It can be omitted if the archive began with the cluster."`
	PointFlags
	IdentityFlag
	TargetFlags
}

// Run implements the command.
func (c *RestoreCommand) Run(ctx context.Context) error {
	progress := c.newConsole().NewStepProgress()
	target, err := c.loadTarget(progress)
	if err != nil {
		return err
	}
	if target.Identities, err = encryption.ReadIdentities(c.Identity...); err != nil {
		return err
	}
	target.Point = backup.Point(c.PointFlags)
	result, err := backup.Restore(ctx, c.Input, target)
	progress.FinishStep()
	if err != nil {
		return err
	}
	return c.newConsole().PrintRecovery(result, cmp.Or(c.Input, c.Archive), true)
}

// RecoverCommand is `quorate recover`.
type RecoverCommand struct {
	From    []string         `required:"" sep:"none" placeholder:"D" help:"The data directory of a stopped, surviving node. Repeat it for each one."`
	Yes     bool             `help:"Create the cluster. Without it, only print what survives and what may be lost."`
	InPlace bool             `xor:"mode" help:"Keep each survivor's store, in its own directory. It needs --config, and neither --node nor --data-dir."`
	Join    backup.JoinToken `xor:"mode" placeholder:"TOKEN" help:"Keep this survivor's store for the cluster that --in-place has created on another machine."`
	TargetFlags
}

// Run implements the command.
func (c *RecoverCommand) Run(ctx context.Context) (err error) {
	cluster, err := c.loadInPlaceConfig()
	if err != nil {
		return err
	}
	var recovery *backup.Recovery
	if c.Yes && (c.InPlace || c.Join.ClusterID != "") {
		recovery, err = backup.OpenInPlace(c.From, cluster.Tuning.GetStoreOptions())
	} else {
		recovery, err = backup.OpenRecoveryWith(c.From, cluster.Tuning.GetStoreOptions())
	}
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, recovery.Close()) }()
	switch {
	case !c.Yes:
	case c.Join.ClusterID != "":
		if err := recovery.JoinCluster(c.Join); err != nil {
			return err
		}
		return c.newConsole().PrintJoin(c.Join)
	case c.InPlace:
		if err := recovery.ConvertInPlace(ctx, cluster.GetMembers()); err != nil {
			return err
		}
	default:
		progress := c.newConsole().NewStepProgress()
		target, err := c.loadTarget(progress)
		if err != nil {
			return err
		}
		err = recovery.CreateCluster(ctx, target)
		progress.FinishStep()
		if err != nil {
			return err
		}
	}
	return c.newConsole().PrintRecovery(&recovery.Result, recovery.GetHolderName(), c.Yes)
}

// loadInPlaceConfig returns the default settings unless the command is to change the survivors' stores.
func (c *RecoverCommand) loadInPlaceConfig() (*config.Config, error) {
	switch {
	case (c.InPlace || c.Join.ClusterID != "") && (c.Node != "" || c.DataDir != ""):
		return nil, errors.New("--in-place and --join keep each node's name and directory; omit --node and --data-dir")
	case !c.InPlace || !c.Yes:
		return &config.Config{Tuning: config.NewDefaultTuning()}, nil
	case c.Config == "":
		return nil, errors.New("--in-place needs --config, the new cluster's configuration file")
	}
	return config.Load(c.Config)
}
