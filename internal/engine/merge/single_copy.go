package merge

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// findAwaitedCopiers returns the node that must store the merged entries before fence lifts. With two data nodes they
// can be safe on the leader alone. The lift deletes the orphan logs, so one rollback would then lose them. An expired
// fence has given up only the writes that no node has offered.
func (m *Merger) findAwaitedCopiers(j *job, fence *metadata.Fence) (awaited api.NodeSet) {
	// An earlier leader's merged entries precede the epoch's first entry.
	startIndex := m.state.History[len(m.state.History)-1].FirstIndex
	if m.GetRedundantIndex() >= max(m.lastAppendedIndex, startIndex) {
		return 0
	}
	hasOrphans := max(j.lastIndex, j.lastMerged) > fence.AfterIndex
	for _, grant := range fence.Grants {
		if hasOrphans || !grant.Rule.Async || !fence.IsExpired {
			awaited |= grant.Eligible &^ fence.Lost
		}
	}
	if hasOrphans {
		awaited |= m.state.GetCaughtUpReplicas()
	}
	return awaited.Without(m.state.Leader) & m.state.GetVotingReplicas()
}
