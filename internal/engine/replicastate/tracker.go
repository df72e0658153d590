// Package replicastate holds the write leader's one record of each data node: its lag, its latency and its State.
//
// The monitor, the choice of relays, catch-up, grants, handovers and the status read it, and measure no replica
// themselves. See journal/replica-state.md.
package replicastate

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// Tracker is a pure state machine for one epoch. Its nodes include the leader.
type Tracker struct {
	// Recorder, unless nil, receives the appends and confirmations.
	Recorder *Recorder

	// joining is the subset of nodes whose incarnations count toward no rule yet.
	nodes, joining api.NodeSet
	// readReplicas are outside nodes. Only the methods that take a node describe them.
	readReplicas api.NodeSet
	replicas     [api.MaxMembers]replica
	// live holds the nodes in state Live, and unsettled those that have entered or left it within settlingTime.
	live, unsettled api.NodeSet
	// suspects holds the nodes that were held or absent at the election, and have confirmed nothing since.
	suspects api.NodeSet
	// held is the argument of the last SetHeld.
	held api.NodeSet

	history    appendHistory
	appendRate rate
	frameCount int
	startedAt  host.Time
	// rateWindowAt is the start of the current rateWindow.
	rateWindowAt host.Time
}

// NewTracker returns the Tracker of a leader elected at now.
func NewTracker(now host.Time, nodes api.NodeSet) *Tracker {
	return &Tracker{nodes: nodes, live: nodes, unsettled: nodes, startedAt: now, rateWindowAt: now}
}

// SetNodes follows the set of data nodes, of which joining count toward no rule yet.
func (t *Tracker) SetNodes(nodes, joining api.NodeSet) {
	for node := range (nodes ^ t.nodes).All() {
		t.ForgetNode(node)
	}
	t.nodes = nodes
	t.joining = joining
}

// SetReadReplicas follows the set of read replicas.
func (t *Tracker) SetReadReplicas(nodes api.NodeSet) {
	for node := range (nodes &^ t.readReplicas).All() {
		t.ForgetNode(node)
	}
	t.readReplicas = nodes
}

// ForgetNode discards the record of an incarnation that has been replaced.
func (t *Tracker) ForgetNode(node api.NodeID) {
	t.replicas[node] = replica{oldest: t.history.findAfter(0)}
	t.live = t.live.Without(node)
}

// GetNodes returns the data nodes.
func (t *Tracker) GetNodes() api.NodeSet { return t.nodes }

// ObserveAppend records that a frame has extended the log to lastIndex.
func (t *Tracker) ObserveAppend(now host.Time, lastIndex uint64, bytes int) {
	t.Recorder.add(now, api.NoNode, lastIndex, bytes)
	t.history.add(now, lastIndex, bytes)
	for node := range (t.nodes | t.readReplicas).All() {
		if oldest := &t.replicas[node].oldest; oldest.time == 0 {
			oldest.time = now
		}
	}
	t.frameCount++
	if t.frameCount%trendFrameCount == 0 {
		t.endTrendWindow()
	}
}

// ObserveConfirm records a node's durable index; 0 means that its progress is forgotten.
func (t *Tracker) ObserveConfirm(now host.Time, node api.NodeID, durableIndex uint64) {
	t.Recorder.add(now, node, durableIndex, 0)
	r := &t.replicas[node]
	r.confirmedLag = r.getLag(now)
	r.confirmedAt = now
	r.oldest = t.history.findAfter(durableIndex)
	// An index from before the election says nothing about the latency.
	if appendedAt := t.history.findAppendTime(durableIndex); appendedAt != 0 {
		r.addLatency(now - appendedAt)
		t.suspects = t.suspects.Without(node)
	}
}

// ObserveMessage records that node is running and connected. It follows the message's ObserveConfirm, if any.
func (t *Tracker) ObserveMessage(now host.Time, node api.NodeID) {
	t.replicas[node].heardAt = now
	if !t.readReplicas.Contains(node) {
		t.updateState(now, node)
	}
}

// Update revises the states and the rates. It precedes their readers in each pass of the leader.
func (t *Tracker) Update(now host.Time) {
	for node := range t.nodes.All() {
		t.updateState(now, node)
	}
	window := now - t.rateWindowAt
	if window < rateWindow {
		return
	}
	t.rateWindowAt = now
	t.appendRate.addSample(t.history.totalBytes, window)
	for node := range t.nodes.All() {
		r := &t.replicas[node]
		r.confirmRate.addSample(r.oldest.totalBytes, window)
	}
}

// GetEpochAge returns the time since the election.
func (t *Tracker) GetEpochAge(now host.Time) time.Duration { return now - t.startedAt }
