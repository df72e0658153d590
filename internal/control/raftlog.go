package control

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// retainedEntryCount applied entries stay in memory, so that a follower that lags slightly needs no snapshot.
const retainedEntryCount = 32

// getRaftID returns the Raft ID of an incarnation. None is ever reused.
func getRaftID(node api.NodeID, incarnation uint64) uint64 { return incarnation<<8 | uint64(node) }

func getRaftNode(id uint64) api.NodeID {
	if id == raft.None {
		return api.NoNode
	}
	return api.NodeID(id % api.MaxMembers)
}

// getConfState derives the Raft configuration, so that it can never disagree with Members.
func getConfState(s *metadata.State) *raftpb.ConfState {
	configuration := &raftpb.ConfState{}
	for _, member := range s.Members {
		if id := getRaftID(member.ID, member.Incarnation); !member.Learner {
			configuration.Voters = append(configuration.Voters, id)
		} else if member.JoinToken != 0 {
			configuration.Learners = append(configuration.Learners, id)
		}
	}
	return raftpb.EnsureConfState(configuration)
}

// raftStorage is the Raft log in memory. It runs ahead of the disk, which only votes and
// acknowledgements wait for. Its snapshot is always the latest applied state.
type raftStorage struct {
	*raft.MemoryStorage
	latest                    *metadata.ReplicatedState
	term, vote                uint64
	appliedIndex, appliedTerm uint64
	// encoded caches latest in JSON; nil after a change.
	encoded []byte
	// pins holds the last snapshot that was sent to each member.
	pins [api.MaxMembers]logPin
}

// logPin keeps the entries after a snapshot, which the recipient needs once that has arrived. Otherwise a link that is
// too slow for retainedEntryCount would get one snapshot after another.
type logPin struct {
	index uint64
	// The pin ends once further entries of remainingBytes have been applied.
	remainingBytes int
}

// newLogPin lasts until a follower has caught up whose link the entries fill to 80%.
func newLogPin(snapshot *raftpb.Snapshot) logPin {
	return logPin{snapshot.GetMetadata().GetIndex(), 4 * len(snapshot.GetData())}
}

// compactBefore runs before entries are applied. Raft may still read those, so it trails the previous batch.
func (s *raftStorage) compactBefore(entries []*raftpb.Entry) error {
	byteCount := 0
	for _, entry := range entries {
		byteCount += len(entry.GetData())
	}
	index := s.appliedIndex - min(s.appliedIndex, retainedEntryCount)
	for i := range s.pins {
		if pin := &s.pins[i]; pin.remainingBytes > 0 {
			index = min(index, pin.index)
			pin.remainingBytes -= byteCount
		}
	}
	if firstIndex, _ := s.FirstIndex(); index <= firstIndex+retainedEntryCount {
		return nil
	}
	return s.Compact(index)
}

func (s *raftStorage) encodeLatest() []byte {
	if len(s.encoded) == 0 && s.latest.State != nil {
		s.encoded = metadata.EncodeJSON(s.latest)
	}
	return s.encoded
}

// Snapshot implements raft.Storage.
func (s *raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	return &raftpb.Snapshot{Data: s.encodeLatest(), Metadata: &raftpb.SnapshotMetadata{
		ConfState: getConfState(s.latest.State), Index: new(s.appliedIndex), Term: new(s.appliedTerm),
	}}, nil
}

func (s *raftStorage) getLastIndex() uint64 {
	index, _ := s.LastIndex() // MemoryStorage.LastIndex cannot fail.
	return index
}

func (s *raftStorage) getLastPosition() raftPosition {
	index := s.getLastIndex()
	term, _ := s.Term(index) // The last entry is never compacted.
	return raftPosition{term, index}
}

func (s *raftStorage) getAppliedPosition() raftPosition {
	return raftPosition{s.appliedTerm, s.appliedIndex}
}

func (g *raftGroup) openLog(record *raftRecord) error {
	log := &raftStorage{
		MemoryStorage: raft.NewMemoryStorage(), latest: &g.latest, encoded: record.snapshot,
		term: record.term, vote: record.vote, appliedIndex: record.snapshotIndex, appliedTerm: record.snapshotTerm,
	}
	g.log = log
	if g.latest.State != nil {
		snapshot, err := log.Snapshot()
		if err = errors.Join(err, log.ApplySnapshot(snapshot)); err != nil {
			return err
		}
	}
	hardState := &raftpb.HardState{Term: new(record.term), Vote: new(record.vote), Commit: new(record.snapshotIndex)}
	return errors.Join(log.SetHardState(hardState), log.Append(record.entries))
}

func (g *raftGroup) buildRecord(sequence uint64) (record raftRecord, err error) {
	log := g.log
	record = raftRecord{
		sequence: sequence, name: g.config.Name, self: g.self, incarnation: g.incarnation, term: log.term, vote: log.vote,
		snapshotIndex: log.appliedIndex, snapshotTerm: log.appliedTerm, snapshot: log.encodeLatest(),
	}
	if g.latest.State == nil || g.latest.State.MembershipVersion < g.membership.Version {
		record.membership = metadata.EncodeJSON(g.membership)
	}
	if lastIndex := log.getLastIndex(); lastIndex > log.appliedIndex {
		record.entries, err = log.Entries(log.appliedIndex+1, lastIndex+1, math.MaxUint64)
	}
	return record, err
}

// appendToLog performs a MsgStorageAppend in memory and schedules its write.
func (g *raftGroup) appendToLog(m *raftpb.Message) error {
	log := g.log
	if m.Term != nil {
		log.term = m.GetTerm()
		log.vote = m.GetVote()
		g.isDirty = true
	}
	if snapshot := m.GetSnapshot(); snapshot != nil {
		replicated, err := decodeSnapshot(snapshot.GetData())
		if err = errors.Join(err, log.ApplySnapshot(snapshot)); err != nil {
			return err
		}
		log.appliedIndex = snapshot.GetMetadata().GetIndex()
		log.appliedTerm = snapshot.GetMetadata().GetTerm()
		log.encoded = snapshot.GetData()
		g.isDirty = true
		g.host.CountEvent("control_snapshot_installed")
		if err := g.observer.setLatest(replicated); err != nil {
			return err
		}
	}
	if len(m.GetEntries()) > 0 {
		g.isDirty = true
	}
	return log.Append(m.GetEntries())
}

// applyEntries performs a MsgStorageApply.
func (g *raftGroup) applyEntries(entries []*raftpb.Entry) error {
	log := g.log
	if err := log.compactBefore(entries); err != nil {
		return err
	}
	for _, entry := range entries {
		if err := g.applyEntry(entry); err != nil {
			return fmt.Errorf("apply control entry %d: %w", entry.GetIndex(), err)
		}
		if !g.isDeleted {
			log.appliedIndex = entry.GetIndex()
			log.appliedTerm = entry.GetTerm()
			g.isDirty = true
		}
	}
	return nil
}

// decodeProposal returns nil for an empty entry.
func decodeProposal(entry *raftpb.Entry) (*metadata.Proposal, error) {
	data := entry.GetData()
	if entry.GetType() == raftpb.EntryConfChange {
		change := &raftpb.ConfChange{}
		if err := proto.Unmarshal(data, change); err != nil {
			return nil, err
		}
		data = change.GetContext()
	}
	if len(data) == 0 {
		return nil, nil
	}
	p := &metadata.Proposal{}
	if err := json.Unmarshal(data, p); err != nil {
		return nil, err
	}
	return p, nil
}

func (g *raftGroup) applyEntry(entry *raftpb.Entry) error {
	p, err := decodeProposal(entry)
	if p == nil {
		return err
	}
	next := g.latest.ApplyProposal(p)
	if g.latest.State.GetMember(g.self) != nil && next.State.GetMember(g.self) == nil {
		g.isDeleted = true
	}
	if g.isDeleted {
		return nil
	}
	if next.State != g.latest.State || p.Operator != nil {
		g.log.encoded = nil
	}
	if p.ChangesVoters() {
		g.applyConfiguration(getConfState(g.latest.State), getConfState(next.State))
	}
	return g.observer.setLatest(next)
}

// applyConfiguration gives Raft the difference that one entry made, which is at most one voter.
func (g *raftGroup) applyConfiguration(before, after *raftpb.ConfState) {
	applyChanges := func(kind raftpb.ConfChangeType, ids, except []uint64) {
		for _, id := range ids {
			if !slices.Contains(except, id) {
				g.raw.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
			}
		}
	}
	applyChanges(raftpb.ConfChangeRemoveNode, slices.Concat(before.Voters, before.Learners),
		slices.Concat(after.Voters, after.Learners))
	applyChanges(raftpb.ConfChangeAddLearnerNode, after.Learners, before.Learners)
	applyChanges(raftpb.ConfChangeAddNode, after.Voters, before.Voters)
}
