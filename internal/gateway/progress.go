package gateway

import "github.com/tervola/quorate/internal/api"

// RecordReplyProgress says that bytes of an incomplete message from a node have arrived on host.ChannelReply. On a slow
// link one reply can take longer than Options.LeaderTimeout, and the answers to all probes wait behind it.
func (g *Gateway) RecordReplyProgress(from api.NodeID) {
	if s := &g.stream; s.confirmed && from == g.view.State.Leader {
		s.silentSince = 0
		s.receivedAt = g.host.Now()
		g.repliedAt = s.receivedAt
	}
}
