// Command quorate-verify checks Quorate's promises, in the simulator and on real processes.
package main

import (
	"github.com/tervola/quorate/internal/cli"
)

// Commands is the command line.
type Commands struct {
	Simulate   SimulateCommand   `cmd:"" help:"Run a range of simulator seeds, or print the trace of one."`
	Mutate     MutateCommand     `cmd:"" help:"Remove each safeguard of the protocol in turn, and list the checks that notice."`
	FaultSuite FaultSuiteCommand `cmd:"" help:"Inject random faults under load, and check every reply against the promises."`
	Scenario   ScenarioCommand   `cmd:"" help:"Reproduce a failure under load, and draw its timeline."`

	// A local cluster's nodes, routers and load generators are further processes of this program.
	Serve  cli.ServeCommand  `cmd:"" hidden:""`
	Router cli.RouterCommand `cmd:"" hidden:""`
	Bench  cli.BenchCommand  `cmd:"" hidden:""`
}

func main() {
	cli.Run("quorate-verify", "Checks the promises of Quorate.", new(Commands))
}
