package control

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/entry"
)

// HasGrantFor reports whether one of the fence's grants is for one of write's steps and lists all its tables.
// A transaction that writes nothing never uses a table grant.
func (f *Fence) HasGrantFor(write *entry.Entry) bool {
	return slices.ContainsFunc(f.Grants, func(grant Grant) bool { return grant.isFor(write) })
}

func (g *Grant) isFor(write *entry.Entry) bool {
	isUnlisted := func(keyWrite entry.Write) bool { return !slices.Contains(g.Tables, keyWrite.Table) }
	isForStep := slices.Contains(write.WeakRules, g.Rule.Fingerprint())
	return len(write.Writes) > 0 && isForStep && !slices.ContainsFunc(write.Writes, isUnlisted)
}

// Holdings says how far the logs of some nodes reach within one epoch.
type Holdings struct {
	// Grants holds that epoch's grants.
	Grants []Grant
	Logs   []SealedLog
}

// ReplacesDecision reports whether one node that holds the write at index meets a grant for it alone. The write has
// then met a step. It must commit without its decision, because one rollback can destroy the only copy of that.
func (h *Holdings) ReplacesDecision(index uint64, write *entry.Entry) bool {
	return slices.ContainsFunc(h.Grants, func(grant Grant) bool {
		return grant.isFor(write) && slices.ContainsFunc(h.Logs, func(log SealedLog) bool {
			return log.LastIndex >= index && grant.Rule.IsMetBy(grant.Eligible&api.NodeSet(0).With(log.Node))
		})
	})
}

// GetSealedHoldings returns what the last failover knows of epoch, while that epoch's grants are open.
func (s *State) GetSealedHoldings(epoch uint64) Holdings {
	grants := slices.DeleteFunc(slices.Clone(s.Grants), func(grant Grant) bool { return grant.Epoch != epoch })
	return Holdings{Grants: grants, Logs: s.SealedLogs}
}
