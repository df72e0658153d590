package control

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// stalledWriteTimeout is how long a leader keeps its lease while one control write is outstanding.
const stalledWriteTimeout = 3 * time.Second

// diskWriter keeps one write in flight and batches every change made meanwhile into the next.
type diskWriter struct {
	*localNode
	stamps  *stampStore
	network *network
	group   *raftGroup
	// onNewStamp runs when a record that raises this node's stamp is on disk.
	onNewStamp func(*stampRecord)

	// busySince is the start of the write in flight, or 0.
	busySince host.Time
	// gossipAt is when this node next sends its stamp, unless it hears a leader.
	gossipAt host.Time
}

func (w *diskWriter) isStalled() bool {
	return w.busySince != 0 && w.now-w.busySince > stalledWriteTimeout
}

// advance takes the time of the last heartbeat that this node has answered.
func (w *diskWriter) advance(leaderHeardAt host.Time) {
	// Stamps normally travel on lease heartbeats and promises, at no cost in messages.
	silenceTimeout := w.options.getRaftTick()
	if w.readReplicas.Contains(w.self) {
		silenceTimeout *= readReplicaHeartbeatDivisor
	}
	if w.now >= leaderHeardAt+silenceTimeout && w.takeTick(&w.gossipAt, w.options.Lease) {
		w.gossipStamp()
	}
	switch {
	case w.busySince != 0:
	case w.group.isDirty:
		w.writeRaftRecord()
	default:
		w.writeStampIfDue()
	}
}

func (w *diskWriter) gossipStamp() {
	w.network.sendToPeers(w.members, message{kind: kindStamps, stampNodes: api.NodeSet(0).With(w.self)})
}

func (w *diskWriter) runWrite(record Record, value []byte, finish func()) {
	w.busySince = w.now
	var err error
	w.host.Run(host.QueueControl, func() { err = w.config.Disk.Save(record, value) }, func() {
		w.now = w.host.Now()
		w.busySince = 0
		if err != nil {
			w.failOnError(fmt.Errorf("write control state: %w", err))
		}
		if w.phase != phaseStopped {
			finish()
		}
	})
}

func (w *diskWriter) writeRaftRecord() {
	value, finish, err := w.group.beginWrite()
	if err != nil {
		w.failOnError(err)
		return
	}
	w.runWrite(RecordRaft, value, func() {
		finish()
		// A stamp waits for the end of a burst of Raft writes, such as a failover's, for at most one StampInterval.
		if w.now >= w.stamps.writeAt+w.options.StampInterval && w.group.isDirty {
			w.writeStampIfDue()
		}
	})
}

func (w *diskWriter) writeStampIfDue() {
	write := w.stamps.beginWrite(w.group.sequence)
	if write == nil {
		return
	}
	w.runWrite(RecordStamp, w.encodeFormat(write.record.encode()), func() {
		w.stamps.finishWrite(write)
		if write.hasNewStamp {
			w.onNewStamp(write.record)
		}
		if write.isUrgent {
			w.gossipStamp()
		} else if write.hasNewStamp {
			w.gossipAt = 0
		}
	})
}
