package node

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
)

// startupStatusDelay exceeds an ordinary start, during which a client is better served by a refusal that it retries.
const startupStatusDelay = time.Second

// memberWait is a result of control.Node.GetAwaited, with its description. It is immutable.
type memberWait struct {
	nodes  api.NodeSet
	reason string
	// state is the result of control.Node.GetLatestState at that time.
	state *metadata.State
}

// publishWait runs on the control loop.
func (i *instance) publishWait(awaited api.NodeSet) {
	controlNode := i.machines.Control.Node
	wait := &memberWait{nodes: awaited, state: i.node.locateState(controlNode.GetLatestState())}
	if awaited != 0 {
		wait.reason = controlNode.GetMembership().DescribeWait(awaited)
	}
	i.wait.Store(wait)
	if i.data != nil {
		i.data.frontend.Service.SetStartupWait(wait.state, wait.reason)
	}
}

// publishStartupState lets a node serve its status while too few members are running to check its disk.
func (i *instance) publishStartupState() {
	if sleep.For(i.ctx, startupStatusDelay) {
		i.controlLoop.Post(func() { i.publishWait(i.machines.Control.Node.GetAwaited()) })
	}
}

// getWait returns the zero value unless a disk check or a failover is waiting for absent members.
func (i *instance) getWait() memberWait {
	if wait := i.wait.Load(); wait != nil {
		return *wait
	}
	return memberWait{}
}
