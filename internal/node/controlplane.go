package node

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/host/eventloop"
	"github.com/tervola/quorate/internal/metadata"
)

// controlPlane is the host.Machine of the control loop, and the engine's metadata.Link to it.
type controlPlane struct {
	loop *eventloop.Loop
	node *control.Node
	// hasController is true while the node knows a Raft leader.
	hasController atomic.Bool

	// mutex guards the engine's latest report, which the control loop collects whenever it runs.
	mutex           sync.Mutex
	report          metadata.LogReport
	isReportPending bool
}

// Receive implements host.Machine.
func (c *controlPlane) Receive(from api.NodeID, channel host.Channel, payload []byte) {
	c.collectReport()
	c.node.Receive(from, channel, payload)
}

// Advance implements host.Machine.
func (c *controlPlane) Advance() host.Time {
	c.collectReport()
	deadline := c.node.Advance()
	c.hasController.Store(c.node.GetController() != api.NoNode)
	return deadline
}

// hasLeader reports whether state, which may be nil, has a write leader that this node has no reason to doubt.
func (c *controlPlane) hasLeader(state *metadata.State) bool {
	return state != nil && state.Leader != api.NoNode && c.hasController.Load()
}

func (c *controlPlane) collectReport() {
	c.mutex.Lock()
	report, isPending := c.report, c.isReportPending
	c.isReportPending = false
	c.mutex.Unlock()
	if isPending {
		c.node.ReportLog(report)
	}
}

// recordCleanStop runs after the loops have ended.
func (c *controlPlane) recordCleanStop() error {
	c.collectReport()
	return c.node.RecordCleanStop()
}

// ReportLog implements metadata.Link. The indexes and AppendDuration change thousands of times a second and are
// needed only at the next heartbeat, so only a change of another field wakes the control loop.
func (c *controlPlane) ReportLog(report metadata.LogReport) {
	c.mutex.Lock()
	c.report.DurableIndex, c.report.AppliedIndex = report.DurableIndex, report.AppliedIndex
	c.report.AppendDuration = report.AppendDuration
	isUrgent := c.report != report
	c.report, c.isReportPending = report, true
	c.mutex.Unlock()
	if isUrgent {
		c.loop.Post(c.collectReport)
	}
}

// ProposeAsLeader implements metadata.Link.
func (c *controlPlane) ProposeAsLeader(command metadata.LeaderCommand) {
	c.loop.Post(func() { c.node.ProposeAsLeader(command) })
}

// ConfirmEpoch implements metadata.Link.
func (c *controlPlane) ConfirmEpoch() { c.loop.Post(c.node.ConfirmEpoch) }

// Resign implements metadata.Link.
func (c *controlPlane) Resign(epoch uint64, successor api.NodeID) {
	c.loop.Post(func() { c.node.Resign(epoch, successor) })
}

// proposeCommand commits command, and waits for its result.
func (i *instance) proposeCommand(ctx context.Context, command metadata.Command) error {
	result, err := callOnLoop(ctx, i, i.control.loop, func(done func(error)) { i.control.node.Propose(command, done) })
	if err != nil {
		return fmt.Errorf("%w: %w", control.ErrTimeout, err)
	}
	return result
}
