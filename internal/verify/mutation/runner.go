// Package mutation removes each safeguard of the protocol in turn, and reports the simulator checks that notice.
// It builds with `go -overlay`, so no source file changes. It runs in the root of the repository.
package mutation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tervola/quorate/internal/verify/sim"
)

const (
	maxListedTests = 4
	// memoryLimiter runs a program with at most 4 GiB. Mutated code can allocate without bound inside one call.
	memoryLimiter = `sh -c 'ulimit -d 4194304 && GOMEMLIMIT=2GiB exec "$0" "$@"'`
)

// Runner runs the seeds and the directed tests on mutated code.
type Runner struct {
	// SeedCount is the most seeds for one mutation, of which WorkerCount run at a time.
	SeedCount, WorkerCount int
}

// PrintDetections writes a Markdown table with a row for each mutation whose name matches pattern.
func (r Runner) PrintDetections(ctx context.Context, output io.Writer, pattern *regexp.Regexp) error {
	if err := r.checkUnmodified(ctx); err != nil {
		return err
	}
	fmt.Fprintln(output, "| Safeguard removed | File | First failing seed | Checker | Failing directed tests |")
	fmt.Fprintln(output, "|---|---|---|---|---|")
	var problems []error
	for _, m := range mutations {
		if pattern.MatchString(m.name) {
			if err := r.printDetection(ctx, output, m); err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", m.name, err))
			}
		}
	}
	return errors.Join(problems...)
}

// checkUnmodified returns an error if the code fails without any mutation, since every row would then mislead.
func (r Runner) checkUnmodified(ctx context.Context) error {
	failedSeeds, failedTests, err := r.runChecks(ctx, "")
	if len(failedSeeds)+len(failedTests) > 0 {
		return fmt.Errorf("the unmodified code fails %d seeds and the tests %v", len(failedSeeds), failedTests)
	}
	return err
}

func (r Runner) runChecks(
	ctx context.Context, overlayPath string,
) (failedSeeds []sim.Result, failedTests []string, err error) {
	if failedSeeds, err = r.runSeeds(ctx, overlayPath); err == nil {
		failedTests, err = runDirectedTests(ctx, overlayPath)
	}
	return failedSeeds, failedTests, err
}

// printDetection prints one row, and returns an error if the mutation does not apply or nothing detects it.
func (r Runner) printDetection(ctx context.Context, output io.Writer, m mutation) (err error) {
	directory, err := os.MkdirTemp("", "quorate-mutation-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return err
	}
	failedSeeds, failedTests, err := r.runChecks(ctx, overlayPath)
	if err != nil {
		return err
	}
	detection := fmt.Sprintf("none of %d | ", r.SeedCount)
	if len(failedSeeds) > 0 {
		detection = fmt.Sprintf("%d | `%s`", failedSeeds[0].Seed, failedSeeds[0].Failure.Checker)
	}
	if extraCount := len(failedTests) - maxListedTests; extraCount > 0 {
		failedTests = append(failedTests[:maxListedTests], fmt.Sprint(extraCount, " more"))
	}
	fmt.Fprintf(output, "| `%s` | `%s` | %s | %s |\n", m.name, m.file, detection, strings.Join(failedTests, ", "))
	if len(failedSeeds)+len(failedTests) == 0 {
		return errors.New("neither a seed nor a directed test fails")
	}
	return nil
}

func (m mutation) getSourcePath() string { return filepath.Join("internal", m.file) }

// mutateSource returns the text of m.file without the safeguard.
func (m mutation) mutateSource() (string, error) {
	source, err := os.ReadFile(m.getSourcePath())
	if err != nil {
		return "", err
	}
	if count := strings.Count(string(source), m.original); count != 1 {
		return "", fmt.Errorf("%s contains %q %d times, expected once; update mutations.go", m.file, m.original, count)
	}
	return strings.Replace(string(source), m.original, m.replacement, 1), nil
}

func (m mutation) writeOverlay(directory string) (overlayPath string, err error) {
	mutated, err := m.mutateSource()
	if err != nil {
		return "", err
	}
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{m.getSourcePath(): mutatedPath}})
	return overlayPath, errors.Join(err, os.WriteFile(mutatedPath, []byte(mutated), 0o600),
		os.WriteFile(overlayPath, overlay, 0o600))
}

// runGo returns the standard output of a go command. An error includes its standard error.
func runGo(ctx context.Context, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, "go", arguments...).Output()
	if exitError, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("go %s: %w: %s", arguments[0], err, exitError.Stderr)
	}
	return output, err
}

func (r Runner) runSeeds(ctx context.Context, overlayPath string) (failed []sim.Result, err error) {
	output, runErr := runGo(ctx, "run", "-exec", memoryLimiter, "-overlay", overlayPath, "./cmd/quorate-verify",
		"simulate", "--json", "--max-failures", "1", "--count", strconv.Itoa(r.SeedCount), "--parallel",
		strconv.Itoa(r.WorkerCount))
	var summary sim.Summary
	if err := json.Unmarshal(output, &summary); err != nil {
		return nil, errors.Join(runErr, err)
	}
	return summary.Failed, nil
}

var failedTestPattern = regexp.MustCompile(`(?m)^--- FAIL: Test(Case\d+|\w+)`)

func runDirectedTests(ctx context.Context, overlayPath string) (failed []string, err error) {
	// One test for each core would exceed the memory limit on a large machine.
	output, err := runGo(ctx, "test", "-exec", memoryLimiter, "-overlay", overlayPath, "-vet=off", "-skip", "Seed",
		"-parallel", "4", "./internal/verify/sim", "./internal/control", "./internal/metadata",
		"./internal/engine", "./internal/engine/commit", "./internal/engine/merge", "./internal/engine/replication",
		"./internal/engine/txn/...", "./internal/gateway", "./internal/node/repair")
	for _, match := range failedTestPattern.FindAllSubmatch(output, -1) {
		failed = append(failed, string(match[1]))
		err = nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w%.2000s", err, output)
	}
	slices.Sort(failed)
	return failed, nil
}
