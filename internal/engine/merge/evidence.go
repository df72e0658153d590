package merge

import (
	"slices"
	"time"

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
		return isForStep && !slices.ContainsFunc(write.Writes, isUnlisted)
	})
}

// ProofTimeout limits the wait for an uncertain log to complete a proof. Its node has just reported.
const ProofTimeout = time.Second

// EvaluateProof reports whether the logs that reach index prove that the write there has met a step. It must then
// commit without its decision, because one rollback can destroy the only copy of that. The rollback may have taken
// the node's copy of the write too, so isPending says that the proof will hold once the uncertain logs reach index.
func EvaluateProof(proof *logentry.Proof, index uint64, logs []metadata.SealedLog) (isProven, isPending bool) {
	var holders, uncertain api.NodeSet
	for _, log := range logs {
		if log.LastIndex >= index {
			holders = holders.With(log.Node)
		} else if log.Uncertain {
			uncertain = uncertain.With(log.Node)
		}
	}
	isProven = proof.IsMetBy(holders)
	return isProven, !isProven && proof.IsMetBy(holders|uncertain)
}
