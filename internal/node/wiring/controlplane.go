package wiring

import (
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// ControlPlane is the host.Machine of the control loop, and the engine's metadata.Link to it.
type ControlPlane struct {
	Loop Loop
	// Node belongs to Loop.
	Node *control.Node

	hasController atomic.Bool

	// mutex guards the engine's latest report, which the control loop collects whenever it runs.
	mutex           sync.Mutex
	report          metadata.LogReport
	isReportPending bool
}

// Receive implements host.Machine.
func (c *ControlPlane) Receive(from api.NodeID, channel host.Channel, payload []byte) {
	c.collectReport()
	c.Node.Receive(from, channel, payload)
}

// Advance implements host.Machine.
func (c *ControlPlane) Advance() host.Time {
	c.collectReport()
	deadline := c.Node.Advance()
	c.hasController.Store(c.Node.GetController() != api.NoNode)
	return deadline
}

// HasController reports whether the node knows a Raft leader. It is safe on any goroutine.
func (c *ControlPlane) HasController() bool { return c.hasController.Load() }

// HasLeader reports whether state, which may be nil, has a write leader that this node has no reason to doubt.
func (c *ControlPlane) HasLeader(state *metadata.State) bool {
	return state != nil && state.Leader != api.NoNode && c.HasController()
}

func (c *ControlPlane) collectReport() {
	c.mutex.Lock()
	report, isPending := c.report, c.isReportPending
	c.isReportPending = false
	c.mutex.Unlock()
	if isPending {
		c.Node.ReportLog(report)
	}
}

// RecordCleanStop runs after the loops have ended.
func (c *ControlPlane) RecordCleanStop() error {
	c.collectReport()
	return c.Node.RecordCleanStop()
}

// ReportLog implements metadata.Link. The indexes and AppendDuration change thousands of times a second and are
// needed only at the next heartbeat, so only a change of another field wakes the control loop.
func (c *ControlPlane) ReportLog(report metadata.LogReport) {
	c.mutex.Lock()
	c.report.DurableIndex = report.DurableIndex
	c.report.AppliedIndex = report.AppliedIndex
	c.report.AppendDuration = report.AppendDuration
	isUrgent := c.report != report
	c.report = report
	c.isReportPending = true
	c.mutex.Unlock()
	if isUrgent {
		c.Loop.Post(c.collectReport)
	}
}

// ProposeAsLeader implements metadata.Link.
func (c *ControlPlane) ProposeAsLeader(command metadata.LeaderCommand) {
	c.Loop.Post(func() { c.Node.ProposeAsLeader(command) })
}

// ConfirmEpoch implements metadata.Link.
func (c *ControlPlane) ConfirmEpoch() { c.Loop.Post(c.Node.ConfirmEpoch) }

// Resign implements metadata.Link.
func (c *ControlPlane) Resign(resignation metadata.Resignation) {
	c.Loop.Post(func() { c.Node.Resign(resignation) })
}
