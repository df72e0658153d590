package api

// PlanArgument names the nodes, and the groups of data nodes, that are to go down.
type PlanArgument struct {
	Down []string `json:"down"`
}

// Values of ScopeEffect.Effect, from best to worst.
const (
	EffectNone     = "none"
	EffectDegraded = "degraded"
	EffectRefused  = "refused"
)

// Plan predicts the state in which the cluster settles if nodes fail at once.
type Plan struct {
	// Down is the argument as node names. Unavailable holds the other members that are down or behind already.
	Down        []string `json:"down"`
	Unavailable []string `json:"unavailable"`
	// HasLeader says that a leader accepts writes. It is then one of Leaders, and otherwise Cause explains why not.
	HasLeader bool     `json:"has_leader"`
	Leaders   []string `json:"leaders"`
	Cause     string   `json:"cause,omitempty"`
	// LeaderChanges says that a failover or a handover comes first.
	LeaderChanges bool `json:"leader_changes"`
	// Scopes describes the named scopes, and Tables each table's default scope.
	Scopes []ScopeEffect `json:"scopes"`
	Tables []ScopeEffect `json:"tables"`
	// Fences holds the tables that are fenced, or could be.
	Fences []PossibleFence `json:"fences"`
}

// ScopeEffect says what writes get under a scope.
type ScopeEffect struct {
	Name   string `json:"name"`
	Effect string `json:"effect"`
	// Rule is what the receipts would name, or the floor if the writes are refused.
	Rule string `json:"rule"`
	// DependsOnLeader says that this is the worst case, and that some of Plan.Leaders would do better.
	DependsOnLeader bool `json:"depends_on_leader,omitempty"`
}

// PossibleFence says that nodes that are down could hold the only copies of a table's writes under Rule.
type PossibleFence struct {
	Table string `json:"table"`
	Rule  string `json:"rule"`
	Cause string `json:"cause"`
}

// Values of PossibleFence.Cause, from most to least certain.
const (
	// FenceExists is a fence that has not lifted yet.
	FenceExists = "already_fenced"
	// FenceOpenGrant is certain if the leader crashes now.
	FenceOpenGrant = "open_grant"
	// FenceRuleInUse needs a write that the leader acknowledges ahead of a majority, shortly before its crash.
	FenceRuleInUse = "rule_in_use"
)
