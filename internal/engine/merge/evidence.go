package merge

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// HasGrantFor reports whether one of grants is for one of write's steps and lists all its tables.
// A transaction that writes nothing never uses a table grant.
func HasGrantFor(grants []metadata.Grant, write *logentry.Entry) bool {
	return len(write.Writes) > 0 && slices.ContainsFunc(grants, func(grant metadata.Grant) bool {
		isUnlisted := func(keyWrite logentry.Write) bool { return !slices.Contains(grant.Tables, keyWrite.Table) }
		isForStep := slices.Contains(write.WeakRules, grant.Rule.Fingerprint())
		return isForStep && !slices.ContainsFunc(write.ListRowWrites(), isUnlisted)
	})
}

// IsProven reports whether the logs that reach index prove that the write there has met a step. It must then commit
// without its decision, because one rollback can destroy the only copy of that.
func IsProven(proof *logentry.Proof, index uint64, logs []metadata.SealedLog) bool {
	return proof.IsMetBy(findHolders(index, logs))
}

// FindAwaitedProvers returns those of soleHolders that will prove the write at index by catching up. Each of them may
// have lost the write in the rollback that took its decision, so the write must not be aborted.
func FindAwaitedProvers(
	proof *logentry.Proof, index uint64, logs []metadata.SealedLog, soleHolders api.NodeSet,
) (awaited api.NodeSet) {
	holders := findHolders(index, logs)
	if proof.IsMetBy(holders) {
		return 0
	}
	for _, log := range logs {
		if log.Uncertain && soleHolders.Contains(log.Node) && proof.IsMetBy(holders.With(log.Node)) {
			awaited = awaited.With(log.Node)
		}
	}
	return awaited
}

func findHolders(index uint64, logs []metadata.SealedLog) (holders api.NodeSet) {
	for _, log := range logs {
		if log.LastIndex >= index {
			holders = holders.With(log.Node)
		}
	}
	return holders
}
