package faultsuite

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

type scenario struct {
	name         string
	injectFaults func(*script)
	// checkCluster, unless nil, says why the scenario cannot run on a cluster.
	checkCluster func(*Run) error
}

type nodeSelector func(*script) []string

// No scenario destroys half of the data nodes, so no write that a majority confirmed may be lost.
var scenarios = []scenario{
	{"kill-leader", newHeldFault("kill", (*script).getLeader), nil},
	{"kill-group", newHeldFault("kill", (*script).getGroup), nil},
	{"kill-minority", newHeldFault("kill", (*script).drawMinority), nil},
	{"kill-all", killAllNodes, nil},
	{"kill-all-two-stay-down", restartAllButTwo, requireDataNodes(9)},
	{"kill-successor", killSuccessor, requireDataNodes(2)},
	{"stop-leader", newHeldFault("stop", (*script).getLeader), nil},
	{"stop-blocked-leader", newBlockedLeaderFault("stop"), requireDataNodes(5)},
	{"kill-blocked-leader", newBlockedLeaderFault("kill"), requireDataNodes(5)},
	{"pause-leader", newHeldFault("pause", (*script).getLeader), nil},
	{"pause-minority", newHeldFault("pause", (*script).drawMinority), nil},
	{"pause-past-retention", pausePastRetention, requireShortRetention},
	{"freeze-leader", newFreeze((*script).getLeader), nil},
	{"freeze-node", newFreeze((*script).drawDataNode), nil},
	{"clock-offset", offsetClock, nil},
	{"partition-leader", newHeldFault("partition", (*script).getLeader), nil},
	{"partition-group", newHeldFault("partition", (*script).getGroup), nil},
	{"partition-one-way", newHeldFault("partition", (*script).drawSubset, devcluster.OneWayFlag), nil},
	{"delay", newHeldFault("delay", (*script).drawMinority, "10ms", "30ms", "150ms"), nil},
	{"loss", newHeldFault("loss", (*script).drawMinority, "1%", "5%", "20%"), nil},
	{"bandwidth", newHeldFault("bandwidth", (*script).drawMinority, "50KB", "1MB"), nil},
	{"slow-disk", newHeldFault("slow-disk", (*script).drawMinority, "30ms", "300ms", "3s"), nil},
	{"wipe-node", wipeNode, requireDataNodes(2)},
	{"old-disk", restoreOldDisk, requireDataNodes(2)},
	{"old-disk-replacement", restoreDiskAcrossReplacement, requireDataNodes(5)},
	{"old-majority", restartOldMajority, requireDataNodes(9)},
	{"recent-disk", newTailDamage("restore-image"), requireDataNodes(3)},
	{"flip-last-record", newTailDamage("flip-last-record"), requireDataNodes(3)},
	{"damage-file", damageFile, requireDataNodes(2)},
	{"damage-beside-orphans", damageBesideOrphans, requireDataNodes(2)},
	{"missing-mount", missMount, requireDataNodes(2)},
	{"destroy-leader", newDestruction((*script).getLeader), requireDataNodes(2)},
	{"destroy-group", newDestruction((*script).getGroup), requireDataNodes(2)},
	{"destroy-minority", newDestruction((*script).drawDataNodes), requireDataNodes(2)},
	{"switchover", switchLeader, nil},
	{"replace-member", replaceMember, requireDataNodes(3)}, // With one data node left, any_two could never be met.
	{"fail-router", failRouter, requireRouters},
	{"pause-router-past-retention", pauseRouterPastRetention, requireRoutersAndShortRetention},
	{"pause-replicas-in-turn", pauseReplicasInTurn, requireRouters},
	{"overlapping", overlapFaults, nil},
}

func requireDataNodes(minCount int) func(*Run) error {
	return func(r *Run) error {
		if count := len(r.environment.Nodes); count < minCount {
			return fmt.Errorf("the cluster has %d data nodes; expected at least %d", count, minCount)
		}
		return nil
	}
}

func requireShortRetention(r *Run) error {
	const maxRetention = 30 * time.Second
	if r.requestIDRetention > maxRetention {
		return fmt.Errorf("request_id_retention is %v; expected at most %v, as with --set request_id_retention=5s",
			r.requestIDRetention, maxRetention)
	}
	return nil
}

// selectScenarios returns the named scenarios, or every one that can run on the cluster.
func (r *Run) selectScenarios(names []string) (selected []scenario, err error) {
	indexes, err := findScenarios(names)
	for _, index := range indexes {
		candidate := scenarios[index]
		var reason error
		if candidate.checkCluster != nil {
			reason = candidate.checkCluster(r)
		}
		switch {
		case reason == nil:
			selected = append(selected, candidate)
		case len(names) > 0:
			return nil, fmt.Errorf("scenario %s cannot run: %w", candidate.name, reason)
		default:
			r.options.Logger.Info("omitted a scenario", "scenario", candidate.name, "reason", reason)
		}
	}
	return selected, err
}

func findScenarios(names []string) ([]int, error) {
	return findIndexes("scenario", scenarios, func(s scenario) string { return s.name }, names)
}

// ValidateScenarios returns an error that lists the scenarios if a name is unknown.
func ValidateScenarios(names []string) error {
	_, err := findScenarios(names)
	return err
}

// newHeldFault returns a scenario of one fault, whose argument is drawn from choices.
func newHeldFault(action string, selectNodes nodeSelector, choices ...string) func(*script) {
	return func(s *script) {
		nodes := selectNodes(s)
		if len(choices) > 0 {
			s.injectFault(action, nodes, drawElement(s.random, choices...))
		} else {
			s.injectFault(action, nodes)
		}
		s.holdFault()
		if action == "pause" {
			s.injectFault("resume", nodes)
		}
	}
}

// killAllNodes slows some disks first, so that a node that confirmed before writing would fail its audit.
func killAllNodes(s *script) {
	s.injectFault("slow-disk", s.drawSubset(), "15ms")
	s.sleepBetween(100, 500)
	s.injectFault("kill", s.listMembers())
}

// restartAllButTwo requires the cluster to resume without the witness and one data node, which is the leader in half of
// the runs. That is the most that the rollback limit allows. A second data node returns late, so the election waits for it.
func restartAllButTwo(s *script) {
	replicas := s.drawReplicas()
	late, witnesses := replicas[:1:1], removeNames(s.listMembers(), append(s.getLeader(), replicas...))
	absent := append(witnesses, drawElement(s.random, replicas[1], s.leader))
	killAllNodes(s)
	s.injectFault("heal", nil)
	s.injectFault("start", removeNames(s.listMembers(), append(late, absent...)))
	s.holdFault()
	s.injectFault("start", late)
	s.waitForStatus(func(status *client.Status) error {
		if status.Leader == "" {
			return fmt.Errorf("no leader without %q: %q", absent, status.Warnings)
		}
		return nil
	})
	s.holdFault()
}

// newBlockedLeaderFault returns a scenario that ends the leader while writes under ALL CLUSTER wait for a dead replica.
func newBlockedLeaderFault(action string) func(*script) {
	return func(s *script) {
		s.injectFault("kill", s.drawReplicas()[:1])
		handover := historycheck.Handover{Start: s.run.getElapsed()}
		s.sleepBetween(10, 100)
		status := s.waitForStatus(func(*client.Status) error { return nil })
		s.injectFault(action, s.getLeader())
		if action == "stop" && status.Leader == s.leader {
			handover.Epoch = status.Epoch
			s.run.environment.Handovers = append(s.run.environment.Handovers, handover)
		}
		s.findSuccessor()
		s.sleepBetween(3000, 4000) // No write that the successor inherits still waits when the replica returns.
	}
}

// pausePastRetention leaves attempts in the sockets of a node until the cluster has forgotten their request IDs, under
// which their clients have resent them elsewhere.
func pausePastRetention(s *script) {
	node := s.drawDataNode()
	action := drawElement(s.random, "pause", "freeze")
	s.injectFault(action, node)
	s.sleepPastRetention()
	s.injectFault("resume", node)
	s.holdFault()
}

// sleepPastRetention relies on IDs outliving the retention by less than a factor of 3.
func (s *script) sleepPastRetention() {
	retentionMillis := int(s.run.requestIDRetention.Milliseconds())
	s.sleepBetween(3*retentionMillis, 4*retentionMillis)
}

// newFreeze returns a scenario in which a node's clocks stop for longer than a lease. In half of the runs it resumes
// behind a partition, and so cannot learn what it has missed.
func newFreeze(selectNodes nodeSelector) func(*script) {
	return func(s *script) {
		nodes := selectNodes(s)
		s.injectFault("freeze", nodes)
		s.sleepBetween(1000, 2500)
		if s.random.IntN(2) == 0 {
			s.injectFault("partition", nodes)
		}
		s.injectFault("resume", nodes)
		s.sleepBetween(500, 1500)
	}
}

// offsetClock makes a node with a wrong wall clock the leader.
func offsetClock(s *script) {
	node := s.drawDataNode()
	s.injectFault(drawElement(s.random, "clock-ahead", "clock-behind"), node,
		drawElement(s.random, "3s", "1h", "8760h"))
	if s.random.IntN(2) == 0 {
		s.injectFault("kill", node)
		s.injectFault("start", node)
		s.waitUntilHealthy()
	}
	s.switchLeader(node[0])
	s.sleepBetween(1500, 3000)
}

// killSuccessor fails over twice, the second time while the first leader's writes are being merged.
func killSuccessor(s *script) {
	s.isolateWithOrphans(s.getLeader())
	s.sleepBetween(100, 400)
	s.injectFault("kill", s.getLeader())
	successor := s.findSuccessor()
	s.endFaults()
	s.sleepBetween(0, 800)
	s.injectFault("kill", successor)
	s.holdFault()
}

func switchLeader(s *script) {
	for range 3 {
		s.switchLeader(s.drawDataNode()[0])
		s.sleepBetween(0, 500)
	}
}

// overlapFaults changes faults faster than the cluster recovers from them.
func overlapFaults(s *script) {
	for range 10 {
		nodes := drawElement(s.random, s.drawMinority, s.drawMinority, s.drawSubset, s.getGroup, s.getLeader)()
		switch s.random.IntN(8) {
		case 0:
			s.injectFault("kill", nodes)
		case 1:
			s.injectFault("pause", nodes)
		case 2:
			s.injectFault("partition", nodes)
		case 3:
			s.injectFault("partition", nodes, devcluster.OneWayFlag)
		case 4:
			s.injectFault(drawElement(s.random, "delay", "slow-disk"), nodes, "60ms")
		default:
			s.injectFault("resume", s.listMembers())
			s.endFaults()
		}
		s.sleepBetween(50, 1000)
	}
	s.injectFault("resume", s.listMembers())
}
