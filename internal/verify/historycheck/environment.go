package historycheck

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// Table describes a table of the workload.
type Table struct {
	Name             string
	GrantThreshold   time.Duration
	WriteWhileFenced bool
	// MinimumRule is UnknownRule if the table has none.
	MinimumRule Rule
}

// Indexes of Tables.
const (
	StrongTable uint8 = iota // Gets no weak scope, so it is never fenced.
	LazyTable
	EagerTable
	EventTable
	MinimumTable
	IndexedTable // Has indexes, and clients of every scope, from cluster version 5 on.
)

// Tables lists the tables of the workload.
var Tables = []Table{
	StrongTable:  {Name: "fault_suite_strong", GrantThreshold: 10 * time.Millisecond},
	LazyTable:    {Name: "fault_suite_lazy", GrantThreshold: 10 * time.Millisecond},
	EagerTable:   {Name: "fault_suite_eager"},
	EventTable:   {Name: "fault_suite_events", WriteWhileFenced: true},
	MinimumTable: {Name: "fault_suite_minimum", MinimumRule: AllCluster},
	IndexedTable: {Name: "fault_suite_indexed", GrantThreshold: 10 * time.Millisecond},
}

// Rule is the rule that a receipt names.
type Rule uint8

// Rules. The last three refer to the leader.
const (
	UnknownRule Rule = iota
	AllCluster
	MajorityCluster
	AnyTwoCluster
	// AnyCountCluster occurs only in outcomes. Record.Counter holds its number of nodes.
	AnyCountCluster
	AllOriginGroup
	MajorityOriginGroup
	Async
)

var ruleTexts = []string{
	"", "ALL CLUSTER", "MAJORITY CLUSTER", "ANY 2 CLUSTER", "ANY n CLUSTER",
	"ALL ORIGIN_GROUP", "MAJORITY ORIGIN_GROUP", "ASYNC",
}

// ParseRule returns the Rule with the canonical text, or UnknownRule.
func ParseRule(text string) Rule { return Rule(max(0, slices.Index(ruleTexts, text))) }

func (r Rule) String() string { return ruleTexts[r] }

// isMet evaluates the rule. cluster holds the data nodes, and group those of the leader's group.
func (r Rule) isMet(confirmed, cluster, group api.NodeSet, leader uint8) bool {
	switch r {
	case AllCluster:
		return confirmed&cluster == cluster
	case MajorityCluster:
		return 2*(confirmed&cluster).Count() > cluster.Count()
	case AnyTwoCluster:
		return (confirmed & cluster).Count() >= 2
	case AllOriginGroup:
		return confirmed&group == group
	case MajorityOriginGroup:
		return 2*(confirmed&group).Count() > group.Count()
	default:
		return r == Async && confirmed.Contains(api.NodeID(leader))
	}
}

// Scope is the text that a client sends, with the rules that it allows in order of preference.
type Scope struct {
	Name, Text string
	Steps      []Rule
}

// Indexes of Scopes.
const (
	StrictScope uint8 = iota
	MajorityScope
	AllScope
	AnyTwoScope
	GroupStrictScope
	AsyncScope
	ThreeStepScope
)

// Scopes lists the scopes of the workload.
var Scopes = []Scope{
	StrictScope:      {"strict", "strict", []Rule{AllCluster, MajorityCluster}},
	MajorityScope:    {"majority", "majority", []Rule{MajorityCluster}},
	AllScope:         {"all", "all", []Rule{AllCluster}},
	AnyTwoScope:      {"any_two", "any_two", []Rule{AnyTwoCluster}},
	GroupStrictScope: {"group_strict", "group_strict", []Rule{AllOriginGroup, MajorityOriginGroup}},
	AsyncScope:       {"async", "async", []Rule{Async}},
	ThreeStepScope: {
		"three_step", "MAJORITY CLUSTER DEGRADE ON (timeout=20ms) TO ANY 2 CLUSTER DEGRADE ON (timeout=20ms) TO ASYNC",
		[]Rule{MajorityCluster, AnyTwoCluster, Async},
	},
}

// Node is a data node.
type Node struct{ Name, Group, Address string }

// Interval is a period in which a condition held for Nodes.
type Interval struct {
	Nodes      api.NodeSet
	Start, End time.Duration
}

func (i Interval) overlaps(start, end time.Duration) bool { return start <= i.End && i.Start <= end }

// containsFirstAttempt reports whether every execution of the write r began and ended within i.
func (i Interval) containsFirstAttempt(r *Record) bool {
	return r.Attempt == 0 && i.Start <= r.Start && r.End <= i.End
}

// DiskAudit says that, at Time, Node was down and its log and orphan logs ended at or before Last.
type DiskAudit struct {
	Node api.NodeID
	Time time.Duration
	Last api.Position
}

// Handover says that the leader of Epoch ended it in an orderly way, and that one data node was down from Start
// until the writes of that epoch had timed out.
type Handover struct {
	Epoch uint64
	Start time.Duration
}

// Loss is a loss record that LOSSES returned after the run.
type Loss struct {
	Epoch      uint64 `json:"epoch"`
	AfterIndex uint64 `json:"after_index"`
	// LastIndex, unless it is 0, is the last index that the record includes.
	LastIndex uint64   `json:"last_index,omitempty"`
	Tables    []string `json:"tables"`
}

// Environment holds what the checks need besides the records.
type Environment struct {
	Nodes []Node
	// Duration is at least the End of every record.
	Duration time.Duration
	// Isolations holds the periods in which Nodes cannot have held a lease.
	Isolations []Interval
	// Partitions holds the periods in which messages could not make a round trip between Nodes and the others.
	Partitions []Interval
	// Absences holds the periods in which Nodes may not have been members.
	Absences []Interval
	// Wipes says that the disks of Nodes were destroyed together by End. Every node held the writes acknowledged
	// before Start.
	Wipes []Interval
	// DeclaredEpochs holds the epochs whose fences awaited a node when it was declared lost, and those of earlier
	// losses. It is complete unless HasUnknownDeclarations is set.
	DeclaredEpochs         []uint64
	HasUnknownDeclarations bool
	Handovers              []Handover
	// Audits is ascending in Time.
	Audits []DiskAudit
	Losses []Loss
	// PossibleLosses holds the records that a crash alone can cause. They need no declare-lost, and excuse nothing.
	PossibleLosses []Loss
}

const environmentFileName = "environment.v2.json"

// Save writes e beside the history in directory, so that the check can be repeated.
func (e *Environment) Save(directory string) error {
	data, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, environmentFileName), data, 0o600)
}

// GetGroup returns the data nodes in the group of the node with that index.
func (e *Environment) GetGroup(index uint8) (group api.NodeSet) {
	for i, node := range e.Nodes {
		if node.Group == e.Nodes[index].Group {
			group = group.With(api.NodeID(i))
		}
	}
	return group
}

func (e *Environment) getCluster() api.NodeSet { return api.NodeSet(1)<<len(e.Nodes) - 1 }

func (e *Environment) isDeclaredLost(item Item, position api.Position) bool {
	return isInLosses(e.Losses, item, position)
}

func isInLosses(losses []Loss, item Item, position api.Position) bool {
	return slices.ContainsFunc(losses, func(loss Loss) bool {
		return loss.Epoch == position.Epoch && position.Index > loss.AfterIndex &&
			(loss.LastIndex == 0 || position.Index <= loss.LastIndex) &&
			slices.Contains(loss.Tables, Tables[item.Table].Name)
	})
}

// mayBeInherited reports whether receipt r may name a later leader than the one that accepted the write.
// That needs a scope that refers to the leader, and a write that at least half of the members at that time hold.
func (e *Environment) mayBeInherited(r *Record) bool {
	isHalfDuring := func(absence Interval) bool {
		members := e.getCluster() &^ absence.Nodes
		return absence.overlaps(r.Start, r.End) && 2*(r.ConfirmedBy&members).Count() >= members.Count()
	}
	isHalf := 2*r.ConfirmedBy.Count() >= len(e.Nodes) || slices.ContainsFunc(e.Absences, isHalfDuring)
	refersToLeader := slices.ContainsFunc(Scopes[r.Scope].Steps, func(rule Rule) bool { return rule >= AllOriginGroup })
	return refersToLeader && isHalf
}
