package api

// LeaderStatus is the write leader's view of the data plane.
type LeaderStatus struct {
	Epoch        uint64 `json:"epoch"`
	LastIndex    uint64 `json:"last_index"`
	SafeIndex    uint64 `json:"safe_index"`
	CommitIndex  uint64 `json:"commit_index"`
	WaitingCount int    `json:"waiting_count"`
	// AtRiskCount is the number of writes acknowledged under ASYNC that are above SafeIndex.
	AtRiskCount  int             `json:"at_risk_count"`
	OverlayBytes int64           `json:"overlay_bytes"`
	Replicas     []ReplicaStatus `json:"replicas"`
	Scopes       []ScopeStatus   `json:"scopes"`
	// OldestRequestIDAgeSeconds is the age of the oldest request ID that the leader remembers, or 0.
	OldestRequestIDAgeSeconds int64 `json:"oldest_request_id_age_seconds"`
	// ExpiryBacklogSeconds is as in ClusterStatus.
	ExpiryBacklogSeconds int64 `json:"expiry_backlog_seconds,omitempty"`
	// WriteOutage, unless empty, says why writes cannot commit.
	WriteOutage string `json:"write_outage,omitempty"`
	// Events holds the most recent scope transitions, oldest first.
	Events []ScopeEvent `json:"events"`
	// Awaited holds the nodes that each epoch's fence waits for.
	Awaited map[uint64]NodeSet `json:"awaited"`
	// AwaitedHolders holds those of Awaited whose present incarnation may hold or must store writes, even if no grant names it.
	AwaitedHolders NodeSet `json:"awaited_holders,omitempty"`
	// CopyTargets holds those of each Awaited that are running, and must store the fence's orphan log.
	CopyTargets map[uint64]NodeSet `json:"copy_targets,omitempty"`
	// CancelledSuccessor is the node of this epoch's last cancelled handover. It is empty while another is in progress.
	CancelledSuccessor string `json:"cancelled_successor,omitempty"`
	// IndexFailures is the only field that is set if the request has a Table. It names, by index, the row at which this
	// leader's build has failed.
	IndexFailures map[string]string `json:"index_failures,omitempty"`
}

// ReplicaStatus is one data node's progress, the leader's included.
type ReplicaStatus struct {
	Name string `json:"name"`
	// State is leader, streaming, catching_up, rebuilding, unreachable or, until a new leader has had time to hear from
	// the node or while a probe contradicts the leader, unknown.
	State        string  `json:"state"`
	DurableIndex uint64  `json:"durable_index"`
	AppliedIndex uint64  `json:"applied_index"`
	LagMillis    float64 `json:"lag_ms"`
	// LagUnknown says that LagMillis is only a lower bound.
	LagUnknown bool `json:"lag_unknown,omitempty"`
	// Applying says that a node that is catching_up confirms writes in time, and only its store is behind.
	Applying bool `json:"applying,omitempty"`
	// Detail explains, with figures, why the replica is behind.
	Detail string `json:"detail,omitempty"`
	// DiskFull says that the node's free space is below its reserve.
	DiskFull bool `json:"disk_full,omitempty"`
	// ReadReplica says that the node counts toward no rule. Source is then the node that feeds it, if it is reachable.
	ReadReplica bool   `json:"read_replica,omitempty"`
	Source      string `json:"source,omitempty"`
	// MemoryLevel names the node's MemoryLevel, unless that is normal.
	MemoryLevel string `json:"memory_level,omitempty"`
	// StoreCold is MemoryState.IsStoreCold.
	StoreCold bool `json:"store_cold,omitempty"`
	// SetAsideBytes is the size of the node's rejected-* directories.
	SetAsideBytes uint64 `json:"set_aside_bytes,omitempty"`
}

// ScopeStatus is the state of one scope. Its counters start at zero in each epoch.
// Degraded, Rule and Reason describe the later of the step in force and the step that the recent receipts name.
// TransitionCount counts only the monitor's and the operators' transitions.
type ScopeStatus struct {
	Name            string        `json:"name"`
	Degraded        bool          `json:"degraded"`
	Rule            string        `json:"rule"`
	Reason          string        `json:"reason"`
	TransitionCount uint64        `json:"transition_count"`
	Commits         []CommitCount `json:"commits"`
	// Unreachable says that no step is predicted to be met in time, so the scope's writes are refused.
	Unreachable bool `json:"unreachable"`
	// Replicas names the nodes because of which the monitor has degraded the scope, or refuses its writes.
	Replicas []string `json:"replicas,omitempty"`
	// ShortTimeouts lists the steps that expire before the network could meet their rule.
	ShortTimeouts []ShortTimeout `json:"short_timeouts,omitempty"`
}

// ShortTimeout describes a step whose timeout is below the round trip from the leader to the nodes that its rule needs.
type ShortTimeout struct {
	Rule string `json:"rule"`
	// TimeoutMicros includes the timeouts of the earlier steps.
	TimeoutMicros int64 `json:"timeout_micros"`
	// RoundTripMicros excludes queues and disks.
	RoundTripMicros int64 `json:"round_trip_micros"`
}

// CommitCount counts the receipts of one scope with one rule and reason.
type CommitCount struct {
	Rule   string `json:"rule"`
	Reason string `json:"reason"`
	Count  uint64 `json:"count"`
}

// ScopeEvent records one degrade or restore, or a new cause of a degraded scope.
type ScopeEvent struct {
	UnixMicros int64  `json:"unix_micros"`
	Scope      string `json:"scope"`
	Degraded   bool   `json:"degraded"`
	Rule       string `json:"rule"`
	// Reason is monitor, operator or, if only the receipts show the change, timeout.
	Reason  string `json:"reason"`
	Replica string `json:"replica,omitempty"`
	Detail  string `json:"detail"`
}
