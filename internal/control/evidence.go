package control

import (
	"errors"
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/metadata"
)

// An old image shows that a node's disk has rolled back, so the files that follow it may be an image too, even if no
// stamp refutes them. The node cannot keep that evidence: its disk may be wiped or overwritten before it joins. So each
// member stores what a stamp query proves, and gives it to the node's later processes in its answers. Their files then
// account for no replaced incarnation, and their uncertain reports lead to a loss record.
//
// A query with an earlier stamp may be a delayed one, from a process that has since passed its check. That process
// started from the last stamp of a Run. So the query is proof only if that Run has a later stamp, or if its sender has
// failed the check. The sender repeats it in phaseRejected until a member has stored the evidence.

// openEpoch is rollbackEvidence.Epoch until the member hears a leader, because its own State may be outdated.
const openEpoch = math.MaxUint64

// rollbackEvidence says that a node has started from an old image or a damaged log. The zero value means none.
type rollbackEvidence struct {
	// Run is the highest that the member knew of that incarnation.
	Run uint64
	// Epoch is the last one whose confirmations the node may have lost.
	Epoch uint64
}

func (e *rollbackEvidence) merge(other rollbackEvidence) {
	e.Run = max(e.Run, other.Run)
	e.Epoch = max(e.Epoch, other.Epoch)
}

// refutes reports whether the files with stamp precede the rollback.
func (e *rollbackEvidence) refutes(stamp metadata.Stamp) bool {
	return stamp.Run != 0 && stamp.Run <= e.Run && stamp.GetIncarnation() == e.Run>>metadata.RunTimeBits
}

type evidenceTable [api.MaxMembers]rollbackEvidence

// appendTo appends a count and the nonzero elements.
func (t *evidenceTable) appendTo(buffer []byte) []byte {
	countOffset := len(buffer)
	buffer = append(buffer, 0)
	for node, evidence := range t {
		if evidence.Run != 0 {
			buffer = appendUints(append(buffer, byte(node)), evidence.Run, evidence.Epoch)
			buffer[countOffset]++
		}
	}
	return buffer
}

func (t *evidenceTable) decode(reader *wire.Reader) {
	for range reader.Count(3) {
		evidence := &t[readNode(reader)]
		readUints(reader, &evidence.Run, &evidence.Epoch)
	}
}

// closeEpochs replaces each openEpoch with epoch, whose leader a majority is answering.
func (t *evidenceTable) closeEpochs(epoch uint64) {
	for node := range t {
		if t[node].Epoch == openEpoch {
			t[node].Epoch = epoch
		}
	}
}

// checkQuery is what a starting process tells the members about its files. It is zero once the process has a Run.
type checkQuery struct {
	// FoundStamp is the stamp with which the process started, or Config.InheritedStamp.
	FoundStamp metadata.Stamp `json:",omitzero"`
	// IsRejected says that no Run follows FoundStamp.
	IsRejected bool `json:",omitempty"`
	// DamagedIncarnation, unless 0, has lost a part of its log to damage or an old image.
	DamagedIncarnation uint64 `json:",omitempty"`
}

// newJoinQuery returns the checkQuery of a process without control records.
func newJoinQuery(config *Config) checkQuery {
	query := checkQuery{FoundStamp: config.InheritedStamp, IsRejected: true}
	// An inherited stamp is later than the damage, so an earlier join has reported that.
	if query.FoundStamp.Run == 0 {
		query.DamagedIncarnation = config.DamagedIncarnation
	}
	return query
}

func (q *checkQuery) markRejected(incarnation uint64, reason error) {
	q.IsRejected = true
	if !errors.Is(reason, ErrReplaced) {
		q.DamagedIncarnation = incarnation
	}
}

// recordEvidence stores what the query with nonce proves about node, and reports whether that is durable.
func (s *stampStore) recordEvidence(node api.NodeID, nonce uint64, query *checkQuery) (isDurable bool) {
	run := s.findRefutedRun(node, query)
	if run == 0 {
		return true
	}
	if s.evidenceNonces[node] != nonce {
		s.evidenceNonces[node] = nonce
		s.knownEvidence[node].merge(rollbackEvidence{Run: run, Epoch: openEpoch})
		s.host.CountEvent("rollback_evidence_recorded")
	}
	return s.stored.evidence[node] == s.knownEvidence[node]
}

// findRefutedRun returns rollbackEvidence.Run, or 0 if query proves no rollback.
func (s *stampStore) findRefutedRun(node api.NodeID, query *checkQuery) uint64 {
	if damaged := query.DamagedIncarnation; damaged != 0 {
		return max(s.findLastStamp(node, damaged).Run, damaged<<metadata.RunTimeBits)
	}
	found := query.FoundStamp
	last := s.findLastStamp(node, found.GetIncarnation())
	mayBeDelayed := !query.IsRejected && found.Run != last.Run
	if mayBeDelayed || !found.Less(last) {
		return 0
	}
	return last.Run
}

// findLastStamp returns the highest known stamp of node's incarnation, or the zero Stamp.
func (s *stampStore) findLastStamp(node api.NodeID, incarnation uint64) (last metadata.Stamp) {
	stamps := []metadata.Stamp{s.known[node]}
	if state := s.latest.State; state != nil && state.GetMember(node) != nil {
		stamps = append(stamps, state.GetMember(node).Predecessor.Stamp)
		for _, fence := range state.Fences {
			stamps = append(stamps, fence.Predecessors[node].Stamp)
		}
	}
	for _, stamp := range stamps {
		if stamp.GetIncarnation() == incarnation && last.Less(stamp) {
			last = stamp
		}
	}
	return last
}

// getDamagedIncarnation returns JoinRequest.DamagedIncarnation.
func (c *diskCheck) getDamagedIncarnation() uint64 {
	if c.evidence.refutes(c.config.InheritedStamp) {
		return c.config.InheritedStamp.GetIncarnation()
	}
	return c.config.DamagedIncarnation
}

// mayLackOrphans reports whether the evidence against this node concerns an epoch that has a fence, or may get one.
func (c *diskCheck) mayLackOrphans(state *metadata.State) bool {
	epochs := state.ListOrphanEpochs()
	return len(epochs) > 0 && epochs[0] <= c.evidence.Epoch
}
