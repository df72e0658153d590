package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// stampSpread follows the leader's stamps to the members' disks. A stamp reveals a shorter log by itself, but an image
// has an earlier stamp too. Only the members can refute that, and only if their own restarts do not lose the stamp.
type stampSpread struct {
	// pending holds the stamps of this epoch that no majority has stored yet, oldest first.
	pending []pendingStamp
	// logIndex is metadata.View.StampedIndex.
	logIndex uint64
}

type pendingStamp struct {
	stamp    metadata.Stamp
	logIndex uint64
	holders  api.NodeSet
}

// trackOwnStamp follows each write of a new stamp.
func (l *leaseHolder) trackOwnStamp(record *stampRecord) {
	if spread := &l.spread; l.epoch != 0 && record.logEpoch == l.epoch {
		spread.pending = append(spread.pending, pendingStamp{stamp: record.stamps[l.self], logIndex: record.logIndex})
		l.countStoredStamp(l.self, record.stamps[l.self])
	}
}

// countStoredStamp records that the disk of member from has stored, a stamp of this node.
func (l *leaseHolder) countStoredStamp(from api.NodeID, stored metadata.Stamp) {
	spread, spreadCount := &l.spread, 0
	for i := 0; i < len(spread.pending) && !stored.Less(spread.pending[i].stamp); i++ {
		pending := &spread.pending[i]
		pending.holders = pending.holders.With(from)
		if metadata.ContainsMajority(pending.holders, l.quorum) {
			spread.logIndex = pending.logIndex
			spreadCount = i + 1
		}
	}
	spread.pending = spread.pending[spreadCount:]
}
