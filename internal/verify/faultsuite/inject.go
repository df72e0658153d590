package faultsuite

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/storage/wal"
	"github.com/tervola/quorate/internal/verify/historycheck"
)

// openEnd is the End of an interval that has not ended.
const openEnd = time.Duration(math.MaxInt64)

// changesDisk reports whether action kills its nodes and then changes their data directories.
func changesDisk(action string) bool {
	return slices.Contains([]string{
		"wipe", "flip-bit", "truncate", "flip-last-record", "restore-image", "unmount", "mount",
	}, action)
}

// InjectFault runs `quorate fault action nodes arguments`, and records what the checks must know of it.
// Before a node is started or its disk is changed, its log is audited.
func (r *Run) InjectFault(action string, nodes []string, arguments ...string) error {
	environment := &r.environment
	if changesDisk(action) {
		if err := r.InjectFault("kill", nodes); err != nil {
			return err
		}
	}
	// What a node holds on a substitute directory need not include what it confirmed earlier.
	if action == "start" || (changesDisk(action) && action != "mount") {
		if err := r.auditDisks(nodes); err != nil {
			return err
		}
	}
	last := len(environment.Partitions) - 1
	if (action == "heal" || action == "partition") && last >= 0 && environment.Partitions[last].End == openEnd {
		environment.Partitions[last].End, environment.Isolations[last].End = r.getElapsed(), r.getElapsed()
	}
	if err := r.options.Cluster.InjectFault(slices.Concat([]string{action}, nodes, arguments)...); err != nil {
		return fmt.Errorf("fault %s %s: %w", action, strings.Join(nodes, ","), err)
	}
	if changesDisk(action) {
		r.alteredNodes |= r.getNodeSet(nodes)
	}
	switch action {
	case "start":
		r.alteredNodes &^= r.getNodeSet(nodes)
	case "wipe":
		r.recordWipe(nodes)
	case "save-image":
		r.imagedNodes = append(removeNames(r.imagedNodes, nodes), nodes...)
	case "partition":
		r.recordPartition(nodes)
	}
	return nil
}

// recordWipe permits the loss of recent writes whose rules nodes meet by themselves.
func (r *Run) recordWipe(nodes []string) {
	wipe := historycheck.Interval{Nodes: r.getNodeSet(nodes), Start: r.replicatedUntil, End: r.getElapsed()}
	r.environment.Wipes = append(r.environment.Wipes, wipe)
}

func (r *Run) listMembers() (names []string) {
	for _, node := range r.members {
		names = append(names, node.Name)
	}
	return removeNames(names, r.removedNodes)
}

// recordPartition adds one element to Partitions, and one to Isolations with the sides that lack a majority of the
// members.
func (r *Run) recordPartition(nodes []string) {
	memberCount, separatedCount := len(r.listMembers()), len(removeNames(nodes, r.removedNodes))
	var isolated api.NodeSet
	if 2*separatedCount <= memberCount {
		isolated = r.getNodeSet(nodes)
	}
	if 2*separatedCount >= memberCount {
		isolated |= ^r.getNodeSet(nodes)
	}
	interval := historycheck.Interval{Nodes: isolated, Start: r.getElapsed() + r.tuning.Lease.Duration, End: openEnd}
	r.environment.Isolations = append(r.environment.Isolations, interval)
	r.environment.Partitions = append(r.environment.Partitions, historycheck.Interval{
		Nodes: r.getNodeSet(nodes), Start: r.getElapsed(), End: openEnd,
	})
}

func (r *Run) getNodeSet(names []string) (nodes api.NodeSet) {
	for _, name := range names {
		if index, isDataNode := r.codec.nodeIndexes[name]; isDataNode {
			nodes = nodes.With(api.NodeID(index))
		}
	}
	return nodes
}

// GetGroup returns the names of the data nodes in the group of the data node called name.
func (r *Run) GetGroup(name string) (names []string) {
	for index := range r.environment.GetGroup(r.codec.nodeIndexes[name]).All() {
		names = append(names, r.environment.Nodes[index].Name)
	}
	return names
}

// auditDisks records where the log of each named data node ends, if that node is down.
func (r *Run) auditDisks(names []string) error {
	for _, node := range r.options.Cluster.GetManifest().GetDataNodes() {
		index := api.NodeID(r.codec.nodeIndexes[node.Name])
		if node.PID != 0 || node.Role != "data" || !slices.Contains(names, node.Name) || r.alteredNodes.Contains(index) {
			continue
		}
		last, err := readLastPosition(datadir.GetLogPath(node.DataDirectory))
		if err != nil {
			return fmt.Errorf("audit the log of %s: %w", node.Name, err)
		}
		r.environment.Audits = append(r.environment.Audits, historycheck.DiskAudit{
			Node: index, Time: r.getElapsed(), Last: last,
		})
	}
	return nil
}

// readOnlyFS keeps an audit from repairing the log, which would leave the node's own recovery untested.
// It acts as a full disk, on which a log can still be opened.
type readOnlyFS struct{ vfs.FS }

func (readOnlyFS) Remove(string) error         { return nil }
func (readOnlyFS) Rename(string, string) error { return syscall.ENOSPC }
func (readOnlyFS) OpenReadWrite(string, vfs.DiskWriteCategory, ...vfs.OpenOption) (vfs.File, error) {
	return nil, syscall.ENOSPC
}

func readLastPosition(path string) (api.Position, error) {
	log, err := wal.Open(path, wal.Options{FS: readOnlyFS{vfs.Default}})
	if err != nil {
		return api.Position{}, err
	}
	state, err := log.LoadState(math.MaxUint64)
	for _, orphan := range state.Orphans {
		if state.Last.Less(orphan) {
			state.Last = orphan
		}
	}
	return state.Last, errors.Join(err, log.Close())
}
