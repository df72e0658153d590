// Package metadata holds the cluster's replicated state, the commands that change it, and the views that the
// control plane and the data plane exchange. Its transitions are pure functions; package control orders them with Raft.
package metadata

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// State is the replicated control state. A published State, with all that it references, is immutable.
type State struct {
	// Version grows with every change, identically on all members.
	Version uint64
	// GrantUpdateCount is the number of most recent versions that changed only Grants, Gateways or SentScopes, on
	// which no request depends.
	GrantUpdateCount uint64 `json:",omitempty"`
	ClusterID        string
	// ReplacedClusterID names the cluster whose nodes `recover --in-place` has turned into this one.
	ReplacedClusterID string `json:",omitempty"`
	// ClusterVersion is read with GetClusterVersion. It is 0 in a state of release 0.2.0.
	ClusterVersion int `json:",omitempty"`
	// UpgradeEpoch is the epoch in which the cluster version reached api.ClusterVersion4, or 0 if it has begun there.
	UpgradeEpoch uint64 `json:",omitempty"`
	// Members is ascending in ID.
	Members []Member
	// NextSlot is where the search for a free slot starts. Slots rotate, because receipts and compiled
	// rules that are still in use name a removed member by its slot.
	NextSlot api.NodeID `json:",omitempty"`
	// RemovedNames holds the name of each slot's last deleted member, for receipts that were in flight.
	RemovedNames map[api.NodeID]string `json:",omitempty"`
	// RemovedAddresses holds the PeerAddress of each of RemovedNames that was deleted at cluster version 5 or later.
	RemovedAddresses map[string]string `json:",omitempty"`
	// MembershipVersion grows when a member is added, deleted or admitted to the quorum, changes its incarnation or role,
	// or stops being Departing. A new incarnation takes this value, so none is ever reused, even in a reused slot.
	MembershipVersion uint64 `json:"RosterVersion"`
	// PendingQuorumVersion is the MembershipVersion of a change to GetQuorumMembers that the write leader's
	// lease may not reflect yet, or 0. The next change waits, so lease and seal majorities intersect.
	PendingQuorumVersion uint64 `json:",omitempty"`
	// Departing names the member that the pending change deleted. Its process keeps running until the entry
	// that ends the change commits, which proves that a majority of the others has the deletion on disk.
	// Before that, they may restart into the earlier membership and need its vote.
	Departing string `json:",omitempty"`
	// Demoted is the Departing member if the end of the change adds it again as a read replica.
	Demoted *Member `json:",omitempty"`

	Tables    []Table
	NextTable api.TableID
	// DroppedTables holds the names of the tables that were dropped at api.ClusterVersion4 or later. See WasTableDropped.
	DroppedTables []string `json:",omitempty"`
	// RecentDrops holds the names of the last drops at api.ClusterVersion4 or later, in order. See mayHaveMissedDrop.
	RecentDrops []string `json:",omitempty"`
	// DroppedTimeouts holds the DeclareLostAfter of dropped tables that a grant may still list. See GetFenceTimeout.
	DroppedTimeouts map[api.TableID]time.Duration `json:",omitempty"`
	// LastDictionary is the highest Dictionary.ID. IDs are never reused.
	LastDictionary uint32
	// Scopes includes the built-in scopes.
	Scopes []NamedScope
	// Users is ascending in Name once a user has been created at cluster version 5.
	Users []User
	// DroppedUsers holds the last users that were dropped at api.ClusterVersion6 or later, in order, one for each name.
	DroppedUsers []DroppedUser `json:",omitempty"`
	// TokenKey is the secret of the routers' login tokens in api.ClusterVersion5, or empty. It stays on the members: see
	// OmitTokenKey. From api.ClusterVersion6 on, SigningKeys replaces it, and has the last keys of each member.
	TokenKey    string       `json:",omitempty"`
	SigningKeys []SigningKey `json:",omitempty"`
	// CatalogChangeCount counts the operators' changes to Tables, Scopes and Users, from cluster version 4 on.
	CatalogChangeCount uint64 `json:",omitempty"`
	// PasswordResets identifies each Command.ResetPassword that has taken effect.
	PasswordResets []uint64 `json:",omitempty"`
	// SentScopes holds, in ascending order, the scopes with ORIGIN_GROUP that clients have sent lately: the name of a
	// named one, and the scope.Scope.FormatRules of any other.
	SentScopes []string `json:",omitempty"`
	// ScopeUses holds, in ascending order, what writes with a SCOPE have lately been admitted under. It changes together
	// with SentScopes, from cluster version 4 on.
	ScopeUses []ScopeUse `json:",omitempty"`

	// Epoch is the latest epoch that has begun. Leader is api.NoNode until its SetLeader commits.
	Epoch  uint64
	Leader api.NodeID
	// LeaderRun is the View.Run of the only process that may lead Epoch.
	LeaderRun uint64
	// Resigned says that the previous leader gave up its lease, so no member waits out a promise to it.
	// Successor is the node that it prefers, or api.NoNode.
	Resigned  bool
	Successor api.NodeID
	// Stalled says that the previous leader resigned because its links kept it from serving writes.
	Stalled bool `json:",omitempty"`
	History History
	// FormerLeaders names the leader of each epoch whose slot has passed to another member.
	FormerLeaders map[uint64]string `json:",omitempty"`
	// SealedLogs holds the logs whose reports elected Leader.
	SealedLogs []SealedLog `json:",omitempty"`
	// EarlierLogs holds the longest log that each member has reported to an earlier failover, as far as it is still in
	// the history. A write that those reports have proven stays proven if their epoch never starts.
	EarlierLogs []SealedLog `json:",omitempty"`
	// Grants holds the open grants of Epoch and of earlier epochs. SetLeader opens the base grant.
	Grants []Grant
	// GrantSequence is the Sequence of Epoch's last SetGrants; SetLeader resets it to 0.
	GrantSequence uint64
	// Gateways holds those of Epoch, and of the epochs that have a fence or may still get one. GatewaySequence is the
	// Sequence of Epoch's last SetGateways. The leaders of the epochs before FirstGatewayEpoch recorded none.
	Gateways          []Gateway `json:",omitempty"`
	GatewaySequence   uint64    `json:",omitempty"`
	FirstGatewayEpoch uint64    `json:",omitempty"`
	Fences            []Fence
	Losses            []Loss
	// LossChecks holds the ended epochs that may still get a Loss, although they have no fence.
	LossChecks []LossCheck `json:",omitempty"`
	// PendingLosses become Losses when the grants of the earlier epochs are closed.
	PendingLosses []PendingLoss `json:",omitempty"`
	// LiftedMerges holds those of the last epoch that has served.
	LiftedMerges []LiftedMerge `json:",omitempty"`
	// Losses includes the suspended writes of every restore up to ExaminedEpoch. Release 0.2.0 did not record them.
	ExaminedEpoch uint64 `json:",omitempty"`
	// Skips holds, in ascending order, every SkipEpochs since this cluster was formed or restored. Adjacent ones are joined.
	Skips []SkipEpochs `json:",omitempty"`
	// EarlierSkipEpochs holds each SkipEpochs.To of the clusters whose data a restore or a recovery has given to this one.
	EarlierSkipEpochs []uint64 `json:",omitempty"`
	// InheritedLog describes the log of those clusters, of which a restored node has no frame.
	InheritedLog LogSummary `json:",omitzero"`
}

// Member is a data node or a witness.
type Member struct {
	ID                                      api.NodeID
	Name, Group                             string
	Role                                    Role `json:"-"`
	PeerAddress, ClientAddress, HTTPAddress string
	// Incarnation grows each time the member returns with an empty, older or damaged disk.
	Incarnation uint64
	// CaughtUp is false from the start of a later incarnation until MarkCaughtUp. Until then the member
	// counts toward no rule and no coverage, and serves no read.
	CaughtUp bool
	// NeverCounted is true for the empty members of a restored cluster until their first MarkCaughtUp.
	// No write has relied on them, so a failover need not account for them.
	NeverCounted bool `json:",omitempty"`
	// Predecessor is the last replaced incarnation that was CaughtUp.
	Predecessor Predecessor `json:",omitzero"`
	// RetiredEpoch, unless 0, is the first epoch in which Predecessor has not counted. MarkCaughtUp resets it.
	RetiredEpoch uint64 `json:",omitempty"`
	// StoredVersion is a MembershipVersion that the member's control log is known to have held.
	StoredVersion uint64 `json:",omitempty"`
	// Learner is true until this incarnation has the control log and a Raft vote. A read replica never gets one.
	Learner bool `json:",omitempty"`
	// JoinToken identifies the process that requested this incarnation. It is 0 for a founding
	// incarnation, and for one that no process holds: after AddMember or DeclareLost.
	JoinToken uint64 `json:",omitempty"`
	// Joining is true from AddMember until the member first votes. Until then it is in no majority. It stays true for a
	// read replica.
	Joining bool `json:",omitempty"`
	// Adding is true from AddMember until a data node's first MarkCaughtUp. Until then no rule names it.
	Adding bool `json:",omitempty"`
	// AwaitsVoters is true until every voter has stored an addition that raises the rollback limit. It needs
	// api.ClusterVersion6.
	AwaitsVoters bool `json:",omitempty"`
	// Leaving is true from RemoveMember until the member is deleted, once no grant or fence needs it.
	Leaving bool `json:",omitempty"`
	// Demoting accompanies Leaving if the member becomes State.Demoted.
	Demoting bool `json:",omitempty"`
}

// Table is a table's definition.
type Table struct {
	ID   api.TableID
	Name string
	// DefaultScope is a scope name or scope text, never empty. MinimumRule is rule text, or empty.
	DefaultScope, MinimumRule string
	GrantThreshold            time.Duration
	WriteWhileFenced          bool
	// DeclareLostAfter is how long a fence awaits the table's ASYNC writes; 0 means without limit.
	DeclareLostAfter time.Duration  `json:",omitempty"`
	DictionaryMode   DictionaryMode `json:",omitempty"`
	Dictionaries     []Dictionary   `json:",omitempty"`
	// ReplacesAfter is zero unless an earlier table may have had this name. Then it is a position that the log reached
	// between that table's drop and this one's creation.
	ReplacesAfter api.Position `json:",omitzero"`
	// Index is set for the internal table that holds an index's entries, and FailedIndexes only for a client's table.
	Index         *Index        `json:",omitempty"`
	FailedIndexes []FailedIndex `json:",omitempty"`
}

// NamedScope is a catalog scope. Name is in lower case.
type NamedScope struct {
	Name, Text string
	// OperatorStep is the step that an operator has brought into force; 0 means no override.
	OperatorStep int
}

// User is a client identity.
type User struct {
	Name         string
	PasswordHash string
	// OldPasswordHash, unless empty, is accepted too.
	OldPasswordHash string `json:",omitempty"`
	// Rights maps a table name, or "*" for every table, to "read", "write" or "admin".
	Rights map[string]string
	UserIdentity
}

// EpochStart says that Epoch's entries start at FirstIndex, which is its fork plus one.
type EpochStart struct {
	Epoch, FirstIndex uint64
	Leader            api.NodeID
}

// History lists the epochs of the log, strictly ascending in Epoch and FirstIndex. Each ends where the
// next starts; the last is unbounded.
type History []EpochStart

// SealedLog says that Node has reported a log that holds the history up to LastIndex.
type SealedLog struct {
	Node      api.NodeID
	LastIndex uint64
	// Uncertain says that the log may lack entries that the node confirmed.
	Uncertain bool `json:",omitempty"`
}

// Grant allows Epoch's leader to rely on Rule, counting only the Eligible nodes.
type Grant struct {
	Epoch    uint64
	Rule     scope.Rule
	Eligible api.NodeSet
	// Tables is ascending. It is empty for a log grant.
	Tables []api.TableID
}
