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
func (n *Node) trackOwnStamp() {
	if record, spread := &n.writer.stamp, &n.lease.spread; n.lease.epoch != 0 && record.logEpoch == n.lease.epoch {
		spread.pending = append(spread.pending, pendingStamp{stamp: record.stamps[n.self], logIndex: record.logIndex})
		n.countStoredStamp(n.self, record.stamps[n.self])
	}
}

// countStoredStamp records that the disk of member from has stored, a stamp of this node.
func (n *Node) countStoredStamp(from api.NodeID, stored metadata.Stamp) {
	spread, spreadCount := &n.lease.spread, 0
	for i := 0; i < len(spread.pending) && !stored.Less(spread.pending[i].stamp); i++ {
		pending := &spread.pending[i]
		if pending.holders = pending.holders.With(from); metadata.ContainsMajority(pending.holders, n.quorum) {
			spread.logIndex, spreadCount = pending.logIndex, i+1
		}
	}
	spread.pending = spread.pending[spreadCount:]
}
