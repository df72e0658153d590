package main

import (
	"context"
	"fmt"
	"os"
	"regexp"

	"github.com/tervola/quorate/internal/verify/mutation"
)

// MutateCommand is `quorate-verify mutate`. It needs the go command, and the repository's root as its directory.
type MutateCommand struct {
	Count    int            `default:"3000" help:"Most seeds to run for one safeguard."`
	Parallel int            `default:"${cores}" help:"Number of safeguards that are checked at a time."`
	Pattern  *regexp.Regexp `name:"run" default:"." help:"Regular expression that selects safeguards by name."`
}

// Run implements the command.
func (c *MutateCommand) Run(ctx context.Context) error {
	if c.Parallel < 1 || c.Count < 1 {
		return fmt.Errorf("--parallel is %d and --count is %d; expected at least 1", c.Parallel, c.Count)
	}
	runner := mutation.Runner{SeedCount: c.Count, WorkerCount: c.Parallel}
	return runner.PrintDetections(ctx, os.Stdout, c.Pattern)
}
