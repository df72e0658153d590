// Package frontend assembles the parts that serve a data node's clients. Its subpackages are layers:
//
//	respserver, httpapi   the clients' protocols: sockets, parsing and encoding
//	linkserver            the routers' protocol, on a connection that respserver has accepted
//	service               access, admission and the one path on which calls are submitted
//	nodebackend           the service's backend in a node: its gateway, control state and feed
//
// A router runs respserver and service on a backend of its own.
package frontend

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/linkserver"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/respserver"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// Config holds the settings of each part of a Node. NewNode sets Links.Propose and RESP.Links.
type Config struct {
	Service service.Config
	Backend nodebackend.Config
	Links   linkserver.Config
	RESP    respserver.Config
}

// Node is the host.Machine of a data node's gateway loop, which is Config.Service.Host.
type Node struct {
	Service *service.Service
	Backend *nodebackend.Backend
	Links   *linkserver.Server
	RESP    *respserver.Server
}

// NewNode returns a Node, which refuses requests until the first SetView.
func NewNode(config Config) *Node {
	n := new(Node)
	n.Service, n.Backend = nodebackend.New(config.Service, config.Backend)
	config.Links.Propose = config.Service.Propose
	n.Links = linkserver.New(n.Service, n.Backend, config.Links)
	config.RESP.Links = n.Links
	n.RESP = respserver.New(n.Service, config.RESP)
	return n
}

// SetView runs on the loop, and applies a new view of the control plane.
func (n *Node) SetView(view metadata.View) {
	n.Backend.SetView(view)
	n.Links.SetView(view)
}

// Receive implements host.Machine. The leader's replies are for a router's gateway, or for the node's own.
func (n *Node) Receive(from api.NodeID, channel host.Channel, payload []byte) {
	if !n.Links.ForwardReplies(payload) {
		n.Backend.Receive(from, channel, payload)
	}
}

// Advance implements host.Machine.
func (n *Node) Advance() host.Time {
	deadline := n.Service.Advance()
	n.Links.ExpireStreams(n.Service.ReadClock())
	n.RESP.FlushReplies()
	return deadline
}

// RecordReplyProgress is safe on any goroutine. It tells the gateway and the routers that a reply is still arriving.
func (n *Node) RecordReplyProgress(from api.NodeID) {
	n.Service.Post(func() {
		n.Backend.RecordReplyProgress(from)
		n.Links.ReportReplyProgress(from)
	})
}
