package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// stampStore holds the disk stamps of all members, and the evidence of their rollbacks. diskWriter saves it.
type stampStore struct {
	*localNode

	// stored is the stampRecord on disk, which reflects LogReport.Truncation storedTruncation.
	stored           stampRecord
	storedTruncation uint64
	// known holds the highest stamp of each member, so no entry decreases. It is ahead of stored.stamps only for peers:
	// this node's entry is sent to them, and must be durable.
	known stampTable
	// hasNewPeerStamps says that known has changed since the last write began.
	hasNewPeerStamps bool
	// writeAt is the earliest time of the next write that is not urgent.
	writeAt host.Time
	// knownEvidence is ahead of stored.evidence. evidenceNonces identifies the process that last gave any.
	knownEvidence  evidenceTable
	evidenceNonces [api.MaxMembers]uint64
}

// stampWrite is a stampRecord that is being saved.
type stampWrite struct {
	record     *stampRecord
	truncation uint64
	// hasNewStamp says that record raises this node's stamp, and isUrgent that it does so for a new Run or a truncation.
	hasNewStamp, isUrgent bool
}

func (s *stampStore) restoreRecord(record *stampRecord) {
	s.stored = *record
	s.known = record.stamps
	s.knownEvidence = record.evidence
}

func (s *stampStore) getStored(node api.NodeID) metadata.Stamp { return s.stored.stamps[node] }

// mergePeerStamp reports whether peer's stamp is the first of a new Run.
func (s *stampStore) mergePeerStamp(peer api.NodeID, stamp metadata.Stamp) (isRestart bool) {
	if !s.known[peer].Less(stamp) {
		return false
	}
	isRestart = s.known[peer].Run < stamp.Run
	s.known[peer] = stamp
	s.hasNewPeerStamps = true
	if isRestart {
		s.writeAt = 0 // The peer's disk check waits for this write.
	}
	return isRestart
}

func (s *stampStore) buildRecord(raftSequence uint64) *stampRecord {
	report := &s.logReport
	return &stampRecord{
		logIndex: report.DurableIndex, logEpoch: report.DurableEpoch, orphans: report.Orphans,
		raftSequence: raftSequence, stamps: s.known, evidence: s.knownEvidence,
	}
}

// beginWrite returns nil if no write is due. raftSequence is the sequence of the raftRecord on disk.
func (s *stampStore) beginWrite(raftSequence uint64) *stampWrite {
	report, own := &s.logReport, s.getStored(s.self)
	isUrgent := own.Run != s.run || report.Truncation != s.storedTruncation
	hasChanged := isUrgent || !s.stored.matchesLog(report) || raftSequence != s.stored.raftSequence
	isStampDue := isUrgent || ((hasChanged || s.hasNewPeerStamps) && s.isDue(s.writeAt))
	if !isStampDue && s.knownEvidence == s.stored.evidence {
		return nil
	}
	next := s.buildRecord(raftSequence)
	// Recording only peers' stamps makes no new stamp; otherwise an idle cluster would never stop writing.
	if hasChanged {
		next.stamps[s.self] = metadata.Stamp{Run: s.run, Counter: own.Counter + 1}
	}
	s.hasNewPeerStamps = false
	s.writeAt = s.now + s.options.StampInterval
	return &stampWrite{record: next, truncation: report.Truncation, hasNewStamp: hasChanged, isUrgent: isUrgent}
}

func (s *stampStore) finishWrite(write *stampWrite) {
	s.stored = *write.record
	s.storedTruncation = write.truncation
	s.known[s.self] = s.getStored(s.self)
}
