package router

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

func newFeedNode(t *testing.T, name string) *nodeConnection {
	n, status := &nodeConnection{ctx: t.Context()}, new(nodeStatus)
	status.NodeName = name
	n.status.Store(status)
	n.recordStandbyProbe(true)
	return n
}

func newFeedPool(active *nodeConnection, standbys ...*nodeConnection) *pool {
	p := new(pool)
	p.activeNodeContext.Store(newActiveNodeContext(active.ctx, active))
	p.feedStandbys.Store(&standbys)
	return p
}

func TestLateProbeMovesOnlyTheConsumersOfItsStandby(t *testing.T) {
	late := newFeedNode(t, "b1")
	p, period := newFeedPool(newFeedNode(t, "a1"), late, newFeedNode(t, "c1")), late.responsivePeriod.Load()
	assignConsumers := func() map[string][]api.ChangesRequest {
		assigned := map[string][]api.ChangesRequest{}
		for serial := range 900 {
			request := api.ChangesRequest{Table: fmt.Sprint("t", serial/8)}
			request.Partition = api.Partition{Index: serial % 8 * api.PartitionGroupSize, Count: api.MaxPartitionCount}
			name := "a1"
			if standby := p.chooseFeedStandby(&request); standby != nil {
				name = getNodeName(standby.node)
			}
			assigned[name] = append(assigned[name], request)
		}
		return assigned
	}
	before := assignConsumers()
	late.recordStandbyProbe(false)
	after := assignConsumers()
	assert.Error(t, period.ctx.Err(), "its commands end")
	assert.Empty(t, after["b1"])
	for _, name := range []string{"a1", "c1"} {
		assert.InDelta(t, 300, len(before[name]), 50)
		assert.Subset(t, after[name], before[name])
	}
}

func TestOnlyACursorFromSecondsAgoIsBacklog(t *testing.T) {
	active, startTime := newFeedNode(t, "a1"), time.Now()
	for second := range 30 { // The node applies 100 entries a second.
		status := active.status.Load()
		status.backlog = status.backlog.advance(uint64(100*second), startTime.Add(time.Duration(second)*time.Second))
	}
	f := newFeed(&Router{pool: newFeedPool(active)})
	for request, expected := range map[api.ChangesRequest]*fairshare.UserQueue{
		{After: api.Position{Epoch: 1, Index: 2500}}:                   f.fetchQueue,
		{After: api.Position{Epoch: 1, Index: 2500}, Consumer: "mail"}: f.fetchQueue,
		{StartsNow: true}: f.fetchQueue,
		{After: api.Position{Epoch: 1, Index: 2100}, Consumer: "mail"}: f.backlogQueue,
		{}: f.backlogQueue,
		// The saved cursor may be far behind (F971).
		{Consumer: "mail"}:                  f.resumeQueue,
		{Consumer: "mail", StartsNow: true}: f.resumeQueue,
	} {
		assert.Same(t, expected, f.chooseQueue(&request), "%+v", request)
	}
}
