package node

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// dispatchProgress is transport.Config.OnProgress.
func (n *node) dispatchProgress(from api.NodeID, channel host.Channel) {
	switch i := n.instance.Load(); {
	case i == nil:
	case channel == host.ChannelControl:
		i.controlLoop.Post(func() { i.machines.Control.Node.RecordProgress(from) })
	case i.data == nil:
	case channel == host.ChannelReply:
		i.data.frontend.RecordReplyProgress(from)
	case channel == host.ChannelRequest:
		i.data.engineLoop.Post(func() { i.data.engine.RecordRequestProgress(from) })
	}
}
