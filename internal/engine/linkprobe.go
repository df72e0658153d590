package engine

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A leader whose link keeps every replica behind hands over to a node whose link is faster. Any idle link has a lower
// delay than a full one, so a link probe measures bandwidth, in two transfers to the same peer:
//
//  1. The candidate must send much faster than the leader delivers the log, which equal links cannot.
//  2. The leader must fail to, since otherwise its link is not what limits the replicas.
//
// See journal/bug-f59-saturated-leader.md.
const (
	// A candidate needs minDeliveryFactor times the leader's delivery rate, and minAppendFactor times its append rate.
	minDeliveryFactor, minAppendFactor = 3, 1.5
	// A transfer is what the leader delivers in linkProbeSeconds, and at least minLinkProbeBytes.
	linkProbeSeconds  = 0.5
	minLinkProbeBytes = 64 << 10
	// The first probe follows minLinkProbeInterval after the saturation was noticed. The interval then doubles.
	// maxLinkProbeInterval is also how long a result holds, and the pause after which a saturation is a new one.
	minLinkProbeInterval, maxLinkProbeInterval = time.Second, time.Minute
	linkCheckInterval                          = 50 * time.Millisecond
	// maxAutomaticBacklogDuration is the most that a candidate may need for its backlog.
	maxAutomaticBacklogDuration = 5 * time.Second
	// saturatedBackoff is how long a node avoids leading after it has handed over for its link.
	saturatedBackoff = 10 * time.Minute
)

type linkProbeStage uint8

const (
	linkProbeIdle linkProbeStage = iota
	linkProbeAwaitsCandidate
	// linkProbeAwaitsLeader ends at linkProbe.deadline, with the result that the candidate is faster.
	linkProbeAwaitsLeader
)

// linkProbe is the leader's side.
type linkProbe struct {
	checkAt, saturatedAt, startAt host.Time
	interval                      time.Duration
	ranker                        metadata.Ranker
	// probed holds the candidates of the present round, in which each has one turn.
	probed api.NodeSet
	// peakDeliveryRate is the highest since the first probe of this saturation. The present rate may be far below the
	// link's, which also carries the frames that a replica discards after a change of its source.
	peakDeliveryRate float64

	// The rest describes the last probe.
	stage     linkProbeStage
	candidate api.NodeID
	request   forward.LinkProbe
	// timeout is the most that the transfer of a faster node takes.
	timeout       time.Duration
	candidateRate float64
	deadline      host.Time
}

// handOverIfSaturated starts link probes, and acts on the result once the candidate's backlog allows it.
func (l *leader) handOverIfSaturated(now host.Time) {
	e, p := l.engine, &l.placement.link
	if now < p.checkAt || !l.isServing || l.handover != nil || l.placement.backlogWait != nil ||
		!e.config.Options.HandsOverWhenSaturated || e.view.State.GetClusterVersion() < api.ClusterVersion4 {
		return
	}
	p.checkAt = now + linkCheckInterval
	limited := l.progress.SelectLinkLimited(now)
	if limited == 0 {
		return
	}
	if p.saturatedAt == 0 || now-p.saturatedAt > maxLinkProbeInterval {
		p.interval, p.startAt, p.peakDeliveryRate = minLinkProbeInterval, now+minLinkProbeInterval, 0
	}
	if now >= p.startAt || p.peakDeliveryRate > 0 {
		p.peakDeliveryRate = max(p.peakDeliveryRate, l.progress.GetThroughput().DeliveryRate)
	}
	p.saturatedAt = now
	candidates := l.selectLinkCandidates(now, limited)
	hasResult := p.stage == linkProbeAwaitsLeader && now-p.deadline < maxLinkProbeInterval &&
		candidates.Contains(p.candidate)
	switch {
	case !hasResult && now >= p.startAt && candidates != 0:
		l.startLinkProbe(now, candidates, limited)
	case hasResult && now >= p.deadline && l.isBacklogAcceptable(p.candidate) &&
		p.candidateRate >= l.computeRequiredRate() && l.grants.AreCoveredBy(l.selectSuccessors(now)):
		e.host.CountEvent("automatic_handover")
		e.host.Logger().Info("another node should lead", "candidates", e.view.State.GetNodeName(p.candidate),
			"reason", "link", "bytes_per_second", int64(p.peakDeliveryRate),
			"candidate_bytes_per_second", int64(p.candidateRate))
		e.unfitUntil = now + saturatedBackoff
		p.stage, p.startAt = linkProbeIdle, now+maxLinkProbeInterval // The wait may be cancelled.
		l.beginBacklogWait(now, p.candidate)
	}
}

// isBacklogAcceptable accepts a backlog for which writes must be refused only while the writes keep the link full.
// After a burst it becomes short by itself.
func (l *leader) isBacklogAcceptable(node api.NodeID) bool {
	throughput := l.progress.GetThroughput()
	return l.hasShortBacklog(node) || (2*throughput.AppendRate > throughput.DeliveryRate &&
		l.replicas.EstimateBacklogSeconds(node) <= maxAutomaticBacklogDuration.Seconds())
}

func (l *leader) computeRequiredRate() float64 {
	return max(minDeliveryFactor*l.placement.link.peakDeliveryRate,
		minAppendFactor*l.progress.GetThroughput().AppendRate, minLinkProbeBytes)
}

// selectLinkCandidates returns those of limited that can meet as many floors in use as the leader.
func (l *leader) selectLinkCandidates(now host.Time, limited api.NodeSet) (candidates api.NodeSet) {
	view, ranker := &l.engine.view, &l.placement.link.ranker
	available := limited.With(view.Self)
	own := ranker.RankLeader(view.State, view.Self, available, 0)
	nodes := limited & l.selectSuccessors(now) & view.State.GetTopology().GetNodes() &^ l.progress.Applying
	for node := range nodes.All() {
		if ranker.RankLeader(view.State, node, available, 0).Unmet.CompareInUse(own.Unmet) <= 0 {
			candidates = candidates.With(node)
		}
	}
	return candidates
}

func (l *leader) startLinkProbe(now host.Time, candidates, limited api.NodeSet) {
	e, p := l.engine, &l.placement.link
	state := e.view.State
	if candidates&^p.probed == 0 {
		p.probed = 0
	}
	p.candidate = l.findMostAdvanced(metadata.SelectBestLeaders(candidates&^p.probed,
		func(node api.NodeID) metadata.LeaderRank {
			return p.ranker.RankLeader(state, node, limited.With(e.view.Self), 0)
		}))
	p.probed = p.probed.With(p.candidate)
	// The path to another group includes more of what a leader needs.
	peers := limited.Without(p.candidate)
	peers = cmp.Or(peers&^state.SelectGroup(state.GetMember(p.candidate).Group), peers)
	byteCount := min(max(linkProbeSeconds*p.peakDeliveryRate, minLinkProbeBytes), forward.MaxLinkProbeBytes)
	p.request = forward.LinkProbe{
		Kind: forward.LinkProbeRequest, Epoch: state.Epoch, ID: p.request.ID + 1, Peer: l.findMostAdvanced(peers),
		ByteCount: uint64(byteCount),
	}
	p.stage = linkProbeAwaitsCandidate
	p.timeout = time.Duration(byteCount / l.computeRequiredRate() * float64(time.Second))
	p.interval = min(2*p.interval, maxLinkProbeInterval)
	p.startAt = now + p.interval
	e.host.CountEvent("link_probe_started")
	e.sendLinkProbe(p.candidate, p.request)
}

// receiveLinkResult takes the duration of a transfer by sender, which is the candidate or the leader.
func (l *leader) receiveLinkResult(now host.Time, sender api.NodeID, id uint64, duration time.Duration) {
	e, p := l.engine, &l.placement.link
	switch {
	case id != p.request.ID:
	case sender == e.view.Self && now < p.deadline:
		p.stage = linkProbeIdle
	case sender == p.candidate && p.stage == linkProbeAwaitsCandidate && duration > 0 && duration <= p.timeout:
		p.stage = linkProbeAwaitsLeader
		p.candidateRate = float64(p.request.ByteCount) / duration.Seconds()
		// A saturated link has no more than the delivery rate for it, and so needs minDeliveryFactor timeouts.
		p.deadline = now + 2*p.timeout
		e.sendLinkProbeData(now, p.request)
	}
}

func (e *Engine) receiveLinkProbe(from api.NodeID, payload []byte) error {
	probe, err := forward.DecodeLinkProbe(payload)
	if err != nil || !e.hasRoleIn(probe.Epoch) {
		return err
	}
	switch now, leader := e.host.Now(), e.view.State.Leader; {
	case probe.Kind == forward.LinkProbeRequest && from == leader && !e.report.Unfit:
		e.sendLinkProbeData(now, probe)
	case probe.Kind == forward.LinkProbeData:
		probe.Kind = forward.LinkProbeEcho
		e.sendLinkProbe(from, probe)
	case probe.Kind == forward.LinkProbeEcho && e.leader != nil:
		e.leader.receiveLinkResult(now, e.view.Self, probe.ID, now-probe.Time)
	case probe.Kind == forward.LinkProbeEcho:
		probe.Kind, probe.Time = forward.LinkProbeResult, now-probe.Time
		e.sendLinkProbe(leader, probe)
	case probe.Kind == forward.LinkProbeResult && e.leader != nil:
		e.leader.receiveLinkResult(now, from, probe.ID, probe.Time)
	}
	return nil
}

func (e *Engine) sendLinkProbeData(now host.Time, request forward.LinkProbe) {
	request.Kind, request.Time = forward.LinkProbeData, now
	e.sendLinkProbe(request.Peer, request)
}

func (e *Engine) sendLinkProbe(to api.NodeID, probe forward.LinkProbe) {
	e.host.Send(to, host.ChannelHint, forward.EncodeLinkProbe(&probe))
}
