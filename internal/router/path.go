package router

import (
	"time"

	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// This file chooses the link that carries the gateway's stream.

// leaderDialTimeout is how long the router waits for its own link to the leader before it sends through a replica.
const leaderDialTimeout = 250 * time.Millisecond

type leaderDial struct {
	name string
	// node is nil unless the dial has succeeded. endedAt is 0 until it has succeeded or failed.
	node    *nodeConnection
	endedAt host.Time
	// relayAt is when a replica takes the place of a missing node.
	relayAt host.Time
}

// changePath leaves a working connection only once the stream has drained, so that the move fails no pipelined call.
func (f *forwarder) changePath(next *nodeConnection) {
	f.isMoving = f.isMoving || next != f.path
	if f.isMoving && (f.path == nil || f.path.ctx.Err() != nil || f.gateway.DrainStream()) {
		f.path = next
		f.isMoving = false
		f.gateway.ReopenStream()
	}
}

// selectPath also maintains the link to the leader.
func (f *forwarder) selectPath(now host.Time) *nodeConnection {
	var member *metadata.Member
	if r := f.router; f.state != nil && (len(r.catalog.sessions) > 0 || r.admitsAnonymous || f.gateway.HasCalls()) {
		member = f.state.GetMember(f.state.Leader)
	}
	if f.leader != nil && (member == nil || member.Name != f.leader.name) {
		if f.leader.node != nil {
			f.leader.node.close(errUnneeded)
		}
		f.leader = nil
	}
	if member == nil {
		return nil
	}
	if f.leader == nil {
		f.dialLeader(member, now+leaderDialTimeout)
	}
	dial, active := f.leader, f.router.pool.getActiveNode()
	if dial.node != nil && dial.node == f.path && f.gateway.IsStreamSilent() && reachesLeader(active) {
		dial.node.close(errSilentNode)
	}
	if dial.node != nil && dial.node.ctx.Err() == nil {
		return dial.node
	}
	if dial.endedAt != 0 && now >= dial.endedAt+dialInterval {
		f.dialLeader(member, now)
	}
	if dial.endedAt == 0 && now < dial.relayAt {
		return nil
	}
	return active
}

// detectLocalLeader sets localLeader if member runs on this machine. It runs outside the loop.
func (f *forwarder) detectLocalLeader(member *metadata.Member) {
	if dial.IsLocal(member.ClientAddress) {
		f.router.loop.Post(func() {
			if f.leader != nil && f.leader.name == member.Name {
				f.localLeader = member.Name
			}
		})
	}
}

func (f *forwarder) dialLeader(member *metadata.Member, relayAt host.Time) {
	dial, p := &leaderDial{name: member.Name, relayAt: relayAt}, f.router.pool
	f.leader = dial
	// A leader that runs the slow hash for every session reads no batch meanwhile, so a replica relays the stream.
	mustAwaitStatus := f.router.catalog.hasMissingTokens()
	go func() {
		// A replica can relay the stream while the dial lasts, and the dial can be the first to resolve the host name.
		f.detectLocalLeader(member)
		openLink := p.openLink
		if mustAwaitStatus {
			openLink = p.connectNode
		}
		node, err := openLink(p.ctx, member.ClientAddress)
		f.detectLocalLeader(member)
		if err != nil && p.ctx.Err() == nil {
			p.router.failureLog.Do(func() { p.router.logger.Warn("cannot reach the leader directly", "error", err) })
		}
		p.router.loop.Post(func() {
			dial.node = node
			dial.endedAt = f.Now()
			if node != nil && f.leader != dial {
				node.close(errUnneeded)
			}
		})
		if node != nil && !mustAwaitStatus {
			_ = node.startStatusWatch(p.ctx) // selectPath replaces a closed connection.
		}
	}()
}
