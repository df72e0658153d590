package engine

import "github.com/tervola/quorate/internal/api"

// A node's memory has no fixed bound for the IDs of the last minutes' writes, and none for the overhead of queued requests.
// Both shrink once writes are refused. So the leader refuses them while it or a majority is short of memory. A replica in
// the minority must not stop the cluster: it stops applying instead, and still confirms the log. Its IDs expire meanwhile.
// See journal/memory-budget.md.

// These are overload errors, because any other refusal logs a cancellation of the write's ID, which takes memory too.
var (
	errLeaderMemory = api.NewOverloadError(
		"the leader's memory budget is exhausted: lower the write rate or request_id_retention, or add memory")
	errMajorityMemory = api.NewOverloadError(
		"the memory budget of most data nodes is exhausted: lower the write rate or request_id_retention, or add memory")
)

// SetMemoryState tells the engine how the node's memory is used.
func (e *Engine) SetMemoryState(state api.MemoryState) { e.log.Memory = state }

// updateApplyPause spares a leader, whose unapplied writes would take more memory than applying them does.
func (e *Engine) updateApplyPause() {
	e.log.IsApplyPaused = e.log.Memory.Level == api.MemoryCritical && e.leader == nil
}

// findMemoryRefusal returns nil unless writes must be refused for lack of memory.
func (l *leader) findMemoryRefusal() *api.Error {
	switch {
	case l.engine.log.Memory.Level >= api.MemoryExhausted:
		return errLeaderMemory
	case l.lacksMajorityMemory():
		return errMajorityMemory
	}
	return nil
}

func (l *leader) lacksMajorityMemory() bool {
	exhausted := l.outage.memoryExhausted
	return exhausted != 0 && isDataMajority(l.engine.view.State, exhausted)
}
