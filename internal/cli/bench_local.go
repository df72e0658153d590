package cli

import (
	"cmp"
	"context"
	"os"
	"regexp"
	"time"

	"github.com/tervola/quorate/internal/devtools/bench"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// BenchCaseFlags configures a benchmark that runs named cases on a new local cluster.
type BenchCaseFlags struct {
	LocalClusterFlags
	Cases *regexp.Regexp `default:"." placeholder:"REGEXP" help:"Run only the cases whose names match."`
}

func (f *BenchCaseFlags) useCluster(ctx context.Context, openFileLimit int, use func(*devcluster.Cluster) error) error {
	f.Groups = cmp.Or(f.Groups, "a=1,b=1,c=1")
	options := devcluster.Options{NoProxy: f.GroupRTT == 0, OpenFileLimit: openFileLimit}
	return f.UseTemporaryCluster(ctx, options, func(cluster *devcluster.Cluster, _ string) error { return use(cluster) })
}

// BenchInterfacesCommand is `quorate bench interfaces`.
type BenchInterfacesCommand struct{ BenchCaseFlags }

// Run implements the command.
func (c *BenchInterfacesCommand) Run(ctx context.Context) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return c.useCluster(ctx, 0, func(cluster *devcluster.Cluster) error {
		return bench.TimeInterfaces(ctx, cluster, executable, c.Cases, os.Stdout)
	})
}

// BenchInterferenceCommand is `quorate bench interference`.
type BenchInterferenceCommand struct {
	BenchCaseFlags
	BenchTrafficFlags `group:"Flags of the main load" set:"scope=majority"`

	Duration  time.Duration `default:"5s" help:"Length of each run of the main load."`
	OpenFiles int           `placeholder:"N" help:"Each node's limit on open files (default: inherited)."`
}

// Run implements the command.
func (c *BenchInterferenceCommand) Run(ctx context.Context) error {
	const keyCount, sailingCount = 100_000, 20_000
	settings, err := c.BuildTrafficSettings()
	if err != nil {
		return err
	}
	settings.Workload = bench.WorkloadBooking
	settings.KeyCount, settings.SailingCount = keyCount, sailingCount
	settings.Duration = c.Duration
	options := bench.InterferenceOptions{Load: bench.Options{Settings: settings}, Selector: c.Cases, OpenFileLimit: c.OpenFiles}
	if options.Load.GeneratorCommand, err = getGeneratorCommand(); err != nil {
		return err
	}
	return c.useCluster(ctx, c.OpenFiles, func(cluster *devcluster.Cluster) error {
		return bench.MeasureInterference(ctx, cluster, options, os.Stdout)
	})
}
