package control

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

type phase uint8

const (
	phaseChecking   phase = iota // Comparing the disk's stamp with the peers' records.
	phaseRejected                // Waiting until a member has recorded that the disk failed that comparison.
	phaseJoining                 // The disk is empty: requesting a new incarnation.
	phaseAnnouncing              // Waiting until this node and its peers have recorded the new Run.
	phaseRunning                 // Stepping Raft.
	phaseStopped
)

// localNode is what every component of a Node reads: the host, the time, and this member's identity and copy of the
// cluster's state. A field's comment names the component that writes it.
type localNode struct {
	config  Config
	options Options
	host    host.Host
	random  *rand.Rand
	self    api.NodeID
	// onStop runs on each call of stop.
	onStop func()

	// now is the time at the start of the present call into the machine. deadline is the result of Node.Advance, which
	// isDue lowers; it is 0 before the first call, and above now when Advance returns.
	now, deadline host.Time

	// diskCheck advances phase. Any component may set phaseStopped, through stop.
	phase phase
	// diskCheck sets incarnation, which is 0 in phaseJoining, and run, which is 0 before phaseAnnouncing. Neither changes
	// afterwards.
	incarnation, run uint64
	// diskCheck sets membership, which is at least as recent as latest.State. The sets are derived from it.
	membership                    metadata.Membership
	members, quorum, readReplicas api.NodeSet

	// raftGroup sets latest, the applied state, and durable, the state on disk, which is never ahead of latest. Their
	// State is nil until a new incarnation receives its first snapshot.
	latest, durable metadata.ReplicatedState

	// Node sets view, the last published View. Its State is nil until the node takes part in leases and failovers.
	view metadata.View
	// Node sets logReport, the engine's last report. Until the first, it holds the log position in the disk stamp.
	logReport metadata.LogReport
}

// isDue reports whether at has come. Otherwise it makes the host call Advance by then.
func (n *localNode) isDue(at host.Time) bool {
	if at > n.now {
		n.deadline = min(n.deadline, at)
	}
	return at <= n.now
}

// takeTick reports whether a periodic timer is due, and if so restarts it.
func (n *localNode) takeTick(timer *host.Time, period time.Duration) bool {
	if !n.isDue(*timer) {
		return false
	}
	*timer = n.now + period
	n.deadline = min(n.deadline, *timer)
	return true
}

// stop makes the node inert. It reports whether the node was still active.
func (n *localNode) stop() bool {
	wasActive := n.phase != phaseStopped
	n.phase = phaseStopped
	n.onStop()
	return wasActive
}

func (n *localNode) failOnError(err error) {
	if err != nil && n.stop() {
		n.host.Fail(err)
	}
}

// drawNode returns a random element of nodes, or api.NoNode if it is empty.
func (n *localNode) drawNode(nodes api.NodeSet) api.NodeID {
	if nodes == 0 {
		return api.NoNode
	}
	for range n.random.IntN(nodes.Count()) {
		nodes = nodes.Without(metadata.GetFirstNode(nodes))
	}
	return metadata.GetFirstNode(nodes)
}

// isBarred reports whether an incarnation has been replaced or removed. One that is newer than this
// node's membership has not.
func (n *localNode) isBarred(node api.NodeID, incarnation uint64) bool {
	member := n.membership.GetMember(node)
	return incarnation <= n.membership.Version && (member == nil || member.Incarnation != incarnation)
}

func (n *localNode) setMembership(membership metadata.Membership) {
	n.membership = membership
	n.quorum = membership.GetQuorumMembers()
	n.members = metadata.SelectMembers(membership.Members, func(*metadata.Member) bool { return true })
	n.readReplicas = membership.GetReadReplicas()
	if n.config.OnMembership != nil {
		n.config.OnMembership(membership)
	}
}

func (n *localNode) hasAppliedMembership(membership metadata.Membership) bool {
	return n.latest.State != nil && n.latest.State.MembershipVersion == membership.Version
}

// retainDepartingMember keeps the member that membership has just deleted as a peer, until this node applies that
// membership. The membership's source may restart before the deletion's commit is on its disk. Disk checks and
// elections then follow the earlier membership, and need that member's answers.
func (n *localNode) retainDepartingMember(membership metadata.Membership) metadata.Membership {
	departing := n.membership.FindMember(membership.Departing)
	if departing != nil && !n.hasAppliedMembership(membership) && membership.FindMember(membership.Departing) == nil {
		membership.Members = append(slices.Clip(membership.Members), *departing)
	}
	return membership
}
