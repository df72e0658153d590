// Package mutation removes each safeguard of the protocol in turn, and reports the simulator checks that notice.
// It builds with `go -overlay`, so no source file changes. It runs in the root of the repository.
package mutation

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// quickSeedCount seeds run before the directed tests of other packages, and the rest after them.
const quickSeedCount = 100

// testedPackages have the directed tests of the protocol. They are under internal/, and the slowest is last.
var testedPackages = []string{
	"metadata", "metadata/auth", "gateway", "frontend/linkserver", "node/repair", "engine", "engine/commit", "engine/merge", "engine/replication",
	"engine/txn", "node/admin", "router", "control", "storage/archive", "verify/sim",
}

// Runner searches for a check that fails on each mutation.
type Runner struct {
	// SeedCount is the most seeds for one mutation.
	SeedCount int
	// WorkerCount mutations are checked at a time, each on one core.
	WorkerCount int
}

// PrintDetections writes a Markdown table with a row for each mutation whose name matches pattern, and records
// the failing checks in detectorsPath. It returns an error for each mutation that does not apply or is not detected.
func (r Runner) PrintDetections(ctx context.Context, output io.Writer, pattern *regexp.Regexp) error {
	detectors, err := readDetectors()
	if err != nil {
		return err
	}
	fmt.Fprintln(output, "| Safeguard removed | File | Failing check |")
	fmt.Fprintln(output, "|---|---|---|")
	var (
		group    errgroup.Group
		mutex    sync.Mutex // Guards output, detectors and problems.
		problems []error
	)
	group.SetLimit(r.WorkerCount)
	recorded := maps.Clone(detectors)
	for _, m := range mutations {
		if !pattern.MatchString(m.name) {
			continue
		}
		group.Go(func() error {
			detector, err := r.findDetector(ctx, m, recorded[m.name])
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", m.name, err))
				return nil
			}
			fmt.Fprintf(output, "| `%s` | `%s` | %s |\n", m.name, m.file, detector)
			detectors[m.name] = detector
			return writeDetectors(detectors) // An interrupted run keeps its results.
		})
	}
	err = group.Wait()
	return errors.Join(append(problems, err)...)
}

// findDetector returns the first check that fails on m and passes on the unmodified code.
func (r Runner) findDetector(ctx context.Context, m mutation, recorded check) (detector check, err error) {
	directory, err := os.MkdirTemp("", "quorate-mutation-")
	if err != nil {
		return check{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	overlayPath, err := m.writeOverlay(directory)
	if err != nil {
		return check{}, err
	}
	for _, candidate := range r.listChecks(m, recorded) {
		if detector, err = candidate.run(ctx, overlayPath); err != nil {
			return check{}, err
		} else if detector == (check{}) {
			continue
		}
		if failed, err := detector.run(ctx, ""); err != nil || failed == (check{}) {
			return detector, err
		}
		return check{}, fmt.Errorf("%s also fails on the unmodified code", detector)
	}
	return check{}, fmt.Errorf("neither a directed test nor any of %d seeds fails", r.SeedCount)
}

// listChecks orders the checks by their expected cost per detection. The recorded one usually still fails,
// so a repeated run costs little more than one compilation for each mutation.
func (r Runner) listChecks(m mutation, recorded check) (checks []check) {
	if recorded != (check{}) {
		checks = append(checks, recorded)
	}
	ownPackage, firstSeedCount := path.Dir(m.file), min(r.SeedCount, quickSeedCount)
	checks = append(checks, check{Package: ownPackage}, check{Seed: 1, seedCount: firstSeedCount})
	for _, name := range testedPackages {
		if name != ownPackage {
			checks = append(checks, check{Package: name})
		}
	}
	if r.SeedCount > firstSeedCount {
		checks = append(checks, check{Seed: 1 + uint64(firstSeedCount), seedCount: r.SeedCount - firstSeedCount})
	}
	return checks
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
