package control

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// raftPosition is the term and index of a Raft entry.
type raftPosition struct{ Term, Index uint64 }

// isBefore orders logs by their last entries, as a Raft election does.
func (p raftPosition) isBefore(other raftPosition) bool {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index)) < 0
}

func (r *raftRecord) getLastPosition() raftPosition {
	if len(r.entries) == 0 {
		return raftPosition{r.snapshotTerm, r.snapshotIndex}
	}
	last := r.entries[len(r.entries)-1]
	return raftPosition{last.GetTerm(), last.GetIndex()}
}

// voterSet holds the Raft voters after the entry at Index.
type voterSet struct {
	Index  uint64
	Voters api.NodeSet
}

// checkAnswer is what a member tells a starting node, besides its stamps.
type checkAnswer struct {
	// Membership is set if it is later than the starting node's.
	Membership *metadata.Membership `json:"Roster,omitempty"`
	// RecordedRun is the starting node's highest Run on the member's disk.
	RecordedRun   uint64
	Term          uint64
	Last, Applied raftPosition
	// VoterSets holds the voters at Applied, and after each later entry that changes them. Such an entry may
	// have committed without this member's knowledge.
	VoterSets []voterSet `json:"Memberships"`
	// Evidence concerns the starting node. HasRecordedRejection says that the member's disk holds all that a query
	// with IsRejected has proved.
	Evidence             rollbackEvidence `json:",omitzero"`
	HasRecordedRejection bool             `json:",omitempty"`

	receivedAt host.Time
}

// isEmpty reports whether the member has lost its disk, and has no control log yet.
func (a *checkAnswer) isEmpty() bool { return len(a.VoterSets) == 0 }

// buildOwnAnswer returns this node's answer, without the fields that depend on the recipient. A rejected disk is empty.
func (c *diskCheck) buildOwnAnswer() *checkAnswer {
	if c.rejection != nil {
		return &checkAnswer{}
	}
	return c.group.describeLog()
}

// describeLog returns the positions and the memberships of the Raft log.
func (g *raftGroup) describeLog() *checkAnswer {
	log := g.log
	if g.latest.State == nil {
		return &checkAnswer{}
	}
	answer := &checkAnswer{
		Term: log.term, Last: log.getLastPosition(), Applied: log.getAppliedPosition(),
		VoterSets: []voterSet{{log.appliedIndex, g.latest.State.GetVoters()}},
	}
	if answer.Last.Index <= log.appliedIndex {
		return answer
	}
	entries, err := log.Entries(log.appliedIndex+1, answer.Last.Index+1, math.MaxUint64)
	g.failOnError(err)
	if !slices.ContainsFunc(entries, func(entry *raftpb.Entry) bool { return entry.GetType() == raftpb.EntryConfChange }) {
		return answer
	}
	pending := g.latest
	for _, entry := range entries {
		p, err := decodeProposal(entry)
		g.failOnError(err)
		if p == nil {
			continue
		}
		pending = pending.ApplyProposal(p)
		if p.ChangesVoters() {
			answer.VoterSets = append(answer.VoterSets, voterSet{entry.GetIndex(), pending.State.GetVoters()})
		}
	}
	return answer
}

// answerSet holds the latest answer of each member; nil before the first.
type answerSet [api.MaxMembers]*checkAnswer

func (s *answerSet) selectNodes(matches func(*checkAnswer) bool) (nodes api.NodeSet) {
	for node, answer := range s {
		if answer != nil && matches(answer) {
			nodes = nodes.With(api.NodeID(node))
		}
	}
	return nodes
}

// getLatestApplied returns the last position that any answer proves to be committed.
func (s *answerSet) getLatestApplied() (latest raftPosition) {
	for _, answer := range s {
		if answer != nil && latest.isBefore(answer.Applied) {
			latest = answer.Applied
		}
	}
	return latest
}

func (s *answerSet) getHighestTerm() (term uint64) {
	for _, answer := range s {
		if answer != nil {
			term = max(term, answer.Term)
		}
	}
	return term
}

// listVoterSets returns the latest voters that are known to be committed, and all that may have followed them.
// Earlier memberships are omitted: whatever they committed precedes getLatestApplied.
func (s *answerSet) listVoterSets(own *checkAnswer) (voterSets []api.NodeSet) {
	committedIndex := max(s.getLatestApplied().Index, own.Applied.Index)
	for _, answer := range append(s[:], own) {
		if answer == nil {
			continue
		}
		for _, listed := range answer.VoterSets {
			if listed.Index >= committedIndex && !slices.Contains(voterSets, listed.Voters) {
				voterSets = append(voterSets, listed.Voters)
			}
		}
	}
	return voterSets
}

// isDecisive reports whether peers, which excludes self, has a node in every majority of each membership.
// If self is the only voter, no peer can know anything, and the empty set is decisive.
func isDecisive(peers api.NodeSet, self api.NodeID, voterSets []api.NodeSet) bool {
	return !slices.ContainsFunc(voterSets, func(voters api.NodeSet) bool {
		rest := voters &^ peers
		return rest.Without(self) != 0 && metadata.ContainsMajority(rest, voters)
	})
}
