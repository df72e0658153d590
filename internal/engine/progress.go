package engine

import "github.com/tervola/quorate/internal/api"

// RecordRequestProgress says that bytes of an incomplete message from a node have arrived on host.ChannelRequest. The
// probes of its gateway, and of the routers that it relays for, wait behind that message, so a leader replies unasked.
func (e *Engine) RecordRequestProgress(from api.NodeID) {
	if e.leader == nil {
		return
	}
	e.leader.paths.recordSuccess(e.host.Now(), from)
	for _, s := range e.leader.streams.listStreams() {
		if s.node == from && !s.isReplaced && s.receivedSequence > 0 {
			s.isReplyDue = true
			s.markReady()
		}
	}
}
