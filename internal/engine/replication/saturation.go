package replication

import (
	"fmt"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
)

// Throughput holds the recent rates of the leader's log, in bytes per second. Large frames arrive in few of the
// samples, so each rate is at least half of its previous value.
type Throughput struct {
	AppendRate float64
	// DeliveryRate is the sum over the replicas whose source is the leader. It includes the copies that relays make.
	DeliveryRate float64
}

// throughputMeter samples Throughput once in transferSampleInterval.
type throughputMeter struct {
	Throughput
	deliveredBytes int64
	start          transferSample
	// requestBytes counts what each node's gateway has sent since start. requestRates is sampled like AppendRate.
	requestBytes [api.MaxMembers]int
	requestRates [api.MaxMembers]float64
}

func (m *throughputMeter) update(now host.Time, appendedBytes int64) {
	if now-m.start.at < transferSampleInterval {
		return
	}
	if seconds := (now - m.start.at).Seconds(); m.start.at != 0 {
		m.AppendRate = max(m.AppendRate/2, float64(appendedBytes-m.start.appendedBytes)/seconds)
		m.DeliveryRate = max(m.DeliveryRate/2, float64(m.deliveredBytes-m.start.receivedBytes)/seconds)
		for node, byteCount := range m.requestBytes {
			m.requestRates[node] = max(m.requestRates[node]/2, float64(byteCount)/seconds)
		}
	}
	clear(m.requestBytes[:])
	m.start = transferSample{at: now, appendedBytes: appendedBytes, receivedBytes: m.deliveredBytes}
}

// countDelivery runs before confirm replaces the last one of r.
func (p *Progress) countDelivery(r *replica, session Session, confirm *Confirm) {
	isFedByLeader := r.Source == p.state.Leader || confirm.Source == p.state.Leader
	if isFedByLeader && session.Run == r.session.Run && confirm.ReceivedBytes > r.ReceivedBytes {
		p.throughput.deliveredBytes += int64(confirm.ReceivedBytes - r.ReceivedBytes)
	}
}

// CountRequestBytes records a message of requests. from may be a router.
func (p *Progress) CountRequestBytes(from api.NodeID, byteCount int) {
	if int(from) < api.MaxMembers {
		p.throughput.requestBytes[from] += byteCount
	}
}

// selectBusyGateways returns the replicas whose clients' requests take about as much of their uplink as a copy of the
// log would.
func (p *Progress) selectBusyGateways() (nodes api.NodeSet) {
	minRate := max(p.throughput.AppendRate, p.log.options.MinRelayedRate) / 2
	for node := range p.nodes.Without(p.state.Leader).All() {
		if p.throughput.requestRates[node] > minRate {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// GetThroughput returns the rates of the last seconds.
func (p *Progress) GetThroughput() Throughput { return p.throughput.Throughput }

// GetDeliveredBytes returns the total of which Throughput.DeliveryRate is the rate.
func (p *Progress) GetDeliveredBytes() int64 { return p.throughput.deliveredBytes }

// GetSentBytes returns how much of the log a leader's Sender has passed to its connections. Unlike GetDeliveredBytes, that
// omits the copies that relays make, and includes what still waits in buffers.
func (s *Sender) GetSentBytes() int64 {
	if s.fanOut == nil {
		return s.sentBytes
	}
	return s.sentBytes + s.fanOut.shardBytes
}

// hasOwnCause reports whether the replica's last Confirm explains lag by something other than the network.
func (r *replica) hasOwnCause(lag time.Duration) bool {
	return r.IsDiskSlow || r.IsDiskFull || r.Rebuilding || r.AwaitsControlState || lag <= 3*r.WriteDuration
}

// SelectUnimpaired returns the replicas that count toward rules, and that lag by at most maxLag or would with a
// working link.
func (p *Progress) SelectUnimpaired(now host.Time, maxLag time.Duration) (nodes api.NodeSet) {
	for node := range p.nodes.Without(p.state.Leader).All() {
		r, lag := &p.replicas[node], p.states.GetLag(now, node)
		if r.member.CaughtUp && (lag <= maxLag || !r.hasOwnCause(lag)) {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// SelectLinkLimited returns the replicas that wait for the leader's link, or no node if that is not the limit. A peer
// can feed any replica, so it is the limit if every one lags, and at least two of them have no cause of their own.
// A leader that lacks the CPU to send its log has the same lags.
func (p *Progress) SelectLinkLimited(now host.Time) (nodes api.NodeSet) {
	for node := range p.nodes.Without(p.state.Leader).All() {
		r := &p.replicas[node]
		if !r.member.CaughtUp || !p.states.IsReachable(now, node) {
			continue
		}
		lag := p.states.GetLag(now, node)
		if lag <= replicastate.MaxLiveLag {
			return 0
		}
		if !r.hasOwnCause(lag) {
			nodes = nodes.With(node)
		}
	}
	if nodes.Count() < 2 {
		return 0
	}
	return nodes
}

// explainSaturation describes the leader, given a result of SelectLinkLimited, or returns "".
func (p *Progress) explainSaturation(now host.Time, limited api.NodeSet) string {
	if limited == 0 {
		return ""
	}
	lowestLag := findLowest(limited, func(node api.NodeID) time.Duration { return p.states.GetLag(now, node) })
	return fmt.Sprintf("its link or its CPU is probably saturated: every replica lags by %v or more, while it delivers "+
		"%.2f MB/s to all of them and appends %.2f MB/s", lowestLag.Round(time.Millisecond),
		p.throughput.DeliveryRate/1e6, p.throughput.AppendRate/1e6)
}
