package commit

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/metadata"
)

// HasRevocable reports whether a successor may abort one of dependencies.
func HasRevocable(dependencies []*Transaction) bool {
	return slices.ContainsFunc(dependencies, func(dependency *Transaction) bool { return dependency.isRevocable })
}

// Inheritance finds the writes that a new leader must not commit: those that lack their decision, and whatever read
// them. It aborts them, unless the decision may be behind a fence. Then it suspends them, and the merge decides.
type Inheritance struct {
	fence *metadata.Fence
	logs  []metadata.SealedLog
	// soleHolders holds the nodes that meet an earlier epoch's log grant alone: one half of two data nodes.
	soleHolders api.NodeSet
	// assumesProofs and assumesFence replace what the state no longer has. See AssumeLostEvidence.
	assumesProofs, assumesFence bool
	// epoch is read from the last frame added.
	epoch   uint64
	decoder logentry.Decoder
	// candidates holds, in index order, the entries that need a decision or have dependencies.
	candidates       []inheritedEntry
	decided, skipped map[uint64]bool
}

type inheritedEntry struct {
	index                   uint64
	needsDecision, isFenced bool
	dependencies            []uint64
	proof                   *logentry.Proof
}

// NewInheritance returns an Inheritance without frames, for the last failover in state and a log that ends in
// lastEpoch. Only that epoch's fence matters, since its first frame has resolved the earlier epochs.
func NewInheritance(state *metadata.State, lastEpoch uint64) *Inheritance {
	h := &Inheritance{
		fence: state.FindFence(lastEpoch), logs: slices.Concat(state.SealedLogs, state.EarlierLogs),
		decided: map[uint64]bool{}, skipped: map[uint64]bool{},
	}
	for _, open := range state.Grants {
		if open.IsLogGrant() && open.Epoch < state.Epoch {
			h.soleHolders |= open.FindSoleHolders()
		}
	}
	return h
}

// AssumeLostEvidence precedes AddFrame in a recovery whose state has closed the grants of the log's last epoch. That state
// no longer shows which proofs were met, so each counts as met. If lacksFence is set, a fence on any weak rule may have lifted.
func (h *Inheritance) AssumeLostEvidence(lacksFence bool) {
	h.assumesProofs, h.assumesFence = true, lacksFence
}

// AddFrame examines the frame that follows the last one added. The caller adds the frames above its commit index.
func (h *Inheritance) AddFrame(frame *logentry.Frame) error {
	if frame.Epoch != h.epoch {
		// This frame's leader has resolved the earlier entries, and has committed those that it does not skip.
		h.epoch = frame.Epoch
		h.candidates = nil
	}
	for _, index := range frame.ListSkipped() {
		h.skipped[index] = true
	}
	for _, index := range frame.Decided {
		h.decided[index] = true
	}
	entries, err := h.decoder.Decode(frame)
	for offset := range entries {
		if inherited := &entries[offset]; inherited.NeedsDecision || len(inherited.Dependencies) > 0 {
			h.candidates = append(h.candidates, inheritedEntry{
				index: frame.FirstIndex + uint64(offset), dependencies: inherited.Dependencies, proof: inherited.Proof,
				needsDecision: inherited.NeedsDecision,
				isFenced: (h.assumesFence && len(inherited.WeakRules) > 0) ||
					(h.fence != nil && merge.HasGrantFor(h.fence.Grants, inherited)),
			})
		}
	}
	return err
}

// UpdateLogs records how far the reporters have caught up since the failover.
func (h *Inheritance) UpdateLogs(durable *api.NodeIndexes) {
	for i := range h.logs {
		h.logs[i].LastIndex = max(h.logs[i].LastIndex, durable[h.logs[i].Node])
	}
}

// FindAwaited returns the nodes that must catch up before the epoch starts. Each may have lost a decision that was
// safe, on which any table and any later entry may depend. The failover could not have done without them either.
func (h *Inheritance) FindAwaited() (awaited api.NodeSet) {
	for i := range h.candidates {
		awaited |= h.findAwaitedProvers(&h.candidates[i])
	}
	return awaited
}

func (h *Inheritance) findAwaitedProvers(candidate *inheritedEntry) api.NodeSet {
	if h.decided[candidate.index] || h.skipped[candidate.index] {
		return 0
	}
	return merge.FindAwaitedProvers(candidate.proof, candidate.index, h.logs, h.soleHolders)
}

// ListRevoked returns the indexes to abort and those to suspend, each ascending. It keeps the writes that
// FindAwaited waits for, so only a recovery, which gives up the awaited nodes, may call it earlier.
func (h *Inheritance) ListRevoked() (aborted, suspended []uint64) {
	for _, candidate := range h.candidates {
		isProven := merge.IsProven(candidate.proof, candidate.index, h.logs) || h.findAwaitedProvers(&candidate) != 0 ||
			(h.assumesProofs && candidate.proof != nil)
		isUndecided := candidate.needsDecision && !h.decided[candidate.index]
		// A proof shows only that the write has met a step. It commits no earlier than the writes that it has read.
		isInDoubt := (isUndecided && !isProven) || candidate.dependsOnAny(suspended)
		switch {
		case h.skipped[candidate.index]:
		case candidate.dependsOnAny(aborted):
			aborted = append(aborted, candidate.index)
		case isInDoubt && isUndecided && candidate.isFenced:
			suspended = append(suspended, candidate.index)
		case isInDoubt:
			aborted = append(aborted, candidate.index)
		}
	}
	return aborted, suspended
}

func (e *inheritedEntry) dependsOnAny(sortedIndexes []uint64) bool {
	return slices.ContainsFunc(e.dependencies, func(index uint64) bool {
		_, isFound := slices.BinarySearch(sortedIndexes, index)
		return isFound
	})
}
