package control

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// ErrInitialized reports a Bootstrap of a disk that is not empty.
var ErrInitialized = errors.New("the node is already initialized")

// NewState returns the first State of a new cluster. Members and tables get their IDs in order.
func NewState(clusterID string, members []Member, tables []Table, users []User) (*State, error) {
	empty := &State{NextTable: 1}
	for _, builtin := range scope.Builtins {
		empty.Scopes = append(empty.Scopes, NamedScope{Name: builtin.Name, Text: builtin.Text})
	}
	state, err := NewRecoveredState(clusterID, members, empty, api.Position{})
	if err != nil {
		return nil, err
	}
	for _, table := range tables {
		if err := state.createTable(table); err != nil {
			return nil, err
		}
	}
	for i := range users {
		if err := state.createUser(&users[i]); err != nil {
			return nil, err
		}
	}
	return state, nil
}

// NewRecoveredState returns the first State of a cluster that continues the data of another, up to last.
// It keeps the catalog, History and Losses of previous, but no grant or fence: the caller merges what it
// can and records the rest in Losses. Members get their IDs in order. The first election waits for a
// member whose log or store reaches last.
func NewRecoveredState(clusterID string, members []Member, previous *State, last api.Position) (*State, error) {
	if clusterID == "" {
		return nil, errors.New("the cluster ID is empty")
	}
	if !previous.History.Contains(last) {
		return nil, fmt.Errorf("position %s is outside the epoch history", last)
	}
	kept := previous.clone()
	state := &State{
		Version: 1, ClusterID: clusterID, RosterVersion: 1,
		Tables: kept.Tables, NextTable: kept.NextTable, Scopes: kept.Scopes, Users: kept.Users,
		Epoch: max(kept.Epoch, last.Epoch) + 1, Leader: api.NoNode, Resigned: true, Successor: api.NoNode,
		MinimumFork: last.Index, History: kept.History, Losses: kept.Losses,
	}
	state.cutHistory(last.Index)
	for i := range members {
		member, err := state.insertMember(&members[i])
		if err != nil {
			return nil, err
		}
		member.CaughtUp = true
	}
	if state.GetReplicas() == 0 {
		return nil, errors.New("the cluster has no data node")
	}
	return state, nil
}

// Bootstrap initializes the empty disk of the member called name. Every founding member must get an
// identical state. The disk stays empty if the call is interrupted.
func Bootstrap(disk Disk, state *State, name string) error {
	member := state.FindMember(name)
	if member == nil {
		return newUnknownError("node", name)
	}
	if existing, err := ReadDisk(disk); err != nil {
		return err
	} else if existing != nil {
		return fmt.Errorf("%w: it is node %q of cluster %s", ErrInitialized, existing.Name, existing.Roster.ClusterID)
	}
	record := raftRecord{
		sequence: 1, name: name, self: member.ID, incarnation: member.Incarnation,
		term: 1, snapshotIndex: 1, snapshotTerm: 1, snapshot: encodeJSON(replicatedState{State: state}),
	}
	if err := disk.Save(RecordRaft, record.encode()); err != nil {
		return err
	}
	return disk.Save(RecordStamp, (&stampRecord{raftSequence: record.sequence}).encode())
}

// DiskInfo describes an initialized disk.
type DiskInfo struct {
	Name        string
	Self        api.NodeID
	Incarnation uint64
	Roster      Roster
	// State is nil if the incarnation has not yet received the control log.
	State *State
	Stamp Stamp
}

// ReadDisk returns nil for an empty disk, and an error that wraps storage.ErrCorrupt for a damaged one.
func ReadDisk(disk Disk) (*DiskInfo, error) {
	contents, err := loadDisk(disk)
	if contents == nil {
		return nil, err
	}
	record := &contents.raft
	return &DiskInfo{
		Name: record.name, Self: record.self, Incarnation: record.incarnation,
		Roster: contents.roster, State: contents.replicated.State, Stamp: contents.stamp.stamps[record.self],
	}, nil
}
