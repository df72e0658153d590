package engine

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	// drainTimeout bounds how long a handover waits for requests in progress and for the successor.
	drainTimeout = 150 * time.Millisecond
	// abortTimeout bounds how long it then waits for the abort record of the writes that have met no step.
	abortTimeout = 150 * time.Millisecond
	// fullDiskTimeout is how long a leader refuses writes for lack of space before it hands over.
	fullDiskTimeout = 2 * time.Second
	// handoverBackoff follows a handover without a successor. If no other node can lead, the same one is elected again.
	handoverBackoff = time.Second
)

// handover is a planned resignation. The leader stops sequencing, so that its successor's log becomes as
// long as its own.
type handover struct {
	successor api.NodeID
	deadline  host.Time
	// hasAborted is set once the drain has timed out. deadline then ends the wait for the abort records.
	hasAborted bool
}

func (l *leader) beginHandover(now host.Time, successor api.NodeID) {
	if l.handover == nil {
		l.handover = &handover{successor: successor, deadline: now + drainTimeout}
	}
}

func (l *leader) beginSwitchover(name string) *api.Error {
	now, view := l.engine.host.Now(), &l.engine.view
	member := view.State.FindMember(name)
	switch {
	case member == nil || member.Witness:
		return api.Errorf(api.CodeErr, "%.128q is not a data node", name)
	case !(l.replicas.GetLive() & view.State.GetTopology().GetNodes()).Contains(member.ID):
		return api.Errorf(api.CodeRefused, "node %q is unreachable or has not caught up", name)
	case member.ID == view.Self:
	case !l.grants.AreCoveredBy(l.replicas.GetLive()):
		return api.Errorf(api.CodeRefused, "a switchover now would fence tables until unreachable nodes return; try again")
	default:
		l.beginHandover(now, member.ID)
	}
	return nil
}

func (l *leader) resignIfDue(now host.Time) {
	if (l.engine.isShuttingDown || l.isOnlyLocalDiskFull(now)) && now >= l.engine.nextHandoverAt {
		l.beginHandover(now, api.NoNode)
	}
	l.handOverIfMisplaced(now)
	if now-l.leaseHeldAt > leaseLossTimeout {
		l.engine.resign("lease_lost", api.NoNode)
	} else if l.handover != nil && l.advanceHandover(now) {
		if l.handover.successor == api.NoNode {
			l.engine.nextHandoverAt = now + handoverBackoff
		}
		l.engine.resign("handover", l.handover.successor)
	}
}

// advanceHandover reports whether the leader should resign now. It first aborts the writes that have met no step.
// Its successor would too, but the clients of a node that is stopping would get UNKNOWN.
func (l *leader) advanceHandover(now host.Time) bool {
	h := l.handover
	if !h.hasAborted && now >= h.deadline {
		l.tracker.AbortRevocable(now)
		h.hasAborted, h.deadline = true, now+abortTimeout
	}
	return l.isDrained() || now >= h.deadline || h.hasAborted && !l.tracker.HasPendingAbort()
}

// isOnlyLocalDiskFull reports whether the disk has filled up while a majority of the others still confirm.
func (l *leader) isOnlyLocalDiskFull(now host.Time) bool {
	if !l.engine.lacksDiskSpace() {
		l.diskSpaceAt = now
	}
	return l.diskSpaceAt != 0 && now-l.diskSpaceAt > fullDiskTimeout &&
		2*l.replicas.GetLive().Without(l.engine.view.Self).Count() > l.tracker.Nodes.Count()
}

func (l *leader) isDrained() bool {
	successor, lastIndex := l.handover.successor, l.batcher.lastIndex
	if slices.ContainsFunc(l.streams.ready, (*stream).hasUnsentResponses) {
		return false
	}
	return l.tracker.WaitingCount == 0 && l.grants.SafeIndex == lastIndex && (successor == api.NoNode || l.progress.Durable[successor] == lastIndex)
}

// resign ends this process's leadership of the current epoch. reason is in snake_case.
func (e *Engine) resign(reason string, successor api.NodeID) {
	e.host.CountEvent("resigned_" + reason)
	e.host.Logger().Info("resigned as write leader", "epoch", e.view.State.Epoch, "reason", reason)
	if e.leader != nil {
		e.config.Telemetry.SetResignation(reason)
		e.leader.close()
		e.leader = nil
	}
	e.config.Link.Resign(e.view.State.Epoch, successor)
}
