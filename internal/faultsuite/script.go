package faultsuite

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/sleep"
)

// RunScenarios runs the named scenarios, or all, in shuffled rounds until duration has passed. The cluster
// must recover after each. Without a Cluster it only logs statistics.
func (r *Run) RunScenarios(ctx context.Context, names []string, duration time.Duration) error {
	indexes, err := findScenarios(names)
	random := rand.New(rand.NewPCG(r.options.Seed, 0))
	for count := 0; err == nil && r.getElapsed() < duration; count++ {
		if r.options.Cluster == nil {
			start := r.getElapsed()
			sleep.For(ctx, min(10*time.Second, duration-start))
			r.addEpisode("external", start)
			err = ctx.Err()
			continue
		}
		if count%len(indexes) == 0 {
			random.Shuffle(len(indexes), func(i, j int) { indexes[i], indexes[j] = indexes[j], indexes[i] })
		}
		err = r.runScenario(ctx, scenarios[indexes[count%len(indexes)]], random.Uint64())
	}
	return err
}

func (r *Run) runScenario(ctx context.Context, selected scenario, seed uint64) error {
	s := &script{run: r, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0))}
	s.leader = s.waitUntilHealthy().Leader
	s.sleepBetween(200, 1000)
	start := r.getElapsed()
	selected.injectFaults(s)
	s.endFaults()
	s.waitUntilHealthy()
	r.addEpisode(selected.name, start)
	if s.err != nil {
		return fmt.Errorf("scenario %s at %v: %w", selected.name, start, s.err)
	}
	return nil
}

func (r *Run) addEpisode(name string, start time.Duration) {
	episode := Episode{name, start, r.getElapsed() - start, r.TakeStatistics()}
	r.episodes = append(r.episodes, episode)
	r.options.Logger.Info("completed a scenario", "scenario", name, "start", start.Round(time.Millisecond), "duration", episode.Duration.Round(time.Millisecond),
		"receipt_count", episode.ReceiptCount, "longest_gap", episode.LongestGap.Round(time.Millisecond), "error_counts", episode.ErrorCounts, "last_error", episode.LastError)
}

// script runs the steps of one scenario. After the first failure its methods do nothing, and err is set.
type script struct {
	run    *Run
	ctx    context.Context
	random *rand.Rand
	// leader led when the scenario started.
	leader string
	// downNodes holds the nodes that the scenario has ended. A node that exits by itself stays down, so
	// that the cluster fails to recover.
	downNodes []string
	err       error
}

func (s *script) injectFault(action string, nodes []string, arguments ...string) {
	if s.err != nil || len(nodes) == 0 && action != "heal" {
		return
	}
	if action == "kill" || action == "stop" {
		s.downNodes = append(s.downNodes, nodes...)
	}
	s.err = s.run.InjectFault(action, nodes, arguments...)
}

func (s *script) endFaults() {
	s.injectFault("heal", nil)
	s.injectFault("start", slices.Compact(slices.Sorted(slices.Values(s.downNodes))))
	s.downNodes = nil
}

func (s *script) sleepBetween(minMillis, maxMillis int) {
	if s.err == nil && !sleep.For(s.ctx, time.Duration(minMillis+s.random.IntN(maxMillis-minMillis))*time.Millisecond) {
		s.err = s.ctx.Err()
	}
}

// holdFault lasts from less than one lease to more than the abort timeout.
func (s *script) holdFault() { s.sleepBetween(200, 3000) }

func (s *script) listMembers() (names []string) {
	for _, node := range s.run.options.Cluster.GetManifest().Nodes {
		names = append(names, node.Name)
	}
	return names
}

// drawMembers returns 1 to maxCount members.
func (s *script) drawMembers(maxCount int) []string {
	names := s.listMembers()
	s.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:1+s.random.IntN(max(1, maxCount))]
}

func (s *script) drawMinority() []string { return s.drawMembers((len(s.listMembers()) - 1) / 2) }
func (s *script) drawSubset() []string   { return s.drawMembers(len(s.listMembers()) - 1) }
func (s *script) getLeader() []string    { return []string{s.leader} }
func (s *script) getGroup() []string     { return s.run.GetGroup(s.leader) }

func (s *script) drawDataNode() []string {
	return []string{drawElement(s.random, s.run.environment.Nodes...).Name}
}

// drawDataNodes returns every data node, in random order.
func (s *script) drawDataNodes() (names []string) {
	for _, index := range s.random.Perm(len(s.run.environment.Nodes)) {
		names = append(names, s.run.environment.Nodes[index].Name)
	}
	return names
}

func (s *script) declareLost(nodes []string) {
	for _, node := range nodes {
		runCommand(s, s.run.Admin.DeclareLost, node)
	}
}

// findSuccessor returns the node that has replaced s.leader.
func (s *script) findSuccessor() []string {
	status := s.waitForStatus(func(status *client.Status) error {
		if status.Leader == "" || status.Leader == s.leader {
			return fmt.Errorf("no node has replaced leader %s: %q", s.leader, status.Warnings)
		}
		return nil
	})
	return []string{status.Leader}
}

func (s *script) waitForStatus(check func(*client.Status) error) (status client.Status) {
	if s.err == nil {
		status, s.err = s.run.WaitForStatus(s.ctx, check)
	}
	return status
}

func (s *script) waitUntilHealthy() (status client.Status) {
	if s.err == nil {
		status, s.err = s.run.WaitUntilHealthy(s.ctx)
	}
	return status
}

func (s *script) runStep(step func() error) {
	if s.err == nil {
		s.err = step()
	}
}

// runCommand repeats an administrative command until it succeeds.
func runCommand[Argument, Result any](s *script, command func(context.Context, Argument) (Result, error), argument Argument) {
	if s.err == nil {
		s.err = s.run.retryUntilSuccess(s.ctx, func() error {
			_, err := command(s.ctx, argument)
			return err
		})
	}
}
