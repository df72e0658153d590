package faultsuite

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
)

// externalEpisodeDuration is the period of the statistics while faults come from outside.
const externalEpisodeDuration = 10 * time.Second

// RunScenarios runs the named scenarios, or all, in shuffled rounds until duration has passed, and at least
// one. The cluster must recover after each. Without a Cluster it only logs statistics.
func (r *Run) RunScenarios(ctx context.Context, names []string, duration time.Duration) error {
	if r.options.Cluster == nil {
		return r.observeExternalFaults(ctx, duration)
	}
	selected, err := r.selectScenarios(names)
	random := rand.New(rand.NewPCG(r.options.Seed, 0))
	for count := 0; err == nil && (count == 0 || r.getElapsed() < duration); count++ {
		if count%len(selected) == 0 {
			random.Shuffle(len(selected), func(i, j int) { selected[i], selected[j] = selected[j], selected[i] })
		}
		err = r.runScenario(ctx, selected[count%len(selected)], random.Uint64())
	}
	return err
}

func (r *Run) observeExternalFaults(ctx context.Context, duration time.Duration) error {
	for start := r.getElapsed(); start < duration && ctx.Err() == nil; start = r.getElapsed() {
		epoch := r.observer.getLatestPosition().Epoch
		sleep.For(ctx, min(externalEpisodeDuration, duration-start))
		electionCount := api.CountElections(epoch, r.observer.getLatestPosition().Epoch)
		r.addEpisode(Episode{Scenario: "external", Start: start, Extent: Unbounded, ElectionCount: electionCount})
	}
	return ctx.Err()
}

func (r *Run) runScenario(ctx context.Context, selected scenario, seed uint64) error {
	s := &script{run: r, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0))}
	before := s.waitUntilHealthy()
	s.leader = before.Leader
	s.epoch = before.Epoch
	s.sleepBetween(200, 1000)
	start := r.getElapsed()
	selected.injectFaults(s)
	s.endFaults()
	after := s.waitUntilHealthy()
	s.countFloorHandover()
	if s.err != nil {
		return fmt.Errorf("scenario %s at %v: %w", selected.name, start, s.err)
	}
	affected := slices.Compact(slices.Sorted(slices.Values(s.affectedNodes)))
	r.addEpisode(Episode{
		Scenario: selected.name, Start: start, CauseCount: s.causeCount,
		ElectionCount: api.CountElections(before.Epoch, after.Epoch),
		Extent:        classifyExtent(len(affected), r.getNodeSet(affected).Count(), len(r.members), len(r.environment.Nodes)),
	})
	return nil
}

// addEpisode completes an episode that ends now.
func (r *Run) addEpisode(episode Episode) {
	episode.Duration = r.getElapsed() - episode.Start
	episode.Statistics = r.TakeStatistics()
	episode.Limits = r.options.Limits.findEpisodeLimits(&episode)
	r.episodes = append(r.episodes, episode)
	r.options.Logger.Info("completed a scenario", "scenario", episode.Scenario,
		"start", episode.Start.Round(time.Millisecond), "duration", episode.Duration.Round(time.Millisecond),
		"receipt_count", episode.ReceiptCount, "longest_gap", episode.LongestGap.Round(time.Millisecond),
		"election_count", episode.ElectionCount, "error_counts", episode.ErrorCounts, "last_error", episode.LastError)
}

// script runs the steps of one scenario. After the first failure its methods do nothing, and err is set.
type script struct {
	run    *Run
	ctx    context.Context
	random *rand.Rand
	// leader led epoch when the scenario started.
	leader string
	epoch  uint64
	// downNodes holds the nodes that the scenario has ended. A node that exits by itself stays down, so
	// that the cluster fails to recover.
	downNodes []string
	// destroyedNodes holds the nodes whose disks may have lost acknowledged writes. No other is ever declared lost.
	destroyedNodes []string
	// affectedNodes holds each node that a fault has reached, and faultyNodes those since the last repair.
	affectedNodes, faultyNodes []string
	// stoppedNodes holds those of faultyNodes that confirm nothing.
	stoppedNodes []string
	// mayHandOver says that a handover for a floor is justified, and is not in causeCount yet.
	mayHandOver bool
	// causeCount is Episode.CauseCount.
	causeCount int
	err        error
}

func (s *script) injectFault(action string, nodes []string, arguments ...string) {
	if s.err != nil || (len(nodes) == 0 && action != "heal") {
		return
	}
	if action == "kill" || action == "stop" || changesDisk(action) {
		s.downNodes = append(s.downNodes, nodes...)
	}
	if action == "start" || action == "resume" {
		s.faultyNodes = removeNames(s.faultyNodes, nodes)
		s.stoppedNodes = removeNames(s.stoppedNodes, nodes)
	} else {
		s.addAffectedNodes(nodes)
	}
	if stopsConfirmations(action) {
		s.addStoppedNodes(nodes)
	}
	s.runStep(func() error { return s.run.InjectFault(action, nodes, arguments...) })
}

// addAffectedNodes counts a cause for an election for each data node that has no fault yet, unless the first leader
// should still lead and is not among nodes.
func (s *script) addAffectedNodes(nodes []string) {
	s.countFloorHandover()
	if s.causeCount > 0 || slices.Contains(nodes, s.leader) {
		s.causeCount += s.run.getNodeSet(removeNames(nodes, s.faultyNodes)).Count()
	}
	s.affectedNodes = append(s.affectedNodes, nodes...)
	s.faultyNodes = append(s.faultyNodes, nodes...)
}

func (s *script) switchLeader(name string) {
	s.causeCount++
	runCommand(s, func(ctx context.Context, name string) (client.Leadership, error) {
		return s.run.Admin.SwitchLeader(ctx, name)
	}, name)
}

func (s *script) endFaults() {
	s.injectFault("heal", nil)
	s.injectFault("start", slices.Compact(slices.Sorted(slices.Values(s.downNodes))))
	s.downNodes = nil
	s.faultyNodes = nil
	s.stoppedNodes = nil
}

// removeNames returns the elements of names that are not in excluded.
func removeNames(names, excluded []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(excluded, name) })
}

func (s *script) sleepBetween(minMillis, maxMillis int) {
	if s.err == nil && !sleep.For(s.ctx, time.Duration(minMillis+s.random.IntN(maxMillis-minMillis))*time.Millisecond) {
		s.err = s.ctx.Err()
	}
}

// holdFault lasts from less than one lease to more than the abort timeout.
func (s *script) holdFault() { s.sleepBetween(200, 3000) }

func (s *script) listMembers() []string { return s.run.listMembers() }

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

// drawReplicas returns every data node but s.leader, in random order.
func (s *script) drawReplicas() []string { return removeNames(s.drawDataNodes(), s.getLeader()) }

func (s *script) declareLost(nodes []string) {
	for _, node := range nodes {
		runCommand(s, s.run.DeclareLost, node)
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
		status, s.err = s.run.waitUntilRepaired(s.ctx, s.destroyedNodes)
	}
	return status
}

func (s *script) runStep(step func() error) {
	if s.err == nil {
		s.err = step()
	}
}

// runCommand repeats an administrative command until it succeeds.
func runCommand[Argument, Result any](
	s *script, command func(context.Context, Argument) (Result, error), argument Argument,
) {
	if s.err == nil {
		s.err = s.run.retryUntilSuccess(s.ctx, func() error {
			_, err := command(s.ctx, argument)
			return err
		})
	}
}
