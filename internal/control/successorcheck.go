package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// successorCheckLifetime is how many heartbeat intervals a query of a successor check, or its answer, stays valid.
const successorCheckLifetime = 4

// successorCheck carries the queries and answers of the engine's check of that name. They use the control connections,
// because a stalled leader may have no others.
type successorCheck struct {
	*localNode
	network *network

	// received is the leader's last query, which is valid in receivedEpoch until receivedUntil.
	received      metadata.SuccessorQuery
	receivedEpoch uint64
	receivedUntil host.Time
	queryAt       host.Time
	// passedUntil holds, on the leader, the end of each node's last positive answer.
	passedUntil [api.MaxMembers]host.Time
}

// advance repeats the leader's query.
func (c *successorCheck) advance() {
	if query := c.logReport.SuccessorQuery; query.Nodes != 0 && c.takeTick(&c.queryAt, c.options.HeartbeatInterval) {
		body := appendUints(nil, query.LogRate)
		if c.latest.State.GetClusterVersion() >= api.ClusterVersion6 {
			body = appendUints(body, uint64(query.MaxRoundTrip))
		}
		c.network.sendToPeers(query.Nodes, message{
			kind: kindSuccessorQuery, epoch: c.latest.State.Epoch, value: uint64(query.Nodes), body: body,
		})
	}
}

func (c *successorCheck) receiveMessage(from api.NodeID, m *message) {
	validUntil := c.now + successorCheckLifetime*c.options.HeartbeatInterval
	switch {
	case c.latest.State == nil || m.epoch != c.latest.State.Epoch:
	case m.kind == kindSuccessorReply:
		c.passedUntil[from] = validUntil
	case from == c.latest.State.Leader: // A former leader repeats its query until its engine has seen the new epoch.
		c.receivedEpoch, c.receivedUntil = m.epoch, validUntil
		c.received = metadata.SuccessorQuery{Nodes: api.NodeSet(m.value), LogRate: m.logRate, MaxRoundTrip: m.maxRoundTrip}
		if c.logReport.PassesSuccessorCheck {
			c.network.sendDirect(from, message{kind: kindSuccessorReply, epoch: m.epoch})
		}
	}
}

func (c *successorCheck) fillView(view *metadata.View) {
	if c.now < c.receivedUntil && c.receivedEpoch == view.State.Epoch {
		view.SuccessorQuery = c.received
	}
	for node := range c.logReport.SuccessorQuery.Nodes.All() {
		if c.now < c.passedUntil[node] {
			view.CheckedSuccessors = view.CheckedSuccessors.With(node)
		}
	}
}
