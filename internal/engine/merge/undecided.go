package merge

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// An intent without a decision may have been acknowledged by nodes that have since rolled back, or it may never have
// met a step. No report tells the two apart, so the fence awaits those nodes. Once they have caught up, the write has
// met the step in either case. If one is declared lost instead, its grant is abandoned. Both commit the write.

// listUndecided follows the job's first pass.
func (j *job) listUndecided() []storage.Intent {
	return slices.DeleteFunc(slices.Clone(j.intents), func(intent storage.Intent) bool {
		return j.decided[intent.Index] || j.aborted[intent.Index]
	})
}

// findAwaitedProvers returns the nodes that must catch up before the undecided intents of fence can be resolved.
func (m *Merger) findAwaitedProvers(
	fence *metadata.Fence, abandoned []metadata.Grant, logs []metadata.SealedLog,
) (awaited api.NodeSet) {
	// A torn append abandons a grant too, but its node can still catch up.
	declared := slices.DeleteFunc(slices.Clone(abandoned), func(grant metadata.Grant) bool {
		return grant.Eligible&getDeclaredNodes(fence) == 0
	})
	undecided := m.resolutions[fence.Epoch].undecided
	if len(undecided) == 0 {
		return 0
	}
	coverage := m.describeCoverage(fence)
	unverified := append(fence.ListUnverifiedGrants(coverage), m.resolutions[fence.Epoch].gapGrants...)
	restarted := coverage.Accounted & coverage.Uncertain
	for _, intent := range undecided {
		if HasGrantFor(declared, intent.Entry) {
			continue
		}
		awaited |= findAwaitedGroup(intent, logs, unverified, restarted)
		for i := range fence.Grants {
			if HasGrantFor(fence.Grants[i:i+1], intent.Entry) {
				awaited |= FindAwaitedProvers(intent.Entry.Proof, intent.Index, logs, fence.Grants[i].FindSoleHolders())
			}
		}
	}
	return awaited
}

// findAwaitedGroup returns those of restarted with which intent will meet one of unverified, unless logs already do.
func findAwaitedGroup(
	intent storage.Intent, logs []metadata.SealedLog, unverified []metadata.Grant, restarted api.NodeSet,
) (awaited api.NodeSet) {
	if IsProven(intent.Entry.Proof, intent.Index, logs) {
		return 0
	}
	holders := findHolders(intent.Index, logs)
	for i := range unverified {
		switch grant := &unverified[i]; {
		case !HasGrantFor(unverified[i:i+1], intent.Entry):
		case grant.Rule.IsMetBy(holders):
			return 0
		case grant.Rule.IsMetBy(holders | grant.Eligible&restarted):
			awaited |= grant.Eligible & restarted &^ holders
		}
	}
	return awaited
}
