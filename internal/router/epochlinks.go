package router

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/routerlink"
)

// sendEpochQuery drops the query while the router has no link to the member. The leader's own round then confirms
// the reads.
func (f *forwarder) sendEpochQuery(memberID api.NodeID, query []byte) {
	address := f.state.GetMember(memberID).ClientAddress
	node, isDialed := f.epochLinks[address]
	if node != nil {
		node.link.enqueue(routerlink.KindEpochCheck, 0, query)
		node.link.flush()
	} else if !isDialed {
		f.epochLinks[address] = nil
		go f.holdEpochLink(address)
	}
}

// holdEpochLink runs on its own goroutine. It allows the next dial standbyStatusInterval after a failure.
func (f *forwarder) holdEpochLink(address string) {
	p := f.router.pool
	if node, err := p.connectNode(p.ctx, address); err == nil {
		p.router.loop.Post(func() { f.epochLinks[address] = node })
		<-node.ctx.Done()
	}
	sleep.For(p.ctx, standbyStatusInterval)
	p.router.loop.Post(func() { delete(f.epochLinks, address) })
}
