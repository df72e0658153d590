package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tervola/quorate/internal/cli"
	"github.com/tervola/quorate/internal/devtools/bench"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/verify/scenario"
)

const scenarioSailingCount = 20000

// ScenarioCommand is `quorate-verify scenario`.
type ScenarioCommand struct {
	Name             string         `arg:"" enum:"slow-replica,swinging-lag,network-split,rising-lag,healthy" help:"One of ${enum}."`
	Output           string         `type:"path" placeholder:"FILE" help:"Where to write the SVG timeline (default: NAME.svg)."`
	JSON             bool           `name:"json" help:"Print the figures and samples as JSON."`
	Quiet            bool           `help:"Print no progress."`
	Fault            string         `placeholder:"'ACTION NODES [PARAMETER]'" help:"Replace the scenario's fault, such as 'kill replica' or 'slow-disk replica 30ms'."`
	HealthyDuration  time.Duration  `default:"5s" help:"Time before the fault."`
	FaultDuration    *time.Duration `help:"Time with the fault (default: 10s, or 60s for swinging-lag)."`
	RecoveryDuration time.Duration  `default:"20s" help:"Time after the fault."`
	SwingPhase       time.Duration  `help:"Make swinging-lag a square wave with phases of this length (default: random, 1s to 10s)."`
	Seed             uint64         `default:"1" help:"Seed of swinging-lag."`
	Keys             int            `default:"100000" help:"Number of preloaded bookings."`

	cli.BenchTrafficFlags `group:"Load flags" set:"probes=true"`
	cli.LocalClusterFlags `group:"Local cluster flags"`
	NoProxy               bool `group:"Local cluster flags" help:"Connect the nodes directly. This is faster, but rules out link faults."`
}

// Run implements the command.
func (c *ScenarioCommand) Run(ctx context.Context) error {
	defaultFaultDuration := 10 * time.Second
	if c.Name == scenario.SwingingLag {
		defaultFaultDuration = time.Minute
	}
	schedule := scenario.Schedule{
		Name: c.Name, Fault: c.Fault, SwingPhase: c.SwingPhase, Seed: c.Seed,
		HealthyDuration: c.HealthyDuration, FaultDuration: *cmp.Or(c.FaultDuration, &defaultFaultDuration),
		RecoveryDuration: c.RecoveryDuration,
	}
	settings, err := c.BuildTrafficSettings()
	if err := errors.Join(err, schedule.Validate()); err != nil {
		return err
	}
	record, err := c.runOnNewCluster(ctx, schedule, bench.Options{Settings: settings})
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(record)
	} else {
		_, err = fmt.Print(record.FormatText())
	}
	return errors.Join(err, record.Load.GetCheckError(), c.writeTimeline(record))
}

func (c *ScenarioCommand) runOnNewCluster(
	ctx context.Context, schedule scenario.Schedule, load bench.Options,
) (record *scenario.Record, err error) {
	options := devcluster.Options{NoProxy: c.NoProxy}
	err = c.UseTemporaryCluster(ctx, options, func(cluster *devcluster.Cluster, directory string) (err error) {
		data := cli.BenchDataFlags{
			Dir: directory, Workload: bench.WorkloadBooking, Keys: c.Keys, Sailings: scenarioSailingCount, Quiet: c.Quiet,
		}
		// Discovery would omit a node that the new leader has not heard yet.
		for _, node := range cluster.GetManifest().GetDataNodes() {
			data.Gateway = append(data.Gateway, node.Name+"="+node.ClientAddress)
		}
		if err = data.PrepareRun(ctx, &load); err == nil {
			record, err = scenario.Run(ctx, cluster, schedule, load)
		}
		return err
	})
	return record, err
}

func (c *ScenarioCommand) writeTimeline(record *scenario.Record) error {
	var image bytes.Buffer
	if err := record.WriteSVG(&image); err != nil {
		return err
	}
	path := cmp.Or(c.Output, c.Name+".svg")
	if !c.Quiet {
		fmt.Fprintln(os.Stderr, "writing the timeline to", path)
	}
	return os.WriteFile(path, image.Bytes(), 0o644)
}
