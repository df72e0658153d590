package node

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// noteProgress is transport.Config.OnProgress.
func (n *node) noteProgress(from api.NodeID, channel host.Channel) {
	if i := n.instance.Load(); i != nil && i.data != nil && channel == host.ChannelReply {
		i.data.server.NoteReplyProgress(from)
	}
}
