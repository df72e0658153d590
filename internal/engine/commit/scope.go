package commit

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// Scope is a compiled scope with its state on the write leader. A transaction keeps the Scope that it was
// admitted with, even if the definition or the membership changes.
type Scope struct {
	Name      string
	Monitor   *monitor.ScopeState
	Telemetry *telemetry.Scope
	// IsInline says that a client, not the catalog, defined the scope.
	IsInline bool
	// IsRemoved says that no further request gets this scope.
	IsRemoved bool
	// WeakRules is the immutable value of logentry.Entry.WeakRules for this scope's transactions.
	WeakRules []uint64
	// IsRevocable and Proof are the immutable values of logentry.Entry.NeedsDecision and Proof for those transactions.
	IsRevocable bool
	Proof       *logentry.Proof
	// RefusedCount counts the writes that were refused because the floor was unreachable.
	RefusedCount uint64

	steps []step
	// nodes holds the data nodes for which the steps were compiled.
	nodes      api.NodeSet
	waitQueues map[string]*waitQueue
	// waitQueueWithoutTables is waitQueues[""], which most writes use.
	waitQueueWithoutTables *waitQueue
	// passCount numbers the Tracker's pass in which the steps' indexes were computed.
	passCount uint64
	// isUnsatisfiable says that each step needs a node that has been removed since the steps were compiled.
	isUnsatisfiable bool
	// forcedStep has been in force for every transaction since forcedAt. forcedReason outlasts it.
	forcedStep   int
	forcedAt     host.Time
	forcedReason api.Reason
}

type step struct {
	scope.Step
	fingerprint uint64
	// isWeak is set if the rule does not imply the base rule.
	isWeak bool
	// dependsOnLeader is set if the rule means other nodes under another leader.
	dependsOnLeader bool
	// The rule holds up to ruleIndex, and its visible terms up to visibleIndex.
	ruleIndex, visibleIndex uint64
	// startOffset is the sum of the earlier steps' timeouts.
	startOffset   time.Duration
	receiptCounts [api.ReasonOperator + 1]uint64
}

// NewScope prepares compiled for a cluster whose base grant has baseRule.
func NewScope(name string, compiled *scope.Scope, baseRule scope.Rule, state *monitor.ScopeState) *Scope {
	s := &Scope{Name: name, Monitor: state, nodes: baseRule.GetNodes(), waitQueues: map[string]*waitQueue{}}
	s.Telemetry = &telemetry.Scope{Name: name, Definition: compiled}
	s.IsRevocable = isRevocable(compiled.Steps, baseRule)
	if s.IsRevocable {
		s.Proof = findProof(compiled.Steps, s.nodes)
	}
	var offset time.Duration
	for _, definition := range compiled.Steps {
		next := step{
			Step: definition, fingerprint: definition.Rule.Fingerprint(), isWeak: !definition.Rule.Implies(baseRule),
			startOffset: offset,
		}
		next.dependsOnLeader = scope.DependsOnLeader(definition.Rule.Text)
		if next.isWeak {
			s.WeakRules = append(s.WeakRules, next.fingerprint)
		}
		s.steps = append(s.steps, next)
		offset += definition.Timeout
	}
	return s
}

// FindStepBelow returns the text of the first step that does not imply minimum, or "".
func (s *Scope) FindStepBelow(minimum scope.Rule) string {
	for i := range s.steps {
		if !s.steps[i].Rule.ImpliesWithVisibility(minimum) {
			return s.steps[i].Rule.Text
		}
	}
	return ""
}

// RaiseFloor returns the text of a scope that waits as long as s, for both its floor and each of minimums.
func (s *Scope) RaiseFloor(minimums []scope.Rule) string {
	floor := &s.steps[len(s.steps)-1]
	var rules []string
	isImplied := floor.Rule.Async
	for _, minimum := range minimums {
		rules = append(rules, minimum.Text)
		isImplied = isImplied || (minimum.Implies(floor.Rule) && !floor.Rule.HasVisibleTerm())
	}
	if !isImplied {
		rules = append(rules, floor.Rule.Text)
	}
	timeout := min(s.GetAbortTimeout(), scope.MaxDuration)
	rule, clause := strings.Join(rules, " AND "), fmt.Sprintf(" ABORT ON (timeout=%dms)", max(timeout.Milliseconds(), 1))
	if len(rule)+len(clause) > scope.MaxTextBytes {
		rule = "ALL CLUSTER ON visible" // It implies every rule.
	}
	return rule + clause
}

// GetAbortTimeout returns the sum of the steps' timeouts. s may be nil.
func (s *Scope) GetAbortTimeout() time.Duration {
	if s == nil {
		return scope.DefaultAbortTimeout
	}
	floor := &s.steps[len(s.steps)-1]
	return floor.startOffset + floor.Timeout
}

// GetFloor returns the text of the last step's rule.
func (s *Scope) GetFloor() string { return s.steps[len(s.steps)-1].Rule.Text }

// HasWaiting reports whether a request waits under s.
func (s *Scope) HasWaiting() bool {
	for _, l := range s.waitQueues {
		if !l.isEmpty() {
			return true
		}
	}
	return false
}

// updateIndexes evaluates the rules once per pass, for all wait queues.
func (s *Scope) updateIndexes(t *Tracker) {
	if s.passCount == t.passCount {
		return
	}
	s.passCount = t.passCount
	s.isUnsatisfiable = s.nodes&^t.Nodes != 0 &&
		!slices.ContainsFunc(s.steps, func(candidate step) bool { return candidate.Rule.IsMetBy(t.Nodes) })
	for i := range s.steps {
		definition := &s.steps[i]
		definition.ruleIndex = definition.Rule.FindIndex(t.durable, ^api.NodeSet(0))
		definition.visibleIndex = definition.Rule.FindVisibleIndex(t.applied)
	}
}

func (s *Scope) updateForcedStep(now host.Time) {
	forced, reason := s.Monitor.GetStepInForce()
	if forced != s.forcedStep {
		s.forcedStep = forced
		s.forcedAt = now
	}
	if forced > 0 {
		s.forcedReason = reason
	}
}

// findStepInForce returns t's step at now, and when that step's timer ends.
func (s *Scope) findStepInForce(now host.Time, t *Transaction) (current int, deadline host.Time) {
	deadline = t.admittedAt
	for current = int(t.admittedStep); ; current++ {
		start := deadline
		deadline += s.steps[current].Timeout
		if s.forcedStep > current {
			deadline = min(deadline, max(start, s.forcedAt))
		}
		if now < deadline || current == len(s.steps)-1 {
			return current, deadline
		}
	}
}

func (s *Scope) findReason(now host.Time, t *Transaction) api.Reason {
	switch {
	case t.metStep == 0:
		return api.ReasonNone
	case s.forcedReason == api.ReasonNone ||
		(t.admittedStep < t.metStep && now-t.admittedAt >= s.steps[t.metStep].startOffset):
		return api.ReasonTimeout
	default:
		return s.forcedReason
	}
}

// CountReceiptsByStep returns the number of receipts for each step since the scope was compiled.
func (s *Scope) CountReceiptsByStep() []uint64 {
	counts := make([]uint64, len(s.steps))
	for i := range s.steps {
		for _, count := range s.steps[i].receiptCounts {
			counts[i] += count
		}
	}
	return counts
}

// GetStatus describes the scope.
func (s *Scope) GetStatus(now host.Time) api.ScopeStatus {
	s.updateForcedStep(now)
	status := api.ScopeStatus{
		Name: s.Name, Degraded: s.forcedStep > 0, Rule: s.steps[s.forcedStep].Rule.Text,
		Reason: api.ReasonNone.String(), TransitionCount: s.Monitor.TransitionCount, Unreachable: s.Monitor.Unreachable,
	}
	if status.Degraded {
		status.Reason = s.forcedReason.String()
	}
	for i := range s.steps {
		for reason, count := range s.steps[i].receiptCounts {
			if count > 0 {
				status.Commits = append(status.Commits, api.CommitCount{
					Rule: s.steps[i].Rule.Text, Reason: api.Reason(reason).String(), Count: count,
				})
			}
		}
	}
	return status
}
