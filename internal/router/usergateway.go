package router

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"strconv"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// leaderDialTimeout is how long a user gateway waits for its own link to the leader before it sends through a replica.
const leaderDialTimeout = 250 * time.Millisecond

// largeReadBytes is gateway.Options.LargeReadBytes. Each user of each router has a window of its own, and all their
// replies pass through the same loops, of the leader and of the router.
const largeReadBytes = 1 << 20

// userGateway runs one user's gateway, and is its host.Host. It belongs to the loop.
type userGateway struct {
	host.Host
	pool    *pool
	gateway *gateway.Gateway
	// state is the newest that any of the pool's links has brought, or nil. So a replica announces a frozen leader's
	// successor.
	state *metadata.State
	// clusterTime follows the statuses of those links. It timestamps the writes that the gateway retains.
	clusterTime metadata.ClusterTime
	// leader is the last dial of the present leader, or nil.
	leader *leaderDial
	// localLeader is the name of the last leader that was found to run on this router's machine, or empty.
	localLeader string
	// path carries the gateway's stream. It is leader.node, or else the pool's active node, or nil.
	path *nodeConnection
	// isMoving says that the stream is draining, and must then be reopened.
	isMoving bool
	reads    localReads
	// epochLinks is by address, and holds nil while a dial has not succeeded. It is empty without parallel_reads.
	epochLinks map[string]*nodeConnection
	// resendCount is the part of the gateway's count that the metrics have.
	resendCount uint64
	// isRevoked says that the user gateway gets no further calls.
	isRevoked bool
}

type leaderDial struct {
	name string
	// node is nil unless the dial has succeeded. endedAt is 0 until it has succeeded or failed.
	node    *nodeConnection
	endedAt host.Time
	// relayAt is when a replica takes the place of a missing node.
	relayAt host.Time
}

func (r *Router) newUserGateway(p *pool) *userGateway {
	l := &userGateway{Host: r.loop, pool: p, reads: localReads{pending: map[uint64]localRead{}}}
	l.epochLinks = map[string]*nodeConnection{}
	config := gateway.Config{
		Host: l, SendBatch: l.sendBatch, ReadLocal: l.startLocalRead, Memory: r.forwarder.memory,
		Options:     gateway.Options{LargeReadBytes: largeReadBytes},
		GetContact:  func() api.Position { return r.contact.Load().position },
		DecodeValue: r.service.DecodeValue,
	}
	_, _ = rand.Read(config.IDKey[:]) // It never fails.
	l.gateway = gateway.New(config)
	return l
}

// Send implements host.Host for the gateway, whose batches go to sendBatch instead.
func (l *userGateway) Send(to api.NodeID, _ host.Channel, parts ...[]byte) {
	l.sendEpochQuery(to, parts[0])
}

func (l *userGateway) sendBatch(batch *forward.RequestBatch) {
	if l.path != nil {
		batch.SharesLeaderMachine = batch.EnforcesRetention && l.leader != nil && l.leader.name == l.localLeader
		l.path.link.enqueueBatch(batch)
		l.path.link.flush()
	}
}

func (l *userGateway) receiveMessage(received message) {
	switch received.Kind {
	case routerlink.KindBatch, routerlink.KindEpochCheck:
		l.gateway.Receive(api.NoNode, host.ChannelReply, received.body)
	case routerlink.KindLocalRead:
		l.finishLocalRead(received.Tag, received.body)
	case routerlink.KindState:
		state := new(metadata.State)
		if err := json.Unmarshal(received.body, state); err != nil {
			l.Logger().Error("dropped a node's control state", "error", err)
			return
		}
		l.setState(state)
	}
}

// observeClusterTime takes the time that a node has read at most maxAge ago. It ignores 0.
func (l *userGateway) observeClusterTime(unixMicros int64, maxAge time.Duration) {
	if unixMicros != 0 {
		l.clusterTime = l.clusterTime.ClampToInterval(l.Now(), l.WallTime(), unixMicros, unixMicros+maxAge.Microseconds())
		l.publishView()
	}
}

func (l *userGateway) publishView() {
	if l.state != nil {
		l.gateway.SetView(metadata.View{State: l.state, Self: api.NoNode, Time: l.clusterTime})
	}
}

func (l *userGateway) setState(state *metadata.State) {
	if l.state != nil && state.Version <= l.state.Version {
		return
	}
	var addresses []string
	for _, member := range state.Members {
		if member.Role.HasData() && member.ClientAddress != "" {
			addresses = append(addresses, member.ClientAddress)
		}
	}
	if l.state == nil && l.pool.login.user != "" {
		go l.pool.warmLogins(addresses)
	}
	hasRevocation := l.state != nil && auth.HasRevocation(l.state, state)
	l.state = state
	if hasRevocation {
		l.revokeReads()
	}
	l.publishView()
	r := l.pool.router
	r.addresses.setMembers(addresses)
	if r.service.GetState() != nil {
		r.publishState()
	}
}

// revokeReads ends the waiting reads that the rights in l.state deny. New requests are left to the nodes, because
// l.state may lack a right that has just been granted.
func (l *userGateway) revokeReads() {
	l.pool.router.service.RevokeReads(func(request *api.Request) *api.Error {
		if request.Credential != l.pool.credential {
			return nil
		}
		denial, _ := errors.AsType[*api.Error](auth.AuthorizeRequest(l.state, request.User, request))
		return denial
	}, l.confirmState)
}

var errUnconfirmedState = errors.New("the relaying node may be behind the write leader's control state")

// confirmState returns nil if l.state includes the rights that the leader had at some time during the call. The
// leader's own link carries them before its reply. It runs outside the loop.
func (l *userGateway) confirmState(ctx context.Context) error {
	result := make(chan error, 1)
	request := api.Request{Kind: api.KindStateVersion, User: l.pool.login.user, Credential: l.pool.credential}
	call := &gateway.Call{Request: request, Done: func(call *gateway.Call) {
		version, _ := strconv.ParseUint(string(call.Response.Value), 10, 64) // The leader has formatted it.
		switch isDirect := l.leader != nil && l.path == l.leader.node; {
		case call.Response.Error != nil:
			result <- call.Response.Error
		case isDirect || l.state.Version >= version:
			result <- nil
		default:
			result <- errUnconfirmedState
		}
	}}
	l.pool.router.loop.Post(func() {
		if l.isRevoked {
			result <- errRevoked
		} else {
			l.gateway.Submit(call)
		}
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// warmLogins has each node verify the pool's password, so that no failover waits for the slow hash.
func (p *pool) warmLogins(addresses []string) {
	for _, address := range addresses {
		connection, err := p.router.dialer.dial(p.ctx, address, p.login, fairshare.Owner{User: p.login.user})
		if err == nil {
			_ = connection.Close()
		}
	}
}

func (l *userGateway) advance() (deadline host.Time) {
	l.changePath(l.selectPath(l.Now()))
	l.moveLocalReads()
	deadline = l.gateway.Advance()
	if count := l.gateway.GetResendCount(); count > l.resendCount {
		l.pool.router.metrics.resends.Add(float64(count - l.resendCount))
		l.resendCount = count
	}
	if l.reads.node != nil {
		l.reads.node.link.flush()
	}
	return deadline
}

// changePath leaves a working connection only once the stream has drained, so that the move fails no pipelined call.
func (l *userGateway) changePath(next *nodeConnection) {
	l.isMoving = l.isMoving || next != l.path
	if l.isMoving && (l.path == nil || l.path.ctx.Err() != nil || l.gateway.DrainStream()) {
		l.path = next
		l.isMoving = false
		l.gateway.ReopenStream()
	}
}

// selectPath also maintains the link to the leader.
func (l *userGateway) selectPath(now host.Time) *nodeConnection {
	var member *metadata.Member
	if r := l.pool.router; l.state != nil && (l.pool != r.anonymous || r.admitsAnonymous || l.gateway.HasCalls()) {
		member = l.state.GetMember(l.state.Leader)
	}
	if l.leader != nil && (member == nil || member.Name != l.leader.name) {
		if l.leader.node != nil {
			l.leader.node.close(errUnneeded)
		}
		l.leader = nil
	}
	if member == nil {
		return nil
	}
	if l.leader == nil {
		l.dialLeader(member, now+leaderDialTimeout)
	}
	dial, active := l.leader, l.pool.getActiveNode()
	if dial.node != nil && dial.node == l.path && l.gateway.IsStreamSilent() && reachesLeader(active) {
		dial.node.close(errSilentNode)
	}
	if dial.node != nil && dial.node.ctx.Err() == nil {
		return dial.node
	}
	if dial.endedAt != 0 && now >= dial.endedAt+dialInterval {
		l.dialLeader(member, now)
	}
	if dial.endedAt == 0 && now < dial.relayAt {
		return nil
	}
	return active
}

// detectLocalLeader sets localLeader if member runs on this machine. It runs outside the loop.
func (l *userGateway) detectLocalLeader(member *metadata.Member) {
	if dial.IsLocal(member.ClientAddress) {
		l.pool.router.loop.Post(func() {
			if l.leader != nil && l.leader.name == member.Name {
				l.localLeader = member.Name
			}
		})
	}
}

func (l *userGateway) dialLeader(member *metadata.Member, relayAt host.Time) {
	dial, p := &leaderDial{name: member.Name, relayAt: relayAt}, l.pool
	l.leader = dial
	go func() {
		// A replica can relay the stream while the dial lasts, and the dial can be the first to resolve the host name.
		l.detectLocalLeader(member)
		node, err := p.openLink(p.ctx, member.ClientAddress)
		l.detectLocalLeader(member)
		if err != nil && p.ctx.Err() == nil {
			p.router.failureLog.Do(func() { p.router.logger.Warn("cannot reach the leader directly", "error", err) })
		}
		p.router.loop.Post(func() {
			dial.node = node
			dial.endedAt = l.Now()
			if node != nil && l.leader != dial {
				node.close(errUnneeded)
			}
		})
		if node != nil {
			_ = node.startStatusWatch(p.ctx) // selectPath replaces a closed connection.
		}
	}()
}
