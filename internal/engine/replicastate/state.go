package replicastate

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	// SilenceTimeout is how long a peer may send nothing before it is unreachable.
	SilenceTimeout = 300 * time.Millisecond
	// MaxLiveLag is the highest lag of a node in state Live.
	MaxLiveLag = 500 * time.Millisecond
	// A node has failed or recovered once it has been outside or in state Live for settlingTime. With SilenceTimeout,
	// that is the second after which the monitor refuses writes.
	settlingTime = 700 * time.Millisecond
	// A new leader presumes every node reachable for SilenceTimeout divided by presumptionDivisor.
	presumptionDivisor = 3
)

// State says how well a node follows the leader's log.
type State uint8

// States.
const (
	// Unreachable has sent nothing for SilenceTimeout.
	Unreachable State = iota
	// CatchingUp lags by more than MaxLiveLag, or counts toward no rule yet. A peer usually feeds it.
	CatchingUp
	// Live may be eligible for a grant, feed a catch-up, relay frames and succeed the leader.
	Live
)

func (t *Tracker) updateState(now host.Time, node api.NodeID) {
	r := &t.replicas[node]
	isPresumedReachable := t.GetEpochAge(now) < SilenceTimeout/presumptionDivisor
	switch {
	case !isPresumedReachable && !t.IsReachable(now, node):
		r.state = Unreachable
	case t.joining.Contains(node) || r.getLag(now) > MaxLiveLag:
		r.state = CatchingUp
	default:
		r.state = Live
	}
	if isLive := r.state == Live; isLive != t.live.Contains(node) {
		t.live ^= api.NodeSet(0).With(node)
		r.changedAt = now
	}
	t.unsettled = t.unsettled.Without(node)
	if now-max(r.changedAt, t.startedAt) < settlingTime {
		t.unsettled = t.unsettled.With(node)
	}
}

// GetState returns the state of node at the last Update or ObserveMessage.
func (t *Tracker) GetState(node api.NodeID) State { return t.replicas[node].state }

// GetLive returns the nodes in state Live.
func (t *Tracker) GetLive() api.NodeSet { return t.live }

// GetUnsettled returns the nodes that have entered or left state Live recently, and all nodes after an election. Such
// a node stays in the log grant, and neither causes a handover nor receives one.
func (t *Tracker) GetUnsettled() api.NodeSet { return t.unsettled & t.nodes }

// WasHeard reports whether the present incarnation of node has sent this leader anything.
func (t *Tracker) WasHeard(node api.NodeID) bool { return t.replicas[node].heardAt != 0 }

// IsReachable reports whether node has sent anything within SilenceTimeout. It presumes nothing after an election.
func (t *Tracker) IsReachable(now host.Time, node api.NodeID) bool {
	return t.WasHeard(node) && now-t.replicas[node].heardAt <= SilenceTimeout
}

// SelectReachable returns the nodes for which IsReachable holds.
func (t *Tracker) SelectReachable(now host.Time) (nodes api.NodeSet) {
	for node := range t.nodes.All() {
		if t.IsReachable(now, node) {
			nodes = nodes.With(node)
		}
	}
	return nodes
}

// SetSuspects names the nodes that the previous leader held, or that may have failed with it.
func (t *Tracker) SetSuspects(nodes api.NodeSet) { t.suspects = nodes }

// GetSuspects returns those of SetSuspects that have confirmed no entry of this epoch.
func (t *Tracker) GetSuspects() api.NodeSet { return t.suspects }

// SetHeld names the nodes that the monitor holds after a fault. They are avoided as relays and as successors, even in
// state Live.
func (t *Tracker) SetHeld(nodes api.NodeSet) { t.held = nodes }

// GetHeld returns the argument of the last SetHeld.
func (t *Tracker) GetHeld() api.NodeSet { return t.held }
