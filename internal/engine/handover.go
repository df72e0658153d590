package engine

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	// drainTimeout bounds how long a handover waits for requests in progress and for the successor.
	drainTimeout = 150 * time.Millisecond
	// fullDiskTimeout is how long a leader refuses writes for lack of space before it hands over.
	fullDiskTimeout = 2 * time.Second
)

// handover is a planned resignation. The leader stops sequencing, so that its successor's log becomes as
// long as its own.
type handover struct {
	successor api.NodeID
	deadline  host.Time
}

func (l *leader) beginHandover(now host.Time, successor api.NodeID) {
	if l.handover == nil {
		l.handover = &handover{successor, now + drainTimeout}
	}
}

func (l *leader) beginSwitchover(name string) *api.Error {
	now, view := l.engine.host.Now(), &l.engine.view
	member := view.State.FindMember(name)
	switch {
	case member == nil || member.Witness:
		return api.Errorf(api.CodeErr, "%.128q is not a data node", name)
	case !(l.progress.GetHealthy(now) & view.State.GetTopology().GetNodes()).Contains(member.ID):
		return api.Errorf(api.CodeRefused, "node %q is unreachable or has not caught up", name)
	case member.ID != view.Self:
		l.beginHandover(now, member.ID)
	}
	return nil
}

func (l *leader) resignIfDue(now host.Time) {
	if l.engine.isShuttingDown || l.isOnlyLocalDiskFull(now) {
		l.beginHandover(now, api.NoNode)
	}
	if now-l.leaseHeldAt > leaseLossTimeout {
		l.engine.resign("lease_lost", api.NoNode)
	} else if l.handover != nil && (now >= l.handover.deadline || l.isDrained()) {
		l.engine.resign("handover", l.handover.successor)
	}
}

// isOnlyLocalDiskFull reports whether the disk has filled up while a majority of the others still confirm.
func (l *leader) isOnlyLocalDiskFull(now host.Time) bool {
	if !l.engine.lacksDiskSpace() {
		l.diskSpaceAt = now
	}
	return l.diskSpaceAt != 0 && now-l.diskSpaceAt > fullDiskTimeout &&
		2*l.progress.GetHealthy(now).Without(l.engine.view.Self).Count() > l.tracker.Nodes.Count()
}

func (l *leader) isDrained() bool {
	successor, lastIndex := l.handover.successor, l.batcher.lastIndex
	return l.tracker.WaitingCount == 0 && l.grants.SafeIndex == lastIndex && (successor == api.NoNode || l.progress.Durable[successor] == lastIndex)
}

// resign ends this process's leadership of the current epoch. reason is in snake_case.
func (e *Engine) resign(reason string, successor api.NodeID) {
	e.host.CountEvent("resigned_" + reason)
	e.host.Logger().Info("resigned as write leader", "epoch", e.view.State.Epoch, "reason", reason)
	if e.leader != nil {
		e.leader.close()
		e.leader = nil
	}
	e.config.Link.Resign(e.view.State.Epoch, successor)
}
