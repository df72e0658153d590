package mutation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/verify/sim"
)

// memoryLimiter runs a program on one core with at most 4 GiB. Mutated code can allocate without bound inside one call.
const memoryLimiter = `sh -c 'ulimit -d 4194304 && GOMEMLIMIT=2GiB GOMAXPROCS=1 exec "$0" "$@"'`

// detectorsPath maps each mutation's name to the check that last failed on it. It only orders the search.
const detectorsPath = "internal/verify/mutation/detectors.json"

// check is the directed tests of a package, or one of them, or a range of seeds. The zero value is no check.
type check struct {
	// Package is under internal/.
	Package string `json:"package,omitempty"`
	Test    string `json:"test,omitempty"`
	Seed    uint64 `json:"seed,omitempty"`
	// seedCount is the length of the range that starts at Seed. Zero means one.
	seedCount int
}

func (c check) String() string {
	if c.Package == "" {
		return fmt.Sprint("seed ", c.Seed)
	}
	return fmt.Sprintf("`%s` of `%s`", c.Test, c.Package)
}

// run returns the first test or seed of c that fails, or the zero value. An empty overlayPath selects the unmodified code.
func (c check) run(ctx context.Context, overlayPath string) (failed check, err error) {
	if c.Package == "" {
		return c.runSeeds(ctx, overlayPath)
	}
	return c.runTests(ctx, overlayPath)
}

func (c check) runSeeds(ctx context.Context, overlayPath string) (failed check, err error) {
	output, runErr := runGo(ctx, "run", "-exec", memoryLimiter, "-overlay", overlayPath, "./cmd/quorate-verify",
		"simulate", "--json", "--max-failures", "1", "--parallel", "1",
		"--seed", strconv.FormatUint(c.Seed, 10), "--count", strconv.Itoa(max(c.seedCount, 1)))
	var summary sim.Summary
	if err := json.Unmarshal(output, &summary); err != nil {
		return check{}, errors.Join(runErr, err)
	}
	if len(summary.Failed) > 0 {
		failed.Seed = summary.Failed[0].Seed
	}
	return failed, nil
}

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: (Test\w+)`)

func (c check) runTests(ctx context.Context, overlayPath string) (failed check, err error) {
	selection := "-skip=Seed|KnownBug"
	if c.Test != "" {
		selection = "-run=^" + c.Test + "$"
	}
	output, err := runGo(ctx, "test", "-exec", memoryLimiter, "-overlay", overlayPath, "-vet=off", "-failfast",
		"-timeout=1h", selection, "./internal/"+c.Package)
	if match := failedTestPattern.FindSubmatch(output); match != nil {
		return check{Package: c.Package, Test: string(match[1])}, nil
	} else if err != nil {
		return check{}, fmt.Errorf("%w%.2000s", err, output)
	}
	return check{}, nil
}

func readDetectors() (detectors map[string]check, err error) {
	text, err := os.ReadFile(detectorsPath)
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(text, &detectors)
	return detectors, err
}

// writeDetectors omits the names that no mutation has.
func writeDetectors(detectors map[string]check) error {
	var lines []string
	for _, m := range mutations {
		if detector, isKnown := detectors[m.name]; isKnown {
			text, err := json.Marshal(detector)
			if err != nil {
				return err
			}
			lines = append(lines, fmt.Sprintf("%q: %s", m.name, text))
		}
	}
	return os.WriteFile(detectorsPath, []byte("{\n"+strings.Join(lines, ",\n")+"\n}\n"), 0o600)
}
