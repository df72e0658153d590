package sim

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// fenceHistory is what the oracle has seen of one epoch's fence.
type fenceHistory struct {
	// liftedAt is 0 while the fence stands.
	createdAt, liftedAt time.Duration
	// expiredLeader holds the index of the epoch's leader, once the fence has expired.
	expiredLeader api.NodeSet
	// expiredTables holds the tables of its ASYNC grant.
	expiredTables []api.TableID
}

// observeFences checks by the true time that no fence gives up ASYNC writes before all their tables allow it.
func (s *simulation) observeFences(state *metadata.State) {
	for epoch, history := range s.fenceHistories {
		if history.liftedAt == 0 && state.FindFence(epoch) == nil {
			history.liftedAt = s.now
			s.fenceHistories[epoch] = history
		}
	}
	for _, fence := range state.Fences {
		history, isKnown := s.fenceHistories[fence.Epoch]
		if !isKnown {
			history.createdAt = s.now
		}
		if fence.IsExpired && history.expiredLeader == 0 {
			s.countEvent("fence_expired")
			history.expiredLeader, history.expiredTables = s.checkFenceExpiry(&fence, s.now-history.createdAt)
		}
		s.fenceHistories[fence.Epoch] = history
	}
}

func (s *simulation) checkFenceExpiry(
	fence *metadata.Fence, age time.Duration,
) (leader api.NodeSet, tables []api.TableID) {
	for _, grant := range fence.Grants {
		if !grant.Rule.Async {
			continue
		}
		leader = newNodeSet(s.listMembers(func(n *node) bool { return grant.Eligible.Contains(n.slot) })...)
		tables = append(tables, grant.Tables...)
		for _, table := range s.state.Tables {
			isDue := table.DeclareLostAfter != 0 && age >= table.DeclareLostAfter-maxWallSkew
			if !isDue && slices.Contains(grant.Tables, table.ID) {
				s.fail(CheckerDurability, "the fence of epoch %d expired after %v, but table %s has DeclareLostAfter %v",
					fence.Epoch, age, table.Name, table.DeclareLostAfter)
			}
		}
	}
	return leader, tables
}

// getExpiredHolder returns write's leader if a fence has stopped awaiting it for all of write's tables, and write has
// no synchronous receipt.
func (o *oracle) getExpiredHolder(write *loggedWrite) api.NodeSet {
	for _, receipt := range write.receipts {
		if receipt.rule != "ASYNC" {
			return 0
		}
	}
	history := o.fenceHistories[write.version.Epoch]
	isAwaited := func(keyWrite logentry.Write) bool { return !slices.Contains(history.expiredTables, keyWrite.Table) }
	if slices.ContainsFunc(write.entry.Writes, isAwaited) {
		return 0
	}
	return write.holders & history.expiredLeader
}
