package router

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/routerlink"
)

// sendEpochQuery drops the query while the user gateway has no link to the member. The leader's own round then confirms
// the reads.
func (l *userGateway) sendEpochQuery(memberID api.NodeID, query []byte) {
	address := l.state.GetMember(memberID).ClientAddress
	node, isDialed := l.epochLinks[address]
	if node != nil {
		node.link.enqueue(routerlink.KindEpochCheck, 0, query)
		node.link.flush()
	} else if !isDialed {
		l.epochLinks[address] = nil
		go l.holdEpochLink(address)
	}
}

// holdEpochLink runs on its own goroutine. It allows the next dial standbyStatusInterval after a failure.
func (l *userGateway) holdEpochLink(address string) {
	p := l.pool
	if node, err := p.connectNode(p.ctx, address); err == nil {
		p.router.loop.Post(func() { l.epochLinks[address] = node })
		<-node.ctx.Done()
	}
	sleep.For(p.ctx, standbyStatusInterval)
	p.router.loop.Post(func() { delete(l.epochLinks, address) })
}
