package gateway

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// headroomDivisor lets one user at one address fill eight ninths of a budget. The rest of the large one fits three of
// the largest transactions.
const headroomDivisor = 16

// memory bounds the incomplete calls. Large ones get only half of it, so they cannot exclude small ones.
type memory struct {
	all, large fairshare.Budget
	// retained and abridged bound the retainedWrites, apart from the calls.
	retained, abridged fairshare.Budget
}

func newMemory(maxBytes, maxRetainedBytes int) *memory {
	return &memory{
		all:   fairshare.Budget{Limit: maxBytes, HeadroomDivisor: headroomDivisor},
		large: fairshare.Budget{Limit: maxBytes / 2, HeadroomDivisor: headroomDivisor},

		retained: fairshare.Budget{Limit: maxRetainedBytes, HeadroomDivisor: headroomDivisor},
		abridged: fairshare.Budget{Limit: maxRetainedBytes, HeadroomDivisor: headroomDivisor},
	}
}

func (c *Call) getOwner() fairshare.Owner {
	return fairshare.Owner{User: c.Request.User, Address: c.Address}
}

func (g *Gateway) reserveMemory(call *Call) *api.Error {
	owner, size, sessionBytes := call.getOwner(), call.getMemoryBytes(), 0
	if call.Session != nil {
		sessionBytes = call.Session.memoryBytes
	}
	call.isChargedAsLarge = size > largeRequestBytes
	if call.isChargedAsLarge && !g.memory.large.TryAcquire(owner, size, sessionBytes) {
		return g.refuseOverload(&g.memory.large)
	}
	if !g.memory.all.TryAcquire(owner, size, sessionBytes) {
		if call.isChargedAsLarge {
			g.memory.large.Release(owner, size)
		}
		return g.refuseOverload(&g.memory.all)
	}
	g.incompleteCount++
	if call.Session != nil {
		call.Session.memoryBytes += size
		call.Session.cost += call.getCost()
	}
	return nil
}

func (g *Gateway) refuseOverload(budget *fairshare.Budget) *api.Error {
	g.host.CountEvent("gateway_overload_refusal")
	return api.NewOverloadError(
		"this node holds %d bytes of unanswered requests, and this client has used its share of %d",
		budget.GetTotal(), budget.Limit)
}

func (g *Gateway) releaseMemory(call *Call) {
	owner, size := call.getOwner(), call.getMemoryBytes()
	g.memory.all.Release(owner, size)
	if call.isChargedAsLarge {
		g.memory.large.Release(owner, size)
	}
	g.incompleteCount--
	if call.Session != nil {
		call.Session.memoryBytes -= size
		call.Session.cost -= call.getCost()
	}
}
