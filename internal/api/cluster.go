package api

// ClusterStatus combines one node's control state with the write leader's status.
type ClusterStatus struct {
	ClusterID string `json:"cluster_id"`
	// ClusterVersion selects the formats that the nodes write and send.
	ClusterVersion int `json:"cluster_version"`
	// AnsweredBy is the node whose control state this is.
	AnsweredBy string `json:"answered_by"`
	// Leader is empty unless the write leader answered. Warnings then has the cause, and the fields that
	// only a leader knows are empty.
	Leader       string `json:"leader"`
	Epoch        uint64 `json:"epoch"`
	LastIndex    uint64 `json:"last_index"`
	SafeIndex    uint64 `json:"safe_index"`
	CommitIndex  uint64 `json:"commit_index"`
	WaitingCount int    `json:"waiting_count"`
	// AtRiskCount is the number of writes acknowledged under ASYNC that no majority holds yet.
	AtRiskCount int           `json:"at_risk_count"`
	Nodes       []NodeStatus  `json:"nodes"`
	Scopes      []ScopeStatus `json:"scopes"`
	Grants      []GrantStatus `json:"grants"`
	Fences      []FenceStatus `json:"fences"`
	// OldestRequestIDAgeSeconds is the age of the oldest request ID that the leader remembers, or 0.
	OldestRequestIDAgeSeconds int64 `json:"oldest_request_id_age_seconds"`
	// ExpiryBacklogSeconds is how long the oldest row that the leader is deleting has been expired.
	ExpiryBacklogSeconds int64 `json:"expiry_backlog_seconds,omitempty"`
	// Events holds the most recent scope transitions, oldest first.
	Events []ScopeEvent `json:"events"`
	// Log holds the most recent events of every kind, oldest first. Both lists span leader changes.
	Log      []ClusterEvent `json:"log"`
	Warnings []string       `json:"warnings"`
	// StateUnknown says that AnsweredBy reaches no leader, although there may be one: the members that it does not
	// reach are a majority, or another member reports a leader or a later epoch. The other fields are then that node's
	// last knowledge.
	StateUnknown bool `json:"state_unknown,omitempty"`
	// WriteOutage, unless empty, says why the leader cannot commit writes. Warnings has it too.
	WriteOutage string `json:"write_outage,omitempty"`
	// Awaited names the absent members for which a disk check or a failover is waiting although it has a majority.
	Awaited []string `json:"awaited"`
}

// NodeStatus describes a member. Besides the values of ReplicaStatus.State, State is witness for a
// witness that answers, and reachable for a data node that answers while no leader does.
type NodeStatus struct {
	ReplicaStatus
	Group string `json:"group"`
	// Role is data, read_replica or witness.
	Role string `json:"role"`
	// Version is the node's release when it last exchanged a handshake with AnsweredBy, or empty if it never has.
	Version string `json:"version"`
	// Membership is joining or leaving during a membership change.
	Membership    string `json:"membership,omitempty"`
	ClientAddress string `json:"client_address"`
	HTTPAddress   string `json:"http_address"`
}

// GrantStatus describes a grant. Tables is empty for a log grant.
type GrantStatus struct {
	Epoch    uint64   `json:"epoch"`
	Rule     string   `json:"rule"`
	Eligible []string `json:"eligible"`
	Tables   []string `json:"tables"`
}

// FenceStatus says that unreachable nodes may hold acknowledged writes of Epoch to Tables above AfterIndex.
type FenceStatus struct {
	Epoch      uint64        `json:"epoch"`
	AfterIndex uint64        `json:"after_index"`
	Tables     []string      `json:"tables"`
	Grants     []GrantStatus `json:"grants"`
	// Awaited holds the nodes that must return or be declared lost.
	Awaited []string `json:"awaited"`
	// DeclareLostAt, unless it is 0, is the Unix time in milliseconds from which the ASYNC grants await nobody.
	DeclareLostAt int64 `json:"declare_lost_at,omitempty"`
	// Action tells an operator how to lift the fence.
	Action string `json:"action"`
}
