package control

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// maxHeldMessages bounds the Raft messages that wait for a stalled disk. Raft repeats those that are dropped.
const maxHeldMessages = 1024

// diskWriter keeps one write in flight and batches every change made meanwhile into the next.
type diskWriter struct {
	// busySince is the start of the write in flight, or 0.
	busySince host.Time
	// raftDirty says that the raftRecord has changed since its last write began; raftBusy that one is in flight.
	raftDirty, raftBusy bool
	raftSequence        uint64
	// held waits for the next write of the raftRecord, and heldInFlight for the present one.
	held, heldInFlight []*raftpb.Message

	// stamp is the durable stampRecord, which reflects LogReport.Truncation stampedTruncation.
	stamp             stampRecord
	stampedTruncation uint64
	// knownStamps is ahead of stamp.stamps for peers. This node's entry is durable: no other is gossiped.
	knownStamps stampTable
	peersDirty  bool
	stampAt     host.Time
	gossipAt    host.Time
	// knownEvidence is ahead of stamp.evidence. evidenceNonces identifies the process that last gave any.
	knownEvidence  evidenceTable
	evidenceNonces [api.MaxMembers]uint64
}

func (w *diskWriter) isRaftDurable() bool { return !w.raftDirty && !w.raftBusy }

func (n *Node) mergeStamps(from api.NodeID, records []nodeStamp) {
	for _, record := range records {
		known := &n.writer.knownStamps[record.node]
		if record.node == n.self {
			n.checkOwnStamp(from, record.stamp)
		} else if known.Less(record.stamp) {
			isRestart := known.Run < record.stamp.Run
			*known, n.writer.peersDirty = record.stamp, true
			if isRestart {
				n.observeRestart(record.node)
			}
		}
	}
}

// deliverWhenDurable delivers m once the Raft state as of now is on disk.
func (n *Node) deliverWhenDurable(m *raftpb.Message) {
	switch w := &n.writer; {
	case w.isRaftDurable():
		n.deliverRaft(m)
	case len(w.held)+len(w.heldInFlight) >= maxHeldMessages && m.GetTo() != m.GetFrom():
		n.host.CountEvent("control_message_dropped")
	case w.raftDirty:
		w.held = append(w.held, m)
	default:
		w.heldInFlight = append(w.heldInFlight, m)
	}
}

func (n *Node) advanceWriter() {
	w := &n.writer
	// Stamps normally travel on lease heartbeats and promises, at no cost in messages.
	if n.now >= n.detector.heardAt+n.options.getRaftTick() && n.takeTick(&w.gossipAt, n.options.Lease) {
		n.gossipStamp()
	}
	if w.busySince != 0 {
		return
	}
	if w.raftDirty {
		n.writeRaftRecord()
		return
	}
	if save, finish := n.prepareStamp(); save != nil {
		n.runWrite(save, finish)
	}
}

func (n *Node) gossipStamp() {
	n.sendToPeers(n.members, message{kind: kindStamps, stampNodes: api.NodeSet(0).With(n.self)})
}

func (n *Node) runWrite(save func() error, finish func()) {
	n.writer.busySince = n.now
	var err error
	n.host.Run(host.QueueControl, func() { err = save() }, func() {
		n.now, n.writer.busySince = n.host.Now(), 0
		if err != nil {
			n.failOnError(fmt.Errorf("write control state: %w", err))
		}
		if n.phase != phaseStopped {
			finish()
		}
	})
}

func (n *Node) writeRaftRecord() {
	w, disk, replicated := &n.writer, n.config.Disk, n.latest
	record, err := n.buildRaftRecord(w.raftSequence + 1)
	if err != nil {
		n.failOnError(err)
		return
	}
	value := n.encodeFormat(record.encode())
	w.raftDirty, w.raftBusy = false, true
	w.held, w.heldInFlight = nil, w.held
	n.runWrite(func() error { return disk.Save(RecordRaft, value) }, func() {
		// The disk keeps the previous record until the next write, and a dropped dictionary may hold text of rows.
		if replicated.State.CountContentDictionaries() < n.durable.State.CountContentDictionaries() {
			w.raftDirty = true
		}
		w.raftBusy, w.raftSequence, n.durable = false, record.sequence, replicated
		for _, m := range w.heldInFlight {
			n.deliverRaft(m)
		}
		w.heldInFlight = nil
		// A stamp waits for the end of a burst of Raft writes, such as a failover's, but not for ever.
		if n.now >= w.stampAt+n.options.StampInterval && w.raftDirty {
			if save, finish := n.prepareStamp(); save != nil {
				n.runWrite(save, finish)
			}
		}
	})
}

func (n *Node) buildStamp(raftSequence uint64) *stampRecord {
	report := &n.logReport
	return &stampRecord{
		logIndex: report.DurableIndex, logEpoch: report.DurableEpoch, orphans: report.Orphans,
		raftSequence: raftSequence, stamps: n.writer.knownStamps, evidence: n.writer.knownEvidence,
	}
}

// prepareStamp returns the arguments of runWrite for a stamp, or nil if none is due.
func (n *Node) prepareStamp() (save func() error, finish func()) {
	w, report := &n.writer, n.logReport
	own := w.stamp.stamps[n.self]
	isUrgent := own.Run != n.run || report.Truncation != w.stampedTruncation
	hasChanged := isUrgent || !w.stamp.matchesLog(&report) || w.raftSequence != w.stamp.raftSequence
	isStampDue := isUrgent || ((hasChanged || w.peersDirty) && n.isDue(w.stampAt))
	if !isStampDue && w.knownEvidence == w.stamp.evidence {
		return nil, nil
	}
	next := n.buildStamp(w.raftSequence)
	// Recording only peers' stamps makes no new stamp; otherwise an idle cluster would never stop writing.
	if hasChanged {
		next.stamps[n.self] = metadata.Stamp{Run: n.run, Counter: own.Counter + 1}
	}
	w.peersDirty, w.stampAt = false, n.now+n.options.StampInterval
	disk, value := n.config.Disk, n.encodeFormat(next.encode())
	return func() error { return disk.Save(RecordStamp, value) }, func() {
		w.stamp, w.stampedTruncation, w.knownStamps[n.self] = *next, report.Truncation, next.stamps[n.self]
		if hasChanged {
			n.trackOwnStamp()
		}
		if isUrgent {
			n.gossipStamp()
		} else if hasChanged {
			w.gossipAt = 0
		}
	}
}
