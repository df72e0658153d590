package faultsuite

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/config"
	"github.com/tervola/quorate/internal/devcluster"
	"github.com/tervola/quorate/internal/history"
)

type scenario struct {
	name         string
	injectFaults func(*script)
}

type nodeSelector func(*script) []string

// No scenario destroys half of the data nodes, so no write that a majority confirmed may be lost.
var scenarios = []scenario{
	{"kill-leader", newHeldFault("kill", (*script).getLeader)},
	{"kill-group", newHeldFault("kill", (*script).getGroup)},
	{"kill-minority", newHeldFault("kill", (*script).drawMinority)},
	{"kill-all", killAllNodes},
	{"kill-successor", killSuccessor},
	{"stop-leader", newHeldFault("stop", (*script).getLeader)},
	{"pause-leader", newHeldFault("pause", (*script).getLeader)},
	{"pause-minority", newHeldFault("pause", (*script).drawMinority)},
	{"partition-leader", newHeldFault("partition", (*script).getLeader)},
	{"partition-group", newHeldFault("partition", (*script).getGroup)},
	{"partition-one-way", newHeldFault("partition", (*script).drawSubset, devcluster.OneWayFlag)},
	{"delay", newHeldFault("delay", (*script).drawMinority, "10ms", "30ms", "150ms")},
	{"loss", newHeldFault("loss", (*script).drawMinority, "1%", "5%", "20%")},
	{"bandwidth", newHeldFault("bandwidth", (*script).drawMinority, "50KB", "1MB")},
	{"slow-disk", newHeldFault("slow-disk", (*script).drawMinority, "30ms", "300ms", "3s")},
	{"wipe-node", wipeNode},
	{"old-disk", restoreOldDisk},
	{"destroy-leader", newDestruction((*script).getLeader)},
	{"destroy-group", newDestruction((*script).getGroup)},
	{"destroy-minority", newDestruction((*script).drawDataNodes)},
	{"switchover", switchLeader},
	{"replace-member", replaceMember},
	{"overlapping", overlapFaults},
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

// killSuccessor fails over twice, the second time while the first leader's writes are being merged.
func killSuccessor(s *script) {
	s.injectFault("partition", s.getLeader())
	s.sleepBetween(100, 400)
	s.injectFault("kill", s.getLeader())
	successor := s.findSuccessor()
	s.endFaults()
	s.sleepBetween(0, 800)
	s.injectFault("kill", successor)
	s.holdFault()
}

func wipeNode(s *script) {
	node := s.drawMembers(1)
	s.injectFault("kill", node)
	s.sleepBetween(100, 2000)
	s.injectFault("wipe", node)
}

// restoreOldDisk restarts a member from an earlier copy of its data directory.
func restoreOldDisk(s *script) {
	node := drawElement(s.random, s.run.options.Cluster.GetManifest().Nodes...)
	names, imageDirectory := []string{node.Name}, node.DataDirectory+".image"
	s.injectFault("kill", names)
	s.runStep(func() error {
		return errors.Join(os.RemoveAll(imageDirectory), os.CopyFS(imageDirectory, os.DirFS(node.DataDirectory)))
	})
	s.endFaults()
	s.waitUntilHealthy()
	isLeader := node.Role == "data" && s.random.IntN(2) == 0
	if isLeader {
		runCommand(s, s.run.Admin.SwitchLeader, node.Name)
	}
	s.sleepBetween(500, 1500)
	if isLeader { // It alone then holds some writes, whose loss an undetected copy would conceal.
		s.injectFault("partition", names)
		s.sleepBetween(100, 800)
	}
	s.injectFault("kill", names)
	s.injectFault("wipe", names)
	s.runStep(func() error {
		return errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(imageDirectory, node.DataDirectory))
	})
}

// newDestruction returns a scenario that wipes the leader and the selected nodes, up to a minority of the
// data nodes. It isolates them first, so that they alone hold some acknowledged writes.
func newDestruction(selectNodes nodeSelector) func(*script) {
	return func(s *script) {
		nodes := append(s.getLeader(), slices.DeleteFunc(selectNodes(s), func(name string) bool { return name == s.leader })...)
		nodes = nodes[:min(len(nodes), max(1, (len(s.run.environment.Nodes)-1)/2))]
		s.injectFault("partition", nodes)
		s.sleepBetween(100, 800)
		s.injectFault("kill", nodes)
		s.findSuccessor()
		if s.random.IntN(2) == 0 {
			s.declareLost(nodes)
		}
		s.sleepBetween(0, 1000)
		s.injectFault("wipe", nodes)
		if len(nodes) > 1 { // Only a fence of ASYNC grants lifts without the operator.
			s.endFaults()
			s.sleepBetween(0, 1000)
			s.declareLost(nodes)
		}
	}
}

func switchLeader(s *script) {
	for range 3 {
		runCommand(s, s.run.Admin.SwitchLeader, s.drawDataNode()[0])
		s.sleepBetween(0, 500)
	}
}

// replaceMember removes a data node from the cluster, and adds it again with an empty disk.
func replaceMember(s *script) {
	names, environment := s.drawDataNode(), &s.run.environment
	cluster, err := config.Load(s.run.options.Cluster.GetConfigPath())
	if s.err = cmp.Or(s.err, err); s.err != nil || len(environment.Nodes) < 3 {
		return // With one data node left, any_two could never be met.
	}
	node := cluster.Nodes[slices.IndexFunc(cluster.Nodes, func(node config.Node) bool { return node.Name == names[0] })]
	absence := history.Interval{Nodes: s.run.getNodeSet(names), Start: s.run.getElapsed()}
	s.runStep(func() error {
		// A node that removes itself may exit before it replies.
		if _, err := s.run.Admin.RemoveNode(s.ctx, node.Name); !errors.Is(err, client.ErrUnknown) {
			return err
		}
		return nil
	})
	s.waitForStatus(func(status *client.Status) error {
		if slices.ContainsFunc(status.Nodes, func(member client.NodeStatus) bool { return member.Name == node.Name }) {
			return fmt.Errorf("node %s is still a member", node.Name)
		}
		return nil
	})
	s.injectFault("kill", names)
	wipes := environment.Wipes
	s.injectFault("wipe", names)
	environment.Wipes = wipes // The disk of a node that has left the cluster excuses no loss.
	runCommand(s, s.run.Admin.AddNode, client.Node{
		Name: node.Name, Group: node.Group, PeerAddress: node.PeerAddress, ClientAddress: node.ClientAddress, HTTPAddress: node.HTTPAddress,
	})
	s.endFaults()
	s.waitUntilHealthy()
	absence.End = s.run.getElapsed()
	environment.Absences = append(environment.Absences, absence)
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
