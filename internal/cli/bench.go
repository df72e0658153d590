package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/bench"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

// BenchCommand is `quorate bench`.
type BenchCommand struct {
	Load         BenchRunCommand          `cmd:"" name:"run" default:"withargs" help:"Generate load, measure it and check the answers (the default)."`
	Preload      BenchPreloadCommand      `cmd:"" help:"Write a workload's data set, as a run on several machines requires."`
	Merge        BenchMergeCommand        `cmd:"" help:"Combine the --output files of the shards of one run."`
	Interfaces   BenchInterfacesCommand   `cmd:"" help:"Time each data command through RESP, HTTP, the Go client and the command line, on a new local cluster."`
	Interference BenchInterferenceCommand `cmd:"" help:"Measure what one user's floods and slow connections cost another, on a new local cluster."`
	Generator    BenchGeneratorCommand    `cmd:"" hidden:""`
}

// BenchDataFlags selects a cluster and a data set.
type BenchDataFlags struct {
	ConnectionFlags `group:"Connection flags"`

	Dir            string   `placeholder:"D" help:"Directory of a running 'quorate dev'. It replaces --addr and receives the faults."`
	Gateway        []string `placeholder:"[NAME=]HOST:PORT" help:"Client addresses to spread the connections over (default: the routers of --dir or --addr, or else all reachable data nodes)."`
	Direct         bool     `help:"Connect to the data nodes even if there are routers."`
	Workload       string   `default:"booking" enum:"booking,documents,put" help:"Workload: booking, documents (with patches, indexes and queries, in tables that it creates) or put."`
	Keys           int      `default:"1000000" help:"Number of preloaded bookings, or of keys for put."`
	Sailings       int      `default:"20000" help:"Number of sailings."`
	Incompressible bool     `help:"Write values of random bytes instead of JSON."`
	UUIDKeys       bool     `name:"uuid-keys" help:"End keys with a random UUID instead of 16 hexadecimal digits."`
	SteadyRows     bool     `help:"Hold the number of rows steady: preload a shipment for each booking, and cancel as many bookings as are made."`
	TablePrefix    string   `allowempty:"" help:"Prefix for the names of the tables bookings, sailings and events, which must exist."`
	Quiet          bool     `help:"Print no progress."`
}

// BenchTrafficFlags describes the clients of a run.
type BenchTrafficFlags struct {
	Scope           string        `default:"${scope=strict}" help:"Scope name or text for every write."`
	Connections     int           `default:"1000" help:"Number of TCP connections."`
	Rate            float64       `default:"5000" help:"Writes per second, with Poisson arrivals."`
	Burst           []string      `placeholder:"RATE@SPAN" help:"Another rate during SPAN = START[+LENGTH[/PERIOD]], such as 90000@10s+5s."`
	Pipeline        int           `placeholder:"DEPTH" help:"Measure the peak instead: a closed loop with DEPTH operations outstanding per connection."`
	PoolSize        int           `placeholder:"N" help:"Group the connections into pools of N, as go-redis does: one request at a time on each, with at most three resends after --failover-timeout."`
	Warmup          time.Duration `default:"2s" help:"Length of the unmeasured load before time zero."`
	HotKeyShare     float64       `placeholder:"FRACTION" help:"Fraction of writes that go to one key."`
	ColdKeyShare    float64       `placeholder:"FRACTION" help:"Fraction of reads, amendments and unconditional writes whose key is uniform over all preloaded rows."`
	TTL             time.Duration `name:"ttl" help:"TTL of every unconditional write, in whole seconds (default: none)."`
	ExtraPuts       int           `placeholder:"N" help:"Make each write of the put workload a transaction with N more puts of small values."`
	ExcludeGateway  []string      `placeholder:"NODE" help:"Nodes that get no connections; leader and replica are accepted."`
	FailoverTimeout time.Duration `default:"2500ms" help:"Time without a reply after which a connection resends through another gateway."`
	Probes          bool          `negatable:"" default:"${probes=false}" help:"Share probes among a process's connections and leave a lagging gateway, as the Go client does. Otherwise each waits for --failover-timeout, as a stock Redis client does."`
	RequestTimeout  time.Duration `default:"10s" help:"Age at which a request counts as unanswered."`
}

// BenchRunCommand is `quorate bench run`.
type BenchRunCommand struct {
	BenchDataFlags
	BenchTrafficFlags
	Duration          time.Duration `default:"10s" help:"Length of the measured load."`
	Fault             []string      `sep:"none" placeholder:"'ACTION NODES [PARAMETER]@SPAN'" help:"A fault of 'quorate fault' during SPAN, such as 'pause replica@10s+3s' or 'delay c3 30ms@5s+1s/4s'. NODES may include leader, replica and router. Without --dir it only labels a fault that you inject."`
	RecoveryTime      time.Duration `default:"15s" help:"Time after a fault that is still attributed to it."`
	JSON              bool          `name:"json" help:"Print JSON."`
	Output            string        `type:"path" placeholder:"FILE" help:"Also write the result, with its histograms, to FILE as JSON."`
	SkipPreload       bool          `help:"Do not write the data set, even if the cluster lacks it."`
	SkipClusterChecks bool          `help:"Omit the checks that scan all data: capacity conservation and identical replicas."`
	Processes         int           `help:"Generator processes on this machine (default: enough for the connections and the rate)."`
	ShardIndex        int           `help:"This machine's index among the generator machines."`
	ShardCount        int           `default:"1" help:"Number of generator machines. Connections and rates are totals over all of them."`
	StartAt           time.Time     `placeholder:"RFC3339" help:"Wall-clock time zero, the same on all shards."`
}

// Run implements the command.
func (c *BenchRunCommand) Run(ctx context.Context) error {
	if c.ShardCount < 1 {
		return fmt.Errorf("--shard-count is %d; expected at least 1", c.ShardCount)
	}
	settings, err := c.BuildTrafficSettings()
	settings.Duration = c.Duration
	settings.RecoveryTime = c.RecoveryTime
	settings.Faults = make([]bench.Fault, len(c.Fault))
	for i := 0; i < len(c.Fault) && err == nil; i++ {
		settings.Faults[i], err = bench.ParseFault(c.Fault[i])
	}
	if err != nil {
		return err
	}
	options := bench.Options{
		Settings:          settings,
		ProcessCount:      c.Processes,
		ShardIndex:        c.ShardIndex,
		ShardCount:        c.ShardCount,
		StartTime:         c.StartAt,
		SkipPreload:       c.SkipPreload,
		SkipClusterChecks: c.SkipClusterChecks,
	}
	if err := c.PrepareRun(ctx, &options); err != nil {
		return err
	}
	result, err := bench.Run(ctx, options)
	if err != nil {
		return err
	}
	return reportBenchResult(result, c.JSON, c.Output)
}

func (f *BenchTrafficFlags) BuildTrafficSettings() (settings bench.Settings, err error) {
	settings = bench.Settings{
		ExcludedGateways: f.ExcludeGateway,
		Scope:            f.Scope,
		HotKeyShare:      f.HotKeyShare,
		ColdKeyShare:     f.ColdKeyShare,
		TTL:              f.TTL,
		ExtraPutCount:    f.ExtraPuts,
		ConnectionCount:  f.Connections,
		Rate:             f.Rate,
		Bursts:           make([]bench.Burst, len(f.Burst)),
		PipelineDepth:    f.Pipeline,
		PoolSize:         f.PoolSize,
		Warmup:           f.Warmup,
		FailoverTimeout:  f.FailoverTimeout,
		ProbeGateways:    f.Probes,
		RequestTimeout:   f.RequestTimeout,
	}
	for i := 0; i < len(f.Burst) && err == nil; i++ {
		settings.Bursts[i], err = bench.ParseBurst(f.Burst[i])
	}
	return settings, err
}

// PrepareRun fills in the cluster, the data set, the generator command and the replica check of options.
func (f *BenchDataFlags) PrepareRun(ctx context.Context, options *bench.Options) (err error) {
	if options.GeneratorCommand, err = getGeneratorCommand(); err != nil {
		return err
	}
	connected, err := f.discoverCluster(ctx, options)
	options.VerifyReplicas = func(ctx context.Context) (string, error) { return findReplicaDifference(ctx, connected) }
	return err
}

func getGeneratorCommand() ([]string, error) {
	executable, err := os.Executable()
	return []string{executable, "bench", "generator"}, err
}

// discoverCluster fills in the cluster and the data set of options, and returns a client of that cluster.
func (f *BenchDataFlags) discoverCluster(ctx context.Context, options *bench.Options) (*client.Client, error) {
	options.Workload = f.Workload
	options.TablePrefix = f.TablePrefix
	options.Incompressible = f.Incompressible
	options.UUIDKeys = f.UUIDKeys
	options.SteadyRows = f.SteadyRows
	options.KeyCount = f.Keys
	options.SailingCount = f.Sailings
	options.Credentials = bench.Credentials{TLS: f.TLS, CAFile: f.CA, User: f.User, Password: f.Password}
	if !f.Quiet {
		options.Progress = os.Stderr
	}
	if f.Dir != "" {
		if err := f.selectDevCluster(options); err != nil {
			return nil, err
		}
	}
	connected, err := f.connectClient(ctx)
	if err != nil {
		return connected, err
	}
	options.Credentials.ClusterID = connected.GetClusterID()
	if len(options.Gateways) == 0 || len(f.Gateway) > 0 {
		options.Gateways, err = f.listGateways(ctx, connected, options.Credentials)
	}
	return connected, err
}

func (f *BenchDataFlags) selectDevCluster(options *bench.Options) error {
	manifest, err := devcluster.ReadManifest(f.Dir)
	if err != nil {
		return err
	}
	f.Addr = nil
	options.NodeProcessIDs = map[string]int{}
	for _, node := range manifest.GetDataNodes() {
		f.Addr = append(f.Addr, node.ClientAddress)
		options.NodeProcessIDs[node.Name] = node.PID
	}
	for _, router := range manifest.Routers {
		options.NodeProcessIDs[router.Name] = router.PID
		if !f.Direct {
			gateway := bench.Gateway{Name: router.Name, Address: router.ClientAddress, IsRouter: true}
			options.Gateways = append(options.Gateways, gateway)
		}
	}
	options.InjectFault = func(ctx context.Context, arguments []string) error {
		return devcluster.SendFault(ctx, f.Dir, arguments...)
	}
	return nil
}

func (f *BenchDataFlags) listGateways(
	ctx context.Context, connected *client.Client, credentials bench.Credentials,
) (gateways []bench.Gateway, err error) {
	texts := f.Gateway
	isRouted := len(texts) == 0 && !f.Direct && bench.IsRouter(ctx, bench.Gateway{Address: f.Addr[0]}, credentials)
	if isRouted {
		texts = f.Addr
	}
	for _, text := range texts {
		name, address, named := strings.Cut(text, "=")
		if !named {
			address = name
		}
		gateways = append(gateways, bench.Gateway{Name: name, Address: address, IsRouter: isRouted})
	}
	if len(gateways) > 0 {
		return gateways, nil
	}
	status, err := connected.GetStatus(ctx)
	for _, node := range status.Nodes {
		if node.Role == "data" && node.State != "unreachable" {
			gateways = append(gateways, bench.Gateway{Name: node.Name, Address: node.ClientAddress})
		}
	}
	return gateways, err
}

// findReplicaDifference implements bench.Options.VerifyReplicas.
func findReplicaDifference(ctx context.Context, connected *client.Client) (string, error) {
	verification, err := connected.VerifyReplicas(ctx, nil)
	if err != nil || verification.Result == api.VerifyIdentical {
		return "", err
	}
	description := fmt.Sprintf("the comparison at %v has the result %q; `quorate verify` lists the replicas",
		verification.Position, verification.Result)
	if verification.Result == api.VerifyDifferent {
		return description, nil
	}
	return "", errors.New(description)
}

// BenchPreloadCommand is `quorate bench preload`.
type BenchPreloadCommand struct{ BenchDataFlags }

// Run implements the command.
func (c *BenchPreloadCommand) Run(ctx context.Context) error {
	var options bench.Options
	if _, err := c.discoverCluster(ctx, &options); err != nil {
		return err
	}
	return bench.Preload(ctx, options)
}

// BenchMergeCommand is `quorate bench merge`.
type BenchMergeCommand struct {
	Files  []string `arg:"" name:"file" help:"One --output file per shard."`
	JSON   bool     `name:"json" help:"Print JSON."`
	Output string   `type:"path" placeholder:"FILE" help:"Also write the merged result to FILE."`
}

// Run implements the command.
func (c *BenchMergeCommand) Run() (err error) {
	results := make([]*bench.Result, len(c.Files))
	for i, path := range c.Files {
		if results[i], err = bench.ReadResult(path); err != nil {
			return err
		}
	}
	merged, err := bench.MergeResults(results)
	if err != nil {
		return err
	}
	return reportBenchResult(merged, c.JSON, c.Output)
}

// BenchGeneratorCommand is the generator process that `quorate bench run` starts.
type BenchGeneratorCommand struct{}

// Run implements the command.
func (*BenchGeneratorCommand) Run(ctx context.Context) error {
	return bench.ServeGenerator(ctx, os.Stdin, os.Stdout)
}

// reportBenchResult prints and saves a result. It returns an error unless every answer check has passed.
func reportBenchResult(result *bench.Result, asJSON bool, outputPath string) (err error) {
	if asJSON {
		printed := *result
		printed.Measurements = nil
		err = json.NewEncoder(os.Stdout).Encode(&printed)
	} else {
		_, err = fmt.Print(result.FormatText())
	}
	if outputPath != "" {
		err = errors.Join(err, result.WriteFile(outputPath))
	}
	return errors.Join(err, result.GetCheckError())
}
