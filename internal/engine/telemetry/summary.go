package telemetry

// ScopeSummary is the reported state of a scope of the catalog.
type ScopeSummary struct {
	// Rule is that of the reported step, and Floor that of the last step.
	Name, Rule, Floor string
	IsDegraded        bool
	// IsUnreachable says that a write would be refused. RefusedCount counts the writes that were, the last ones because
	// of the nodes in Blocking.
	IsUnreachable bool
	RefusedCount  uint64
	Blocking      []string
}
