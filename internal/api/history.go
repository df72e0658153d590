package api

// HistoryArgument selects the part of the history that a caller lacks.
type HistoryArgument struct {
	// Cursor repeats the value that an earlier History returned. If it is empty, or of another node or process, the result
	// is complete.
	Cursor string `json:"cursor,omitempty"`
}

// History is one node's copy of the cluster's recent samples and events, each oldest first.
type History struct {
	Cursor string `json:"cursor"`
	// IsComplete says that the lists replace, and do not continue, those of the argument's cursor.
	IsComplete bool `json:"complete"`
	// UnixMillis is the present time, by the clock of the samples and events.
	UnixMillis int64          `json:"unix_ms"`
	Samples    []Sample       `json:"samples"`
	Events     []ClusterEvent `json:"events"`
	// Outages is complete in every result, because an outage changes when it ends.
	Outages []ClusterEvent `json:"outages"`
}

// Sample describes an interval under one write leader, which ends at UnixMillis. Nothing is known about the time
// between two intervals.
type Sample struct {
	UnixMillis     int64   `json:"unix_ms"`
	DurationMillis float64 `json:"duration_ms"`
	Epoch          uint64  `json:"epoch"`
	Leader         string  `json:"leader"`
	// Total describes all acknowledged writes, and Rules counts them by the rule that they met.
	Total WriteStats        `json:"total"`
	Rules map[string]uint64 `json:"rules,omitempty"`
	// Scopes and Tables hold the busiest ones. A write counts for each table that it changes.
	Scopes map[string]WriteStats `json:"scopes,omitempty"`
	Tables map[string]WriteStats `json:"tables,omitempty"`
	// LagMillis holds the highest lag of each data node, or a lower bound. It omits a node that has neither.
	LagMillis map[string]float64 `json:"lag_ms,omitempty"`
}

// WriteStats describes acknowledged writes. Their latency runs from the admission on the leader to the receipt.
type WriteStats struct {
	Count uint64 `json:"count"`
	// DegradedCount of them did not meet their scope's first step.
	DegradedCount uint64  `json:"degraded_count,omitempty"`
	P50Millis     float64 `json:"p50_ms,omitempty"`
	P99Millis     float64 `json:"p99_ms,omitempty"`
}

// Values of ClusterEvent.Kind.
const (
	EventDegrade    = "degrade"
	EventRestore    = "restore"
	EventLeader     = "leader"
	EventOutage     = "outage"
	EventFence      = "fence"
	EventLoss       = "loss"
	EventMembership = "membership"
	EventNode       = "node"
	EventOperator   = "operator"
)

// ClusterEvent is an entry of the cluster's event log.
type ClusterEvent struct {
	// ID is equal only for reports of the same event.
	ID         string `json:"id"`
	UnixMillis int64  `json:"unix_ms"`
	Kind       string `json:"kind"`
	// Epoch is the latest that had begun.
	Epoch   uint64 `json:"epoch"`
	Message string `json:"message"`
	// An outage lasts from UnixMillis to EndUnixMillis, which is 0 if IsOngoing.
	EndUnixMillis int64 `json:"end_unix_ms,omitempty"`
	IsOngoing     bool  `json:"ongoing,omitempty"`
	// IsRecovery says that the event ends a fault.
	IsRecovery bool `json:"recovery,omitempty"`
	// Transition is set for a degrade or a restore.
	Transition *ScopeEvent `json:"transition,omitempty"`
}
