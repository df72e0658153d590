package replication

import (
	"math"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
)

// Every node keeps the log that an absent member lacks, so every node must know where each member's log ends. The leader
// reports that for the members that it has heard in its epoch. For the others a node keeps its last report, and before
// the first it assumes that they need its whole log. So neither a failover nor a restart releases any of it. See
// journal/log-for-absent-members.md.

// MemberIndex says that Node needs no entry up to Index.
type MemberIndex struct {
	Node  api.NodeID
	Index uint64
}

func appendMemberIndexes(buffer []byte, indexes []MemberIndex) []byte {
	for _, member := range indexes {
		buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(member.Node)), member.Index)
	}
	return buffer
}

// readMemberIndexes reads to the end of the message.
func readMemberIndexes(reader *wire.Reader) (indexes []MemberIndex) {
	for reader.Len() > 0 && len(indexes) < api.MaxMembers {
		indexes = append(indexes, MemberIndex{readNode(reader), reader.Uint()})
	}
	return indexes
}

// listMemberIndexes returns Directive.MemberIndexes for r, and records them in the leader's own Log.
func (p *Progress) listMemberIndexes(now host.Time, r *replica) (indexes []MemberIndex) {
	if now < r.memberIndexesDueAt || p.state.GetClusterVersion() < api.ClusterVersion6 {
		return nil
	}
	r.memberIndexesDueAt = now + trimInterval
	for node := range p.recipients.All() {
		if p.states.WasHeard(node) {
			// A later leader may have the member truncate the entries that are not committed.
			indexes = append(indexes, MemberIndex{node, min(p.replicas[node].Durable, p.log.CommitIndex)})
		}
	}
	p.log.recordMemberIndexes(indexes)
	return indexes
}

func (l *Log) recordMemberIndexes(indexes []MemberIndex) {
	for _, member := range indexes {
		l.memberIndexes[member.Node] = member.Index
	}
}

// selectServable returns those of members whose next entry has not been trimmed. The others need a checkpoint.
func (l *Log) selectServable(members api.NodeSet) api.NodeSet {
	for node := range members.All() {
		if l.memberIndexes[node] < l.Base.Index {
			members = members.Without(node)
		}
	}
	return members
}

// findLowestMemberIndex returns math.MaxUint64 if members is empty.
func (l *Log) findLowestMemberIndex(members api.NodeSet) uint64 {
	index := uint64(math.MaxUint64)
	for node := range members.All() {
		index = min(index, l.memberIndexes[node])
	}
	return index
}
