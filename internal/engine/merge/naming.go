package merge

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A write that is merged without a decision may never have met its floor, so the loss record must name it. A later leader
// could not: the copy has replaced the intent, and the orphan log may be gone. So the fence names such a write before its
// copy is logged, and the copies that follow wait with it. If the job ends in between and no other merges that write, the
// lift withdraws the name.

// appendCopy logs entry, which the job has just selected, or adds it to j.heldCopies.
func (m *Merger) appendCopy(j *job, entry *logentry.Entry) {
	if len(j.mergedUndecided) > j.namedCount {
		j.heldCopies = append(j.heldCopies, entry)
		return
	}
	r := m.resolutions[j.fence.Epoch]
	if entry.Kind == logentry.KindResumed {
		r.resumed = append(r.resumed, entry.Version.Index)
	}
	m.lastAppendedIndex = m.appendEntry(entry)
	j.loggedIndex, r.loggedIndex = m.lastAppendedIndex, m.lastAppendedIndex
}

// releaseCopies empties j.heldCopies and reports true, unless fence has yet to name one of them. It then proposes that.
func (m *Merger) releaseCopies(now host.Time, fence *metadata.Fence, j *job) (isReleased bool) {
	copies, count := j.heldCopies, len(j.mergedUndecided)
	if len(copies) == 0 || j.isOutdated {
		j.heldCopies = nil
		return true
	}
	writes := metadata.UndecidedWrites{Indexes: j.mergedUndecided[:min(count, metadata.MaxUndecidedIndexes)], Count: count}
	if fence.LogCheck != nil { // The fence has begun under api.ClusterVersion6.
		writes.IntentCount, _ = slices.BinarySearch(j.mergedUndecided, fence.AfterIndex+1)
	}
	if !fence.Undecided.Includes(writes) {
		if now >= j.undecidedRetryAt {
			j.undecidedRetryAt = now + liftRetryInterval
			command := &metadata.AddUndecided{FenceEpoch: fence.Epoch, UndecidedWrites: writes}
			m.link.ProposeAsLeader(metadata.LeaderCommand{Epoch: m.state.Epoch, AddUndecided: command})
		}
		return false
	}
	j.heldCopies, j.namedCount, j.undecidedRetryAt = nil, count, 0
	for _, entry := range copies {
		m.appendCopy(j, entry)
	}
	return true
}

// listUnmerged follows the job's second pass. It returns the indexes of fence.Undecided that have no copy.
func (j *job) listUnmerged(fence *metadata.Fence) (unmerged []uint64) {
	for _, index := range fence.Undecided.Indexes {
		_, isMerged := slices.BinarySearch(j.merged, index)
		if _, wasMerged := slices.BinarySearch(j.undecidedAtStart, index); !isMerged && !wasMerged {
			unmerged = append(unmerged, index)
		}
	}
	return unmerged
}

// hasUndecidedCopy follows the job's second pass. It reports whether any job has merged a write without a decision.
func (j *job) hasUndecidedCopy(fence *metadata.Fence) bool {
	return fence.Undecided.Count > len(j.listUnmerged(fence))
}

// listMergedUndecided returns the indexes of fence.Undecided of which store has a copy. It blocks.
func listMergedUndecided(store metadata.MarkerStore, fence *metadata.Fence) (merged []uint64, _ error) {
	for _, index := range fence.Undecided.Indexes {
		copyIndex, err := store.GetMergedIndex(api.Position{Epoch: fence.Epoch, Index: index})
		if err != nil {
			return nil, err
		}
		if copyIndex != 0 {
			merged = append(merged, index)
		}
	}
	return merged, nil
}
