package control

import (
	"encoding/json"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/metadata"
)

// recordVersion is the first byte of a record until encodeFormat raises it. Versions 1 and 2 have shorter stampRecords
// and fewer JSON fields.
const recordVersion = 3

// raftRecord is the value of RecordRaft. The log on disk is always compacted to the applied index, so a
// restart replays nothing and never sees a State older than one that it has published.
type raftRecord struct {
	// sequence grows with every write.
	sequence    uint64
	name        string
	self        api.NodeID
	incarnation uint64
	term, vote  uint64
	// snapshot is the metadata.ReplicatedState at snapshotIndex in JSON; empty before a new incarnation receives it.
	snapshotIndex, snapshotTerm uint64
	snapshot                    []byte
	entries                     []*raftpb.Entry
	// membership is a Membership in JSON if the node knows a later one than the snapshot's.
	membership []byte
}

// stampRecord is the value of RecordStamp.
type stampRecord struct {
	// The data log and the raftRecord reach at least logIndex and raftSequence.
	logIndex, raftSequence uint64
	// logEpoch and orphans are LogReport.DurableEpoch and LogReport.Orphans.
	logEpoch uint64
	orphans  *metadata.OrphanEnds
	// stamps holds this node's stamp and the highest known stamp of every other member.
	stamps stampTable
	// recorder holds the peer that must confirm a clean stop. It is empty in every other stamp.
	recorder api.NodeSet
	evidence evidenceTable
	// crashRecoveryEpoch is that of a cleanStop. It is omitted if 0.
	crashRecoveryEpoch uint64
}

func (r *raftRecord) encode() []byte {
	buffer := append(make([]byte, 0, 256+len(r.snapshot)), recordVersion, byte(r.self))
	buffer = appendUints(buffer, r.sequence, r.incarnation, r.term, r.vote, r.snapshotIndex, r.snapshotTerm)
	buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, r.name), r.snapshot), r.membership)
	buffer = wire.AppendUint(buffer, uint64(len(r.entries)))
	for _, entry := range r.entries {
		buffer = wire.AppendBytes(append(wire.AppendUint(buffer, entry.GetTerm()), byte(entry.GetType())), entry.GetData())
	}
	return buffer
}

func (r *raftRecord) decode(reader *wire.Reader, _ byte) {
	r.self = readNode(reader)
	readUints(reader, &r.sequence, &r.incarnation, &r.term, &r.vote, &r.snapshotIndex, &r.snapshotTerm)
	r.name = string(reader.Bytes())
	r.snapshot = reader.Bytes()
	r.membership = reader.Bytes()
	r.entries = make([]*raftpb.Entry, reader.Count(3))
	for i := range r.entries {
		r.entries[i] = &raftpb.Entry{
			Index: new(r.snapshotIndex + 1 + uint64(i)), Term: new(reader.Uint()),
			Type: new(raftpb.EntryType(reader.Byte())), Data: reader.Bytes(),
		}
	}
}

func (r *stampRecord) encode() []byte {
	buffer := appendUints(append(make([]byte, 0, 192), recordVersion), r.logIndex, r.raftSequence)
	buffer = r.stamps.appendTo(buffer, metadata.AllNodes)
	buffer = appendUints(buffer, r.logEpoch, uint64(len(r.orphans.List())))
	for _, end := range r.orphans.List() {
		buffer = wire.AppendPosition(buffer, end)
	}
	buffer = r.evidence.appendTo(wire.AppendUint(buffer, uint64(r.recorder)))
	if r.crashRecoveryEpoch != 0 {
		buffer = wire.AppendUint(buffer, r.crashRecoveryEpoch)
	}
	return buffer
}

func (r *stampRecord) decode(reader *wire.Reader, version byte) {
	readUints(reader, &r.logIndex, &r.raftSequence)
	for _, entry := range readStamps(reader, nil) {
		r.stamps[entry.node] = entry.stamp
	}
	if version == 1 {
		return
	}
	r.logEpoch = reader.Uint()
	r.orphans = new(metadata.OrphanEnds)
	for range reader.Count(2) {
		*r.orphans = append(*r.orphans, reader.Position())
	}
	r.recorder = api.NodeSet(reader.Uint())
	if version > 2 {
		r.evidence.decode(reader)
	}
	if version >= api.ClusterVersion4 && reader.Len() > 0 {
		r.crashRecoveryEpoch = reader.Uint()
	}
}

// diskContents is a decoded disk that agrees with its own stamp.
type diskContents struct {
	raft       raftRecord
	stamp      stampRecord
	replicated metadata.ReplicatedState
	membership metadata.Membership
}

// loadDisk returns nil for an empty disk. If the records can be read but disagree, it returns them with the error.
func loadDisk(disk Disk, release api.Release) (*diskContents, error) {
	contents := &diskContents{}
	if found, err := loadRecord(disk, release, RecordStamp, contents.stamp.decode); !found {
		return nil, err
	}
	if _, err := loadRecord(disk, release, RecordRaft, contents.raft.decode); err != nil {
		return nil, err
	}
	var err error
	if len(contents.raft.snapshot) > 0 {
		if contents.replicated, err = decodeSnapshot(contents.raft.snapshot); err != nil {
			return nil, err
		}
		// A state of an earlier version stays readable, for `quorate recover`. See CheckStoredVersion.
		if version := contents.replicated.State.GetClusterVersion(); version > release.MaxClusterVersion {
			return nil, release.CheckClusterVersion(version)
		}
		contents.membership = contents.replicated.State.GetMembership()
	}
	if len(contents.raft.membership) > 0 {
		contents.membership = metadata.Membership{}
		if err := json.Unmarshal(contents.raft.membership, &contents.membership); err != nil {
			return nil, fmt.Errorf("%w: control membership: %w", ErrCorrupt, err)
		}
	}
	if contents.raft.sequence < contents.stamp.raftSequence {
		return contents, fmt.Errorf("%w: the control log has sequence %d, but the disk stamp records %d",
			ErrCorrupt, contents.raft.sequence, contents.stamp.raftSequence)
	}
	return contents, nil
}

func loadRecord(
	disk Disk, release api.Release, record Record, decode func(*wire.Reader, byte),
) (found bool, err error) {
	value, err := disk.Load(record)
	if len(value) == 0 || err != nil {
		return false, err
	}
	if value, err = decodeFormat(value, release); errors.Is(err, api.ErrUnsupportedVersion) {
		// Not ErrCorrupt: a downgrade must not discard the data of a later release.
		return false, fmt.Errorf("control record %d: %w", record, err)
	} else if err != nil {
		return false, fmt.Errorf("%w: control record %d: %w", ErrCorrupt, record, err)
	}
	reader := wire.NewReader(value[1:])
	decode(reader, value[0])
	if err := reader.Err(); err != nil {
		return false, fmt.Errorf("%w: control record %d: %w", ErrCorrupt, record, err)
	}
	return true, nil
}

func decodeSnapshot(data []byte) (replicated metadata.ReplicatedState, err error) {
	if err = json.Unmarshal(data, &replicated); err == nil && replicated.State == nil {
		err = errors.New("it has no State")
	}
	if err != nil {
		err = fmt.Errorf("%w: control snapshot: %w", ErrCorrupt, err)
	}
	return replicated, err
}
