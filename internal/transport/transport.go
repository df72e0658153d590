// Package transport carries messages between nodes over TCP, with one connection for each sender,
// receiver and channel. A replaced connection resumes its predecessor's stream of bytes. A message is
// lost only if its queue is full, a dial fails, the peer restarts or has not yet seen the stream's
// first byte. It is never duplicated or damaged.
// See journal/peer-transport.md.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/dial"
	"github.com/tervola/quorate/internal/host"
)

// Receiver takes ownership of a message. It may block, which applies backpressure to that connection.
type Receiver func(from api.NodeID, channel host.Channel, payload []byte)

// Config configures a Transport.
type Config struct {
	// Name is this node's name.
	Name string
	// Listener accepts plain TCP connections. The Transport closes it.
	Listener net.Listener
	// TLS enables mutual TLS if set. It holds this node's certificate in Certificates and the cluster's
	// authority in RootCAs. A certificate must list its node's name as a DNS name.
	TLS *tls.Config
	// Settings describes the configuration that must be equal on all nodes. A peer with another is refused.
	Settings string
	// DialAddresses overrides the addresses of peers, by name.
	DialAddresses map[string]string
	Receive       Receiver
	// FlushReceived, if set, follows one or more calls of Receive, before their goroutine waits for more input.
	FlushReceived func(channel host.Channel)
	// OnProgress, if set, is called about every progressInterval while the bytes of one message keep arriving.
	OnProgress func(from api.NodeID, channel host.Channel)
	// HandleCall answers Call. With TLS, caller is a name that the caller's certificate lists.
	HandleCall func(caller string, request []byte) ([]byte, error)
	// OnRelease, if set, receives a member's release at each handshake other than a call, also if that release is refused.
	OnRelease func(name string, release api.Release)
	Logger    *slog.Logger
}

// Peer is a member of the cluster.
type Peer struct {
	ID      api.NodeID `json:"id"`
	Name    string     `json:"name"`
	Address string     `json:"address"`
	// IsRelocated says that the member no longer runs at Address, but at its entry in Config.DialAddresses.
	IsRelocated bool `json:"-"`
}

// Counters holds the totals of one channel.
type Counters struct {
	SentBytes, ReceivedBytes, DroppedMessages, Connections atomic.Uint64
}

// Transport sends and receives one node's messages.
type Transport struct {
	config     Config
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	warnings   rate.Sometimes
	counters   [host.ChannelCount]Counters
	// links is written under mutex and read without it. A link is created by its first message.
	links [api.MaxMembers][host.ConnectionCount]atomic.Pointer[link]

	mutex     sync.Mutex
	clusterID string
	self      Peer
	// peers holds the members, and any other node of this cluster that has connected since the last
	// change. The latter lets a node with an outdated member list answer a new member.
	peers   map[api.NodeID]Peer
	inbound map[inboundKey]*inboundStream
	// names resolves the members' addresses, because a failover opens links that have never been used. That
	// includes this node's own, which a status request probes.
	names dial.Prefetcher
}

// New starts a Transport. It serves only calls until SetPeers.
func New(config Config) *Transport {
	if config.FlushReceived == nil {
		config.FlushReceived = func(host.Channel) {}
	}
	t := &Transport{config: config, inbound: map[inboundKey]*inboundStream{}}
	t.warnings.Interval = 10 * time.Second
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	return t
}

// Close closes every connection and waits for calls of Config.Receive to return.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.config.Listener.Close()
	t.goroutines.Wait()
}

// GetCounters returns the live counters of channel.
func (t *Transport) GetCounters(channel host.Channel) *Counters {
	return &t.counters[channel.GetReceivingChannel()]
}

// GetRoundTrip returns the round trip to the most distant connected peer, as the handshakes have measured it, or 0. A peer
// may have been slow in one, so each counts with its lowest, and the result is at most a third of HandshakeTimeout.
func (t *Transport) GetRoundTrip() (longest time.Duration) {
	for node := range t.links {
		var samples []time.Duration
		for channel := range t.links[node] {
			if l := t.links[node][channel].Load(); l != nil {
				if connection := l.connection.Load(); connection != nil {
					samples = append(samples, connection.roundTrip)
				}
			}
		}
		if len(samples) > 0 {
			longest = max(longest, slices.Min(samples))
		}
	}
	return min(longest, HandshakeTimeout/3)
}

// SetPeers replaces the members. The first call includes this node. Its ID changes if it has started from a disk
// that predates its removal and a later addition; the links, whose handshakes state that ID, are then replaced.
func (t *Transport) SetPeers(clusterID string, peers []Peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isOtherCluster := t.clusterID != clusterID // An empty node can leave a cluster that it has not joined.
	t.clusterID = clusterID
	t.peers = map[api.NodeID]Peer{}
	var addresses []string
	for _, peer := range peers {
		t.peers[peer.ID] = peer
		addresses = append(addresses, t.getDialAddress(peer))
		if peer.Name == t.config.Name {
			t.self = peer
		}
	}
	t.names.SetAddresses(t.ctx, addresses)
	for _, stream := range t.inbound {
		if isOtherCluster || t.admitPeer(stream.peer) != nil {
			stream.cancel()
		}
	}
	for node := range t.links {
		for channel := range t.links[node] {
			l := t.links[node][channel].Load()
			if l != nil && (isOtherCluster || l.peer != t.peers[l.peer.ID] || l.dialer.hello.From != t.self) {
				t.links[node][channel].Store(nil)
				l.cancel()
			}
		}
	}
}

func (t *Transport) getDialAddress(peer Peer) string {
	return cmp.Or(t.config.DialAddresses[peer.Name], peer.Address)
}

// Send implements host.Host.Send. It is safe for concurrent use.
func (t *Transport) Send(to api.NodeID, channel host.Channel, parts ...[]byte) {
	if l := t.getLink(to, channel); l == nil || !l.queue.push(parts) {
		t.GetCounters(channel).DroppedMessages.Add(1)
	}
}

func (t *Transport) getLink(to api.NodeID, channel host.Channel) *link {
	if to >= api.MaxMembers {
		return nil
	}
	slot := &t.links[to][channel]
	if l := slot.Load(); l != nil {
		return l
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer, found := t.peers[to]
	if l := slot.Load(); l != nil || !found || t.ctx.Err() != nil {
		return l
	}
	l := &link{
		peer: peer, queue: newSendQueue(channel), counters: t.GetCounters(channel), unacknowledged: new(retransmissionBuffer),
		logger: t.config.Logger.With("peer", peer.Name, "channel", GetChannelName(channel)),
		dialer: dialer{
			address: t.getDialAddress(peer), tls: t.config.TLS, onRelease: t.config.OnRelease,
			hello: hello{ClusterID: t.clusterID, Settings: t.config.Settings, From: t.self, To: peer.Name, Channel: channel},
		},
	}
	l.ctx, l.cancel = context.WithCancel(t.ctx)
	if to == t.self.ID {
		t.goroutines.Go(func() { l.deliverLocally(t.config.Receive, t.config.FlushReceived) })
	} else {
		t.goroutines.Go(l.deliverRemotely)
	}
	slot.Store(l)
	return l
}

// GetChannelName returns the name of channel in logs and metrics.
func GetChannelName(channel host.Channel) string {
	return [host.ChannelCount]string{"control", "replication", "request", "reply", "rebuild", "merge", "retired"}[channel.GetReceivingChannel()]
}
