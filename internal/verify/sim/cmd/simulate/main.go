// Command simulate runs a range of simulator seeds, or prints the trace of one.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/verify/sim"
)

// maxPrintedFailures applies to each checker.
const maxPrintedFailures = 5

func main() {
	var seeds sim.SeedRange
	flag.Uint64Var(&seeds.First, "seed", 1, "first seed")
	flag.Uint64Var(&seeds.Count, "count", 1000, "number of seeds")
	flag.IntVar(&seeds.WorkerCount, "parallel", runtime.GOMAXPROCS(0), "number of seeds that run at a time")
	flag.IntVar(&seeds.MaxFailures, "max-failures", 0, "stop after this many failed seeds; 0 runs all")
	printsTrace := flag.Bool("trace", false, "run only the first seed, and print its trace")
	printsEvents := flag.Bool("events", true, "print how often each rare path was reached")
	printsJSON := flag.Bool("json", false, "print the summary as JSON")
	flag.Parse()
	log.SetFlags(0)
	if flag.NArg() > 0 || seeds.WorkerCount < 1 || seeds.Count == 0 {
		log.Fatal("expected only flags, with -parallel and -count of at least 1; see -help")
	}
	// The live heap is a few MiB per seed, so the default target would collect hundreds of times a second.
	debug.SetGCPercent(1600)

	if *printsTrace {
		if sim.RunSeed(seeds.First, os.Stdout).Failure != nil {
			os.Exit(1)
		}
		return
	}
	start := time.Now()
	summary := sim.RunSeeds(seeds)
	if !*printsJSON {
		printSummary(&summary, time.Since(start), *printsEvents)
	} else if err := json.NewEncoder(os.Stdout).Encode(summary); err != nil {
		log.Fatal(err)
	}
	if len(summary.Failed) > 0 {
		os.Exit(1)
	}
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
		if failureCounts[result.Failure.Checker]++; failureCounts[result.Failure.Checker] <= maxPrintedFailures {
			fmt.Printf("seed %d: %v\n", result.Seed, result.Failure)
		}
	}
	fmt.Printf("%d seeds, %d requests and %v of simulated time in %v: %d failed\n", summary.SeedCount, summary.CallCount,
		summary.SimulatedTime.Round(time.Second), elapsed.Round(time.Millisecond), len(summary.Failed))
	fmt.Printf("%d seeds passed every check; %d ended in need of recover, and skipped some\n",
		summary.FullyCheckedCount, summary.SeedCount-summary.FullyCheckedCount-len(summary.Failed))
	if len(summary.Failed) > 0 {
		fmt.Printf("failures by checker: %v; replay one with -trace -seed N\n", failureCounts)
	}
}
