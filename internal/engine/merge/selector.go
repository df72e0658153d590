package merge

import (
	"cmp"
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/scope"
	"github.com/tervola/quorate/internal/storage"
)

// selector picks the entries of an orphan log that may have committed.
type selector struct {
	fence *metadata.Fence
	// aborted holds the indexes that the whole orphan log aborts or suspends. A suspended write commits only
	// once its copy is safe, and so is never an acknowledged orphan.
	aborted map[uint64]bool
	// decided holds the indexes that the whole orphan log decides.
	decided map[uint64]bool
	// abandoned holds the fence's grants under which further entries and decisions may be lost.
	abandoned []metadata.Grant
	// doubtful holds those whose decisions may be lost, if a restarted reporter has rolled back: every other node that
	// could complete the rule has lost its disk.
	doubtful []metadata.Grant
	// ruleToAbandon is the rule text of a doubtful grant which an undecided write needs. Nothing more is selected once it
	// is set.
	ruleToAbandon string
	// undeclared holds the abandoned and the doubtful grants with a lost disk that no operator has given up. ruleToAwait is
	// the rule text of one which an undecided write needs. Nothing more is selected once it is set.
	undeclared  []metadata.Grant
	ruleToAwait string
	// unverified holds those whose coverage trusts restarted nodes, whose rollback may have taken a decision. The logs that
	// meet such a grant's rule replace it. suspects holds the orphans under them that have neither, ascending.
	unverified []metadata.Grant
	suspects   []uint64
	// unproven maps each write that lacks its decision, or a write that it has read, to its dependencies.
	unproven map[uint64][]uint64
	// restarted holds the accounted nodes that may have rolled back, if they can store orphans. copyTargets holds those
	// with which an undecided orphan will meet copyRule. Nothing more is selected once it is set.
	restarted, copyTargets api.NodeSet
	copyRule               *scope.Rule
	// topologyChange is nil unless a copy can be safe without half of the data nodes of the fence's epoch. formerNodes is
	// the result of listFormerNodes. unmetRules replaces copyRule for the orphan at unmetIndex.
	topologyChange *topologyChange
	formerNodes    api.NodeSet
	unmetRules     []scope.Rule
	unmetIndex     uint64
	// lastMerged is the last orphan that any job has merged, once job.hasLastMerged.
	lastMerged uint64
	// torn holds the grants under which several torn appends may have held a decision. The logs that meet such a grant's
	// rule replace it.
	torn []metadata.Grant
	// logs says how far each reporter holds the entries of the fence's epoch.
	logs []metadata.SealedLog
	// abortedInHistory holds the epoch's aborted indexes up to the fork, ascending. A later leader may have aborted
	// an entry that orphans had read.
	abortedInHistory []uint64
	// merged holds the indexes selected so far, ascending.
	merged []uint64
	// No orphan up to skippedIndex is selected. mergedEarlier holds those that another job has merged, ascending.
	skippedIndex  uint64
	mergedEarlier []uint64
	// mergedUndecided holds those of merged that have neither a decision nor a proof.
	mergedUndecided []uint64
	// unfenced holds the orphans that change no fenced table, ascending. It is set only for Fence.HasPendingLoss.
	unfenced []uint64
	// dropped holds the orphaned writes that are neither aborted nor selected, ascending. It is set only for a
	// metadata.Fence.LogCheck with tables.
	dropped []uint64
}

func newSelector(fence *metadata.Fence) selector {
	return selector{
		fence: fence, aborted: map[uint64]bool{}, decided: map[uint64]bool{}, unproven: map[uint64][]uint64{},
	}
}

// listAbortedInHistory reads selector.abortedInHistory from a store that has applied the fork.
func listAbortedInHistory(store storage.Store, history metadata.History, fence *metadata.Fence) ([]uint64, error) {
	offset := slices.IndexFunc(history, func(start metadata.EpochStart) bool { return start.Epoch == fence.Epoch })
	if offset < 0 {
		return nil, nil
	}
	skipped, err := store.ListAborted(history[offset].FirstIndex, fence.AfterIndex)
	aborted := slices.DeleteFunc(skipped, func(index uint64) bool {
		resumeIndex, readErr := store.GetMergedIndex(api.Position{Epoch: fence.Epoch, Index: index})
		err = cmp.Or(err, readErr)
		return resumeIndex != 0
	})
	return aborted, err
}

// ConvertOrphans merges offline: it calls emit with each entry that merges an orphan behind fence, and with
// whether that lacks its decision. It calls scan twice, and scan visits every frame of the orphan log in order.
// With fence.HasPendingLoss, it returns the writes up to lastIndex that it has left out.
func ConvertOrphans(
	store storage.Store, history metadata.History, fence *metadata.Fence, lastIndex uint64,
	scan func(visit func(*logentry.Frame) error) error, emit func(merged *logentry.Entry, isUndecided bool) error,
) (dropped metadata.IndexRuns, _ error) {
	aborted, err := listAbortedInHistory(store, history, fence)
	if err != nil {
		return dropped, err
	}
	s := newSelector(fence)
	s.abortedInHistory = aborted
	s.abandoned = fence.Grants
	if err := scan(func(frame *logentry.Frame) error {
		s.recordHeader(frame)
		return nil
	}); err != nil {
		return dropped, err
	}
	err = scan(func(frame *logentry.Frame) error {
		return s.convertFrame(frame, func(merged *logentry.Entry) error {
			_, isUndecided := slices.BinarySearch(s.mergedUndecided, merged.Version.Index)
			return emit(merged, isUndecided)
		})
	})
	if err != nil || !fence.HasPendingLoss {
		return dropped, err
	}
	merged, err := listMerged(store, fence, lastIndex)
	return s.listDropped(nil, lastIndex, merged), err
}

func (s *selector) recordHeader(frame *logentry.Frame) {
	for _, index := range frame.Decided {
		s.decided[index] = true
	}
	for _, index := range frame.ListSkipped() {
		s.aborted[index] = true
	}
}

func (s *selector) convertFrame(frame *logentry.Frame, emit func(*logentry.Entry) error) error {
	orphans, err := frame.DecodeEntries()
	for offset := 0; err == nil && offset < len(orphans); offset++ {
		if merged := s.convert(frame.FirstIndex+uint64(offset), &orphans[offset]); merged != nil {
			err = emit(merged)
		}
	}
	return err
}

// convert returns the entry that merges the orphan at index, or nil if the orphan cannot have committed.
// It is called in index order.
func (s *selector) convert(index uint64, orphan *logentry.Entry) *logentry.Entry {
	s.recordUnfenced(index, orphan)
	if orphan.Kind != logentry.KindWrite || index <= max(s.fence.AfterIndex, s.skippedIndex) {
		return nil
	}
	merged := s.selectCopy(logentry.KindMerged, index, orphan)
	if merged == nil {
		s.recordDropped(index, orphan)
	}
	return merged
}

// selectCopy returns a copy of the write at index if it may have committed, and otherwise nil.
func (s *selector) selectCopy(kind logentry.Kind, index uint64, write *logentry.Entry) *logentry.Entry {
	if s.aborted[index] || !HasGrantFor(s.fence.Grants, write) {
		return nil
	}
	if kind == logentry.KindMerged && s.ruleToAwait == "" && s.ruleToAbandon == "" {
		s.findCopyTargets(index, write)
	}
	if s.copyTargets != 0 {
		return nil
	}
	s.findRuleToAwait(index, write)
	s.findRuleToAbandon(index, write)
	if s.ruleToAwait != "" || s.ruleToAbandon != "" {
		return nil
	}
	if s.lacksDecision(index, write) {
		if kind == logentry.KindMerged && HasGrantFor(s.unverified, write) {
			s.suspects = append(s.suspects, index)
		}
		s.unproven[index] = write.Dependencies
		return nil
	}
	for _, dependency := range write.Dependencies {
		_, isMerged := slices.BinarySearch(s.merged, dependency)
		_, isAborted := slices.BinarySearch(s.abortedInHistory, dependency)
		_, wasMerged := slices.BinarySearch(s.mergedEarlier, dependency)
		if !isMerged && !wasMerged && (isAborted || dependency > s.fence.AfterIndex) {
			s.unproven[index] = write.Dependencies
			return nil
		}
	}
	var unmetRules []scope.Rule
	if kind == logentry.KindMerged {
		unmetRules = s.listUnmetRules(index, write)
	}
	if targets := findFormerTargets(unmetRules, findHolders(index, s.logs), s.formerNodes); targets != 0 {
		s.copyTargets, s.unmetRules, s.unmetIndex = targets, unmetRules, index
		return nil
	}
	s.merged = append(s.merged, index)
	if s.isUndecided(index, write) || unmetRules != nil {
		s.mergedUndecided = append(s.mergedUndecided, index)
	}
	return new(logentry.NewCopy(kind, write, api.Position{Epoch: s.fence.Epoch, Index: index}))
}

// lacksDecision reports whether the write at index needs a decision that no acknowledgement can have rested on.
func (s *selector) lacksDecision(index uint64, write *logentry.Entry) bool {
	return s.isUndecided(index, write) && !HasGrantFor(s.abandoned, write)
}

func (s *selector) isUndecided(index uint64, write *logentry.Entry) bool {
	isMet := func(grant metadata.Grant) bool {
		return HasGrantFor([]metadata.Grant{grant}, write) && grant.Rule.IsMetBy(findHolders(index, s.logs))
	}
	return write.NeedsDecision && !s.decided[index] && !IsProven(write.Proof, index, s.logs) &&
		!slices.ContainsFunc(s.torn, isMet) && !slices.ContainsFunc(s.unverified, isMet)
}

// findRuleToAbandon keeps an undecided write that may have been acknowledged, at the price of a loss record. The fence
// must record that before the write is merged, because another leader may lift it.
func (s *selector) findRuleToAbandon(index uint64, write *logentry.Entry) {
	for i := 0; i < len(s.doubtful) && s.ruleToAbandon == "" && s.lacksDecision(index, write); i++ {
		if HasGrantFor(s.doubtful[i:i+1], write) {
			s.ruleToAbandon = s.doubtful[i].Rule.Text
		}
	}
}
