package sim

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// With clusterConfig.hasRouters, each gateway runs as a router's does. The leader knows its stream by
// forward.StreamID.Router, and the stream changes between the direct path and one through any data node. The batches on
// an earlier path remain subject to that node's faults. The router shares its process and control state with a node.

const maxRouterPathAge = 1500 * time.Millisecond

// routerPath carries a router's stream until changeAt. relay is nil for the direct path.
type routerPath struct {
	relay    *node
	changeAt time.Duration
}

func (p *process) isRouter() bool {
	return p.simulation.config.hasRouters || p.node.name == p.simulation.config.routerNode
}

func (p *process) setRouterPath(path routerPath) {
	p.routerPath.changeAt = path.changeAt
	p.gatewayHost.Post(func() {
		p.routerPath = path
		p.gateway.ReopenStream()
	})
}

// routeRequests returns the next node and the payload for a message of p's gateway to leader.
func (p *process) routeRequests(leader *node, payload []byte) (*node, []byte) {
	s := p.simulation
	if s.now >= p.routerPath.changeAt {
		relay := drawElement(s.random, nil, drawElement(s.random, s.nodes...))
		if relay != nil && (relay == p.node || !relay.hasGateway()) {
			relay = nil
		}
		p.setRouterPath(routerPath{relay, s.now + s.random.drawDuration(1, maxRouterPathAge)})
	}
	batch, err := forward.DecodeRequests(payload)
	s.oracle.checkError("decode a router's batch", err)
	batch.Stream.Router = uint64(p.node.index) + 1
	batch.SharesLeaderMachine = p.node.name == s.config.routerNode && leader == p.node
	if p.routerPath.relay != nil {
		leader = p.routerPath.relay
	}
	return leader, forward.EncodeRequests(&batch)
}

// findRouter returns the node whose router has the stream of a request or reply batch, or nil.
func (s *simulation) findRouter(channel host.Channel, payload []byte) *node {
	if (channel != host.ChannelRequest && channel != host.ChannelReply) || !isBatch(payload) {
		return nil
	}
	stream := forward.PeekStream(payload)
	if stream.Router == 0 {
		return nil
	}
	return s.nodes[stream.Router-1]
}

// relayForRouter reports whether p only passes the message on.
func (p *process) relayForRouter(sender *node, channel host.Channel, payload []byte) bool {
	s := p.simulation
	next := s.findRouter(channel, payload)
	if next == nil || next == p.node || p.gatewayHost == nil {
		return false
	}
	if channel == host.ChannelRequest {
		state := p.view.LatestState
		if sender != next || state == nil || state.Leader == api.NoNode || state.Leader == p.view.Self {
			return false
		}
		next = p.peers[state.Leader]
	}
	if next != nil {
		s.countEvent("router_batch_relayed")
		p.gatewayHost.Post(func() { s.network.send(&message{p, next, channel, payload, channel}) })
	}
	return true
}
