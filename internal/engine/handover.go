package engine

import (
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// drainTimeout bounds each stage of a handover, unless the successor lags.
	drainTimeout = 150 * time.Millisecond
	// handoverBackoff follows a handover without a successor. If no other node can lead, the same one is elected again.
	handoverBackoff = time.Second
	// maxBacklogDuration bounds for how long a handover to a lagging node refuses writes.
	maxBacklogDuration = 10 * time.Second
	// From backlogSampleDuration on, it is cancelled if the rate so far would exceed maxBacklogDuration.
	backlogSampleDuration = time.Second
	// A handover to a lagging node begins once that needs at most shortBacklogDuration for its backlog, and waits for
	// at most backlogTimeout. Gateways hold requests for longer than that and the election.
	shortBacklogDuration, backlogTimeout = 500 * time.Millisecond, 2 * time.Second
)

const switchoverCause = "an operator has run switchover"

// handover is a planned resignation, in two stages.
//
//  1. Writes under a revocable scope end on this leader, because its successor would abort them. They may wait for any
//     node, so the leader leaves new ones to its successor, and sequences all other requests meanwhile. At the
//     deadline it aborts those that have met no step, while their clients can still get a definite reply.
//  2. The leader sequences nothing until its log has committed, which takes only a majority, and has reached the
//     successor. Receipts that are still due come from the successor, in reply to the gateways' resends.
//
// See journal/handover.md.
type handover struct {
	successor api.NodeID
	// cause explains the handover to an operator.
	cause string
	// isStalled is metadata.Resignation.IsStalled.
	isStalled bool
	// deadline ends the present stage.
	deadline    host.Time
	isLastStage bool
	// Until backlogDeadline, the last stage lasts while the successor lacks lastIndex, at which that stage began.
	backlogDeadline host.Time
	lastIndex       uint64
}

// backlogWait precedes the handover to a node whose backlog is not short. The leader refuses writes, so that the
// backlog shrinks, and serves reads.
type backlogWait struct {
	successor api.NodeID
	startedAt host.Time
	// initialBytes is the successor's backlog at startedAt.
	initialBytes int64
	refusal      *api.Error
}

// isTooSlow reports whether the backlog, which is now remainingBytes, shrinks too slowly for maxBacklogDuration.
func (w *backlogWait) isTooSlow(now host.Time, remainingBytes int64) bool {
	elapsed := now - w.startedAt
	return elapsed >= backlogSampleDuration &&
		float64(w.initialBytes-remainingBytes)*maxBacklogDuration.Seconds() < float64(w.initialBytes)*elapsed.Seconds()
}

// isSequencing is false in the last stage of a handover, and in both if this node can accept no write.
func (l *leader) isSequencing() bool {
	if l.handover == nil {
		return true
	}
	return !l.handover.isLastStage && !isLeaderLeaving(l.engine.view.State) && !l.engine.lacksDiskSpace() &&
		l.engine.log.Memory.Level < api.MemoryExhausted
}

func isLeaderLeaving(state *metadata.State) bool {
	return !state.GetTopology().GetNodes().Contains(state.Leader)
}

func (l *leader) beginHandover(now host.Time, successor api.NodeID, cause string) {
	if l.handover == nil {
		l.handover = &handover{successor: successor, cause: cause, deadline: now + drainTimeout}
		l.sequencer.DiscardsRevocable = true
		l.engine.host.Logger().Info("handing over", "epoch", l.engine.view.State.Epoch, "cause", cause)
	}
}

func (l *leader) beginSwitchover(name string) *api.Error {
	now, view := l.engine.host.Now(), &l.engine.view
	member, successors := view.State.FindMember(name), l.selectSuccessors(now)
	switch {
	case member != nil && member.Role == metadata.RoleReadReplica:
		return api.Errorf(api.CodeErr, "node %q is a read replica, which cannot lead; promote it first", name)
	case member == nil || !member.Role.IsVotingReplica():
		return api.Errorf(api.CodeErr, "%.128q is not a data node", name)
	case !(successors & view.State.GetTopology().GetNodes()).Contains(member.ID):
		return api.Errorf(api.CodeRefused, "node %q is unreachable or has not caught up", name)
	case member.ID == view.Self:
	case l.hasExcessiveBacklog(member.ID):
		return api.Errorf(api.CodeRefused, "node %q needs over %v for its backlog; reduce the writes, and try again",
			name, maxBacklogDuration)
	case !l.grants.AreCoveredBy(successors):
		return api.Errorf(api.CodeRefused, "a switchover now would fence tables until unreachable nodes return; try again")
	case l.replicas.GetLive().Contains(member.ID):
		l.beginHandover(now, member.ID, switchoverCause)
	case l.placement.backlogWait == nil || l.placement.backlogWait.successor != member.ID:
		l.beginBacklogWait(now, member.ID)
	}
	return nil
}

// hasExcessiveBacklog reports whether node needs over maxBacklogDuration even at the delivery rate of all replicas.
// Its own rate is only its present share of a full link, and rises once writes are refused and peers can feed it.
// Whether it does rise shows only then; see backlogWait.isTooSlow.
func (l *leader) hasExcessiveBacklog(node api.NodeID) bool {
	limit := maxBacklogDuration.Seconds()
	return !l.replicas.GetLive().Contains(node) && l.replicas.EstimateBacklogSeconds(node) > limit &&
		float64(l.replicas.GetBacklogBytes(node)) > limit*l.progress.GetThroughput().DeliveryRate
}

func (l *leader) hasShortBacklog(node api.NodeID) bool {
	return l.replicas.GetLive().Contains(node) || l.replicas.EstimateBacklogSeconds(node) <= shortBacklogDuration.Seconds()
}

func (l *leader) beginBacklogWait(now host.Time, successor api.NodeID) {
	l.placement.backlogWait = &backlogWait{
		successor: successor, startedAt: now, initialBytes: l.replicas.GetBacklogBytes(successor),
		refusal: api.NewOverloadError("a handover waits until node %q has received its backlog",
			l.engine.view.State.GetNodeName(successor)),
	}
	l.advanceBacklogWait(now)
}

func (l *leader) advanceBacklogWait(now host.Time) {
	switch wait := l.placement.backlogWait; {
	case wait == nil:
		return
	case l.handover != nil:
	case now >= wait.startedAt+maxBacklogDuration || !l.replicas.IsReachable(now, wait.successor),
		!l.hasShortBacklog(wait.successor) && wait.isTooSlow(now, l.replicas.GetBacklogBytes(wait.successor)):
		l.placement.cancelledSuccessor = l.engine.view.State.GetNodeName(wait.successor)
		l.engine.host.Logger().Warn("cancelled the handover: the successor has not received its backlog",
			"successor", l.placement.cancelledSuccessor)
	case l.hasShortBacklog(wait.successor) && l.grants.AreCoveredBy(l.selectSuccessors(now)):
		l.beginHandover(now, wait.successor, switchoverCause)
		l.handover.backlogDeadline = now + backlogTimeout
	default:
		return
	}
	l.placement.backlogWait = nil
}

func (l *leader) resignIfDue(now host.Time) {
	if l.engine.isShuttingDown && now >= l.engine.nextHandoverAt {
		l.beginHandover(now, api.NoNode, "its process is stopping")
	}
	l.advanceBacklogWait(now)
	l.handOverIfMisplaced(now)
	if now-l.leaseHeldAt > leaseLossTimeout {
		l.engine.resign("lease_lost", api.NoNode)
	} else if l.handover != nil && l.advanceHandover(now) {
		if l.handover.successor == api.NoNode {
			l.engine.nextHandoverAt = now + handoverBackoff
		}
		reason := "handover"
		if l.handover.isStalled {
			reason = "stalled"
		}
		l.engine.resign(reason, l.handover.successor)
	}
}

// advanceHandover reports whether the leader should resign now.
func (l *leader) advanceHandover(now host.Time) bool {
	h := l.handover
	if !h.isLastStage {
		if l.tracker.HasRevocableWrite() && now < h.deadline {
			return false
		}
		l.tracker.AbortRevocable(now)
		h.isLastStage = true
		h.lastIndex = l.batcher.lastIndex
		h.deadline = now + drainTimeout
		l.engine.host.Logger().Info("stopped sequencing", "epoch", l.engine.view.State.Epoch)
	}
	if now < h.backlogDeadline && l.replicas.IsReachable(now, h.successor) &&
		l.progress.Durable[h.successor] < h.lastIndex {
		// Without the backlog, it would lose the election to this node's longer log.
		h.deadline = now + drainTimeout
	}
	return l.isDrained() || now >= h.deadline
}

// selectSuccessors returns the nodes that a switchover may name. If most replicas lag, the leader's link may be the
// cause, and those whose lag is like the others' count too.
func (l *leader) selectSuccessors(now host.Time) api.NodeSet {
	state, nodes := l.engine.view.State, l.replicas.GetLive()
	if medianLag := l.replicas.GetMedianLag(now, state.Leader); medianLag > replicastate.MaxLiveLag {
		for node := range state.GetCaughtUpReplicas().All() {
			if l.replicas.IsReachable(now, node) && l.replicas.GetLag(now, node) <= 2*medianLag {
				nodes = nodes.With(node)
			}
		}
	}
	return nodes
}

func (l *leader) isDrained() bool {
	successor, lastIndex := l.handover.successor, l.batcher.lastIndex
	return l.streams.isDrained() && l.tracker.IsResolvedThrough(lastIndex) &&
		(successor == api.NoNode || l.progress.Durable[successor] == lastIndex)
}

// resign ends this process's leadership of the current epoch. reason is in snake_case.
func (e *Engine) resign(reason string, successor api.NodeID) {
	e.host.CountEvent("resigned_" + reason)
	e.host.Logger().Info("resigned as write leader", "epoch", e.view.State.Epoch, "reason", reason)
	resignation := metadata.Resignation{Epoch: e.view.State.Epoch, Successor: successor}
	if l := e.leader; l != nil {
		resignation.IsLogSafe = l.grants.GetRedundantIndex() >= max(l.batcher.lastIndex, 1)
		resignation.IsStalled = l.handover != nil && l.handover.isStalled
		description := strings.ReplaceAll(reason, "_", " ")
		if l.handover != nil {
			description += " (" + l.handover.cause + ")"
		}
		e.config.Telemetry.SetResignation(description)
		l.close()
		e.leader = nil
	}
	e.config.Link.Resign(resignation)
}
