package metadata

import (
	"errors"
	"fmt"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// NewState returns the first State of a new cluster. Members and tables get their IDs in order.
func NewState(clusterID string, members []Member, tables []Table, users []User) (*State, error) {
	if clusterID == "" {
		return nil, errors.New("the cluster ID is empty")
	}
	state := &State{
		Version: 1, ClusterID: clusterID, MembershipVersion: 1, NextTable: 1,
		ClusterVersion: api.GetRelease().MaxClusterVersion,
		Epoch:          1, Leader: api.NoNode, Resigned: true, Successor: api.NoNode,
	}
	for _, builtin := range scope.Builtins {
		state.Scopes = append(state.Scopes, NamedScope{Name: builtin.Name, Text: builtin.Text})
	}
	for i := range members {
		member, err := state.insertMember(&members[i])
		if err != nil {
			return nil, err
		}
		member.CaughtUp = true
		if member.Role == RoleReadReplica {
			member.Learner, member.Joining = true, true
			member.JoinToken = foundingJoinToken
		}
	}
	if state.GetVotingReplicas() == 0 {
		return nil, errors.New("the cluster has no data node that votes")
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
		// No user precedes it, and the caller may yet lower the cluster version.
		state.FindUser(users[i].Name).UserIdentity = UserIdentity{}
	}
	return state, nil
}

// NewRecoveredState returns the first State of a cluster that continues the data of another, up to last.
// It keeps the catalog, History and Losses of previous, but no grant or fence: the caller merges what it
// can and records the rest in Losses. Only the member called holder, which has the data, is bootstrapped.
// The others join as empty nodes, and the cluster serves once enough of them have caught up for a log grant.
func NewRecoveredState(
	clusterID string, members []Member, holder string, previous *State, last api.Position,
) (*State, error) {
	state, err := NewState(clusterID, members, nil, nil)
	if err != nil {
		return nil, err
	}
	if member := state.FindMember(holder); member == nil || !member.Role.HasData() {
		return nil, NewUnknownError("data node", holder)
	} else if member.Role == RoleReadReplica {
		return nil, fmt.Errorf("node %q is a read replica, but the first node of a cluster must vote; delete its "+
			"read_replica setting", holder)
	}
	if !previous.History.Contains(last) {
		return nil, fmt.Errorf("position %s is outside the epoch history", last)
	}
	for i := range state.Members {
		if member := &state.Members[i]; member.Name != holder {
			member.CaughtUp = false
			member.NeverCounted = member.Role.IsVotingReplica()
			member.Learner = true
			member.Joining = true
			member.JoinToken = 0
		}
	}
	state.Tables = previous.listRecoveredTables()
	state.removeKeysFromCauses()
	state.NextTable = previous.NextTable
	state.DroppedTables = previous.DroppedTables
	state.Scopes = previous.Scopes
	state.Users = previous.Users
	state.DroppedUsers = previous.DroppedUsers
	state.PasswordResets = previous.PasswordResets // A directory that is recovered in place may still hold one.
	state.LastDictionary = previous.LastDictionary
	// A log that is recovered in place keeps its frames, and the sequence must not fall along it.
	state.CatalogChangeCount = previous.CatalogChangeCount + 1
	// Like every new cluster it has the latest cluster version. A backup of any earlier one stays restorable.
	if err := api.GetRelease().CheckClusterVersion(max(previous.GetClusterVersion(), state.ClusterVersion)); err != nil {
		return nil, err
	}
	if state.UpgradeEpoch = previous.UpgradeEpoch; previous.GetClusterVersion() < api.ClusterVersion4 {
		state.UpgradeEpoch = last.Epoch
	}
	state.Epoch = previous.Epoch + 1
	state.History = previous.History.CutAt(last.Index)
	state.EarlierSkipEpochs = previous.listSkipEpochs()
	state.FormerLeaders = previous.FormerLeaders
	state.keepLeaderNames(previous)
	state.Losses = finishAcknowledgements(previous.Losses)
	return state, nil
}
