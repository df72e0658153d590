package gateway

import (
	"cmp"

	"github.com/tervola/quorate/internal/codec/forward"
)

// tagRange holds consecutive tags that are settled with the batch of that sequence.
type tagRange struct{ sequence, firstTag, lastTag uint64 }

// acceptCredits follows the responses of batch, and retires the unanswered calls that the leader has settled.
func (g *Gateway) acceptCredits(batch *forward.ReplyBatch) {
	s := &g.stream
	g.credits = cmp.Or(batch.Credits, g.credits)
	for s.unsettled.Len() > 0 && s.unsettled.Front().sequence <= batch.Settled {
		settled := s.unsettled.PopFront()
		for tag := settled.firstTag; tag <= settled.lastTag; tag++ {
			if call := s.inFlight[tag]; call != nil && !call.isWaiting {
				call.Ticket.Retire()
			}
		}
	}
}
