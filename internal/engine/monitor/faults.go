package monitor

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/scope"
)

// This file decides when lateness is a fault.

// updateHolds returns the replicas that have a fault, a hold or a rising latency.
func (s *stepState) updateHolds(
	now host.Time, elapsed time.Duration, definition *scope.Step, stalled api.NodeSet,
) (held api.NodeSet) {
	nodes := definition.Rule.GetNodes()
	if stalled != 0 {
		if now-s.stalledAt > stallMemory {
			s.resetBudgets(nodes)
		}
		s.stalledAt = now
	}
	frequent := s.updateBudgets(now, elapsed, definition, stalled)
	quiet := s.updateNoise(elapsed, nodes)
	for node := range nodes.All() {
		record := &s.replicas[node]
		lateTime, isQuiet := record.getLateTime(now), quiet.Contains(node)
		minHold, isFaulty := firstHold, true
		switch {
		case !isQuiet:
			isFaulty = lateTime >= lastingLateness
		case frequent.Contains(node):
			// Stalls that have exceeded a budget together are expected to recur after the same gap.
			minHold += max(record.budget.gap, s.sharedBudget.gap)
		case record.lateSince != 0 && record.accumulated == faultThreshold:
		case stalled.Contains(node) && lateTime >= longStall:
			// An isolated stall predicts no other.
			minHold = 0
		default:
			isFaulty = false
		}
		if isFaulty {
			s.holds.recordFault(now, node, minHold, !definition.Rule.IsMetBy(nodes&^s.held.With(node)))
		}
		if isFaulty || s.holds.isActive(now, node) || (record.isRising(now) && isQuiet) {
			held = held.With(node)
		}
	}
	return held
}

func (s *stepState) resetBudgets(nodes api.NodeSet) {
	s.sharedBudget = stallBudget{}
	for node := range nodes.All() {
		s.replicas[node].budget = stallBudget{}
	}
}

// updateBudgets returns those of stalled whose stall exceeds a budget together with earlier ones.
func (s *stepState) updateBudgets(
	now host.Time, elapsed time.Duration, definition *scope.Step, stalled api.NodeSet,
) (frequent api.NodeSet) {
	nodes, minStall := definition.Rule.GetNodes(), definition.Timeout+minStallExcess
	for node := range nodes.All() {
		record := &s.replicas[node]
		if record.budget.update(replicaStallPercent, elapsed, minStall, stalled.Contains(node), s.held != 0) {
			frequent = frequent.With(node)
		}
		if record.getLateTime(now) >= longStall {
			// A failed replica would exhaust the shared budget, and make each stall of another replica a fault.
			stalled = stalled.Without(node)
		}
	}
	isStepStalled := !definition.Rule.IsMetBy(nodes &^ stalled)
	if s.sharedBudget.update(sharedStallPercent, elapsed, minStall, isStepStalled, s.held != 0) {
		frequent |= stalled
	}
	return frequent
}

// updateNoise returns the replicas beside which the others are quiet.
func (s *stepState) updateNoise(elapsed time.Duration, nodes api.NodeSet) (quiet api.NodeSet) {
	var totalNoise time.Duration
	for node := range nodes.All() {
		s.replicas[node].reduceNoise(elapsed)
		totalNoise += s.replicas[node].noise
	}
	for node := range nodes.All() {
		if totalNoise-s.replicas[node].noise <= noiseMemory*maxNoisePercent/100 {
			quiet = quiet.With(node)
		}
	}
	return quiet
}
