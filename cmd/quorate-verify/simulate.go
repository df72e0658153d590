package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/verify/sim"
)

// maxPrintedFailures applies to each checker.
const maxPrintedFailures = 5

// SimulateCommand is `quorate-verify simulate`.
type SimulateCommand struct {
	Seed        uint64 `default:"1" help:"First seed."`
	Count       uint64 `default:"1000" help:"Number of seeds."`
	Parallel    int    `default:"${cores}" help:"Number of seeds that run at a time."`
	MaxFailures int    `help:"Stop after this many failed seeds (default: run all)."`
	Trace       bool   `help:"Run only the first seed, and print its trace."`
	Events      bool   `default:"true" negatable:"" help:"Print how often each rare path was reached."`
	JSON        bool   `name:"json" help:"Print the summary as JSON."`
}

// Run implements the command.
func (c *SimulateCommand) Run() error {
	if c.Parallel < 1 || c.Count == 0 {
		return fmt.Errorf("--parallel is %d and --count is %d; expected at least 1", c.Parallel, c.Count)
	}
	// The live heap is a few MiB per seed, so the default target would collect hundreds of times a second.
	debug.SetGCPercent(1600)
	// The simulator takes no context, so a signal must end the process.
	signal.Reset()

	if c.Trace {
		if sim.RunSeed(c.Seed, os.Stdout).Failure != nil {
			return fmt.Errorf("seed %d failed", c.Seed)
		}
		return nil
	}
	start := time.Now()
	seeds := sim.SeedRange{First: c.Seed, Count: c.Count, WorkerCount: c.Parallel, MaxFailures: c.MaxFailures}
	summary := sim.RunSeeds(seeds)
	if !c.JSON {
		printSummary(&summary, time.Since(start), c.Events)
	} else if err := json.NewEncoder(os.Stdout).Encode(summary); err != nil {
		return err
	}
	if len(summary.Failed) > 0 {
		return fmt.Errorf("%d seeds failed", len(summary.Failed))
	}
	return nil
}

func printSummary(summary *sim.Summary, elapsed time.Duration, printsEvents bool) {
	if printsEvents {
		fmt.Printf("%-42s %12s %10s\n", "event", "count", "seeds")
		for _, name := range slices.Sorted(maps.Keys(summary.Events)) {
			fmt.Printf("%-42s %12d %10d\n", name, summary.Events[name].Count, summary.Events[name].SeedCount)
		}
	}
	failureCounts := map[sim.Checker]int{}
	for _, result := range summary.Failed {
		failureCounts[result.Failure.Checker]++
		if failureCounts[result.Failure.Checker] <= maxPrintedFailures {
			fmt.Printf("seed %d: %v\n", result.Seed, result.Failure)
		}
	}
	fmt.Printf("%d seeds, %d requests and %v of simulated time in %v: %d failed\n", summary.SeedCount, summary.CallCount,
		summary.SimulatedTime.Round(time.Second), elapsed.Round(time.Millisecond), len(summary.Failed))
	fmt.Printf("%d seeds passed every check; %d ended in need of recover, and skipped some\n",
		summary.FullyCheckedCount, summary.SeedCount-summary.FullyCheckedCount-len(summary.Failed))
	if len(summary.Failed) > 0 {
		fmt.Printf("failures by checker: %v; replay one with --trace --seed N\n", failureCounts)
	}
}
