package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/storage/encryption"
)

// DevDirectoryFlag selects a development cluster.
type DevDirectoryFlag struct {
	Dir string `default:"quorate-dev" help:"Directory of the cluster's data and logs."`
}

// LocalClusterFlags configures a cluster on this machine.
type LocalClusterFlags struct {
	Groups       string        `placeholder:"a=3,b=3,c=3" help:"Groups and their numbers of data nodes. An existing directory keeps its own."`
	ReadReplicas string        `placeholder:"dr=2" help:"Groups and their numbers of read replicas. An existing directory keeps its own."`
	NoWitness    bool          `help:"Omit the witness w1."`
	GroupRTT     time.Duration `name:"group-rtt" default:"0ms" help:"Round-trip time to add between groups."`
	Routers      int           `default:"${routers=0}" help:"Number of routers to run, named r1, r2 and so on."`
	Set          settingList   `placeholder:"KEY=VALUE" help:"Override keys of the configuration's [tuning] table."`
}

// StartCluster completes options with the flags and this executable.
func (f *LocalClusterFlags) StartCluster(
	ctx context.Context, options devcluster.Options,
) (_ *devcluster.Cluster, err error) {
	if options.Executable, err = os.Executable(); err != nil {
		return nil, err
	}
	options.Groups = f.Groups
	options.ReadReplicas = f.ReadReplicas
	options.NoWitness = f.NoWitness
	options.GroupRoundTrip = f.GroupRTT
	options.Settings = f.Set
	options.RouterCount = f.Routers
	return devcluster.Start(ctx, options)
}

// UseTemporaryCluster calls use with a new cluster, which it then stops and deletes.
func (f *LocalClusterFlags) UseTemporaryCluster(
	ctx context.Context, options devcluster.Options, use func(cluster *devcluster.Cluster, directory string) error,
) (err error) {
	if options.Directory, err = os.MkdirTemp("", "quorate-cluster-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(options.Directory)) }()
	cluster, err := f.StartCluster(ctx, options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	return use(cluster, options.Directory)
}

// DevCommand is `quorate dev`.
type DevCommand struct {
	DevDirectoryFlag
	LocalClusterFlags
	BasePort int    `default:"7400" help:"The first node's client port. All ports lie within 500 above it. 0 selects free ports."`
	NoProxy  bool   `help:"Connect the nodes directly. This is faster, but rules out link faults."`
	Restore  string `placeholder:"LOCATION" help:"Create the cluster from this backup."`
	PointFlags
	IdentityFlag
	Pprof bool `help:"Serve Go profiles under /debug/pprof/ on each node's HTTP address."`
}

const devInstructions = `Quorate is ready: %[1]d nodes, with data and logs in %[2]s. Ctrl-C stops them.

Try these in another terminal:
  quorate put bookings B-1 '{"teu": 2}' --addr %[3]s
  redis-cli -3 -p %[4]s PUT bookings B-2 confirmed SCOPE majority
  quorate status --addr %[3]s
  quorate fault --dir %[2]q pause %[5]s     # repeat the put: its receipt names a weaker rule
  quorate fault --dir %[2]q resume %[5]s

Dashboard: http://%[6]s/
`

// Run implements the command.
func (c *DevCommand) Run(ctx context.Context) error {
	identities, err := encryption.ReadIdentities(c.Identity...)
	if err != nil {
		return err
	}
	options := devcluster.Options{
		Directory: c.Dir, BasePort: c.BasePort, NoProxy: c.NoProxy, BackupDirectory: c.Restore, Logger: slog.Default(),
		RestorePoint: backup.Point(c.PointFlags), RestoreIdentities: identities,
	}
	if c.Pprof {
		options.ServeArguments = []string{"--pprof"}
		options.RouterArguments = options.ServeArguments
	}
	cluster, err := c.StartCluster(ctx, options)
	if err != nil {
		return err
	}
	manifest := cluster.GetManifest()
	voters := slices.DeleteFunc(manifest.GetDataNodes(), func(node devcluster.Node) bool { return node.Role != "data" })
	first, last := voters[0], voters[len(voters)-1]
	_, port, _ := net.SplitHostPort(first.ClientAddress)
	fmt.Printf(devInstructions, len(manifest.Nodes), c.Dir, first.ClientAddress, port, last.Name, first.HTTPAddress)
	for _, router := range manifest.Routers {
		fmt.Printf("Router %s: %s\n", router.Name, router.ClientAddress)
	}
	<-ctx.Done()
	return cluster.Close()
}
