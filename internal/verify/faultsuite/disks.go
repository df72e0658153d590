package faultsuite

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/wal"
)

// The scenarios of this file change the disks of nodes. Only those that call destroyDisks excuse a lost write.

func wipeNode(s *script) {
	node := s.drawMembers(1)
	s.injectFault("kill", node)
	s.sleepBetween(100, 2000)
	s.destroyDisks("wipe", node)
}

// restoreOldDisk restarts a member from a new image, or from the one of an earlier scenario.
func restoreOldDisk(s *script) {
	names := s.drawMembers(1)
	if len(s.run.imagedNodes) > 0 && s.random.IntN(2) == 0 {
		names = []string{drawElement(s.random, s.run.imagedNodes...)}
	} else {
		s.injectFault("kill", names)
		s.injectFault("save-image", names)
		s.endFaults()
		s.waitUntilHealthy()
	}
	isLeader := s.run.getNodeSet(names) != 0 && s.random.IntN(2) == 0
	if isLeader {
		s.switchLeader(names[0])
	}
	s.sleepBetween(500, 1500)
	if isLeader { // It alone then holds some writes, whose loss an undetected copy would conceal.
		s.isolateWithOrphans(names)
		s.sleepBetween(100, 800)
	}
	s.destroyDisks("restore-image", names)
}

// newDestruction returns a scenario that wipes the leader and the selected nodes, up to a minority of the
// data nodes. It isolates them first, so that they alone hold some acknowledged writes.
func newDestruction(selectNodes nodeSelector) func(*script) {
	return func(s *script) {
		nodes := append(s.getLeader(), removeNames(selectNodes(s), s.getLeader())...)
		nodes = nodes[:min(len(nodes), max(1, (len(s.run.environment.Nodes)-1)/2))]
		s.isolateAndKill(nodes)
		if s.random.IntN(2) == 0 {
			s.declareLost(nodes)
		}
		s.sleepBetween(0, 1000)
		s.destroyDisks("wipe", nodes)
	}
}

// newTailDamage returns a scenario in which a bare majority confirms writes, and one of its nodes then loses the last
// of them. That node restarts among the nodes that never had them, which form a majority with it.
func newTailDamage(action string) func(*script) {
	return func(s *script) {
		replicas := s.drawReplicas()
		outsideCount := (len(s.run.environment.Nodes) - 1) / 2
		outside, victim := replicas[:outsideCount], replicas[outsideCount:outsideCount+1]
		holders := append(s.getLeader(), replicas[outsideCount+1:]...)
		s.injectFault("partition", outside)
		s.sleepBetween(200, 600)
		if action == "restore-image" {
			s.injectFault("save-image", victim)
			s.sleepBetween(5, 60)
		}
		// Without the victim the holders are cut off before they can pass the writes on.
		s.injectFault("kill", victim)
		s.injectFault("partition", holders)
		s.injectFault(action, victim)
		s.injectFault("start", victim)
		s.sleepBetween(1500, 3000)
	}
}

// damageFile flips a bit in one file of a member, or truncates it.
func damageFile(s *script) {
	node := s.drawMembers(1)
	s.injectFault(drawElement(s.random, "kill", "stop"), node)
	path := s.drawFile(node[0], true)
	action := drawElement(s.random, "flip-bit", "truncate")
	if s.isLogFile(node[0], path) {
		s.destroyDisks(action, node, path)
	} else {
		s.injectFault(action, node, path)
	}
}

// damageBesideOrphans damages a file without log records on a node that may hold the only copy of some writes.
func damageBesideOrphans(s *script) {
	s.isolateAndKill(s.drawOrphanHolders())
	s.injectFault(drawElement(s.random, "flip-bit", "truncate"), s.getLeader(), s.drawFile(s.leader, false))
}

// missMount starts a node that may hold the only copy of some writes on an empty directory, and then returns its disk.
func missMount(s *script) {
	s.isolateAndKill(s.drawOrphanHolders())
	s.injectFault("unmount", s.getLeader())
	s.endFaults()
	s.holdFault()
	s.injectFault("mount", s.getLeader())
}

// drawOrphanHolders returns the leader, alone or with the second node of an ANY 2 write.
func (s *script) drawOrphanHolders() []string {
	if len(s.run.environment.Nodes) < 5 || s.random.IntN(2) == 0 {
		return s.getLeader()
	}
	return append(s.getLeader(), s.drawReplicas()[0])
}

// isolateAndKill leaves acknowledged writes on nodes alone, which include the leader.
func (s *script) isolateAndKill(nodes []string) {
	s.isolateWithOrphans(nodes)
	s.sleepBetween(100, 800)
	s.injectFault("kill", nodes)
	s.findSuccessor()
}

// isolateWithOrphans first stalls the log of nodes, because a leader that is cut off accepts no write under a table grant.
func (s *script) isolateWithOrphans(nodes []string) {
	s.injectFault("stall-log", nodes)
	s.sleepBetween(60, 100)
	s.injectFault("partition", nodes)
}

// destroyDisks injects a fault that may delete acknowledged writes. The scenario then declares the nodes lost if a
// fence awaits them.
func (s *script) destroyDisks(action string, nodes []string, arguments ...string) {
	s.injectFault(action, nodes, arguments...)
	if action != "wipe" {
		s.run.recordWipe(nodes)
	}
	s.destroyedNodes = append(s.destroyedNodes, nodes...)
}

// drawFile returns a file of a node that is down. Each subdirectory is equally likely, since the store has most files.
func (s *script) drawFile(name string, mayHoldRecords bool) (path string) {
	s.runStep(func() error {
		paths, err := devcluster.ListFiles(s.getDataDirectory(name))
		paths = slices.DeleteFunc(paths, func(path string) bool {
			return !strings.HasPrefix(path, "current/") || (!mayHoldRecords && s.isLogFile(name, path))
		})
		var directories []string
		for _, path := range paths {
			directories = append(directories, filepath.Dir(path))
		}
		directories = slices.Compact(directories)
		if len(directories) > 0 {
			directory := drawElement(s.random, directories...)
			paths = slices.DeleteFunc(paths, func(path string) bool { return filepath.Dir(path) != directory })
			path = drawElement(s.random, paths...)
		}
		return err
	})
	return path
}

// isLogFile reports whether a file of a node that is down can hold log records. A spare segment cannot.
func (s *script) isLogFile(name, path string) bool {
	logDirectory := datadir.GetLogPath(s.getDataDirectory(name))
	path = filepath.Join(s.getDataDirectory(name), path)
	if filepath.Dir(path) != logDirectory {
		return false
	}
	last, err := wal.LocateLastRecord(logDirectory)
	isSpare := err == nil && filepath.Ext(path) == filepath.Ext(last.Path) && path > last.Path
	return !isSpare
}

func (s *script) getDataDirectory(name string) string {
	nodes := s.run.options.Cluster.GetManifest().Nodes
	return nodes[slices.IndexFunc(nodes, func(node devcluster.Node) bool { return node.Name == name })].DataDirectory
}
