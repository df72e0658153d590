package node

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// noteProgress is transport.Config.OnProgress.
func (n *node) noteProgress(from api.NodeID, channel host.Channel) {
	switch i := n.instance.Load(); {
	case i == nil:
	case channel == host.ChannelControl:
		i.controlLoop.Post(func() { i.machines.Control.Node.NoteProgress(from) })
	case i.data == nil:
	case channel == host.ChannelReply:
		i.data.frontend.NoteReplyProgress(from)
	case channel == host.ChannelRequest:
		i.data.engineLoop.Post(func() { i.data.engine.NoteRequestProgress(from) })
	}
}
