// Package control is the control plane: the Raft group that replicates metadata.State, the write leader's lease,
// failover and the disk check.
package control

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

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

// Node is one member's control plane. It implements host.Machine and Link. Call every method from the
// machine's goroutine, followed by Advance.
type Node struct {
	config  Config
	options Options
	host    host.Host
	random  *rand.Rand

	phase phase
	// now is the time at the start of the present Receive or Advance; deadline is Advance's result.
	now, deadline host.Time
	// postponed holds the values that discountPause last gave its timers.
	postponed [2]host.Time

	self        api.NodeID
	clusterHash uint64
	// incarnation is 0 in phaseJoining, and run is 0 before phaseAnnouncing.
	incarnation, run uint64
	// roster is at least as recent as latest.State. members and quorum are derived from it.
	roster          metadata.Roster
	members, quorum api.NodeSet

	// latest is the applied state, and durable the one on disk. Their State is nil until a new
	// incarnation receives its first snapshot.
	latest, durable metadata.ReplicatedState
	// view is the last published View. Its State is nil until the node takes part in leases and failovers.
	view metadata.View
	// logReport is the engine's last report. Until the first, DurableIndex is that of the disk stamp.
	logReport metadata.LogReport
	// clusterTime is computed by the leader, and otherwise taken from its last heartbeat.
	clusterTime metadata.ClusterTime
	clockAnchor clockAnchor
	// timeFenceAt limits the rate of TimeFence proposals.
	timeFenceAt host.Time

	incoming   message
	links      [api.MaxMembers]link
	check      diskCheck
	awaiting   awaiting
	writer     diskWriter
	group      raftGroup
	lease      lease
	detector   failureDetector
	sealing    sealing
	candidacy  candidacy
	placement  placement
	controller controller
	proposer   proposer
}

var (
	_ host.Machine  = (*Node)(nil)
	_ metadata.Link = (*Node)(nil)
)

// New reads config.Disk and returns its Node. If the error wraps ErrCorrupt, the host proceeds as for
// Config.OnDiskRejected.
func New(config Config) (*Node, error) {
	config.Release = cmp.Or(config.Release, api.GetRelease())
	contents, err := loadDisk(config.Disk, config.Release)
	if err != nil {
		return nil, err
	}
	n := &Node{
		config: config, options: config.Options.WithDefaults(), host: config.Host,
		random: rand.New(rand.NewPCG(config.Seed, xxh3.HashString(config.Name)+uint64(config.Host.WallTime().UnixNano()))),
	}
	n.clockAnchor = newClockAnchor(&config)
	n.check.nonce = n.random.Uint64() | 1
	n.group.controller = api.NoNode
	switch {
	case contents != nil:
		if contents.raft.name != config.Name {
			return nil, fmt.Errorf("%w: it holds node %q, not %q", ErrForeignDisk, contents.raft.name, config.Name)
		}
		n.self, n.incarnation, n.roster = contents.raft.self, contents.raft.incarnation, contents.roster
		n.latest, n.durable = contents.replicated, contents.replicated
		n.check.query.FoundStamp = contents.stamp.stamps[n.self]
		if state := n.latest.State; state != nil {
			n.check.cleanStop = cleanStop{contents.stamp.recorder, state.RosterVersion, state.GetVoters()}
		}
		n.writer = diskWriter{raftSequence: contents.raft.sequence, stamp: contents.stamp, knownStamps: contents.stamp.stamps}
		n.writer.knownEvidence = contents.stamp.evidence
		n.logReport = metadata.LogReport{DurableIndex: contents.stamp.logIndex, DurableEpoch: contents.stamp.logEpoch, Orphans: contents.stamp.orphans}
	case config.Join == nil:
		return nil, errors.New("the disk is empty and Config.Join is nil: an empty node never bootstraps a cluster")
	case config.Join.FindMember(config.Name) == nil:
		return nil, fmt.Errorf("%w: cluster %s has no node %q", ErrRemoved, config.Join.ClusterID, config.Name)
	default:
		n.phase, n.self, n.roster = phaseJoining, config.Join.FindMember(config.Name).ID, *config.Join
		n.logReport = metadata.LogReport{
			DurableIndex: config.Extent.Last.Index, DurableEpoch: config.Extent.Last.Epoch, Orphans: new(metadata.OrphanEnds(config.Extent.Orphans)),
		}
		n.check.query = newJoinQuery(&config)
		contents = &diskContents{}
	}
	n.clusterHash = xxh3.HashString(n.roster.ClusterID)
	return n, n.openRaft(&contents.raft)
}

// GetRoster returns the latest known members.
func (n *Node) GetRoster() metadata.Roster { return n.roster }

// GetController returns the Raft leader, or api.NoNode if none is known.
func (n *Node) GetController() api.NodeID { return n.group.controller }

// GetStamp returns the highest stamp of node, which may be this one, that this node's disk holds.
func (n *Node) GetStamp(node api.NodeID) metadata.Stamp { return n.writer.stamp.stamps[node] }

// ReportLog implements Link.
func (n *Node) ReportLog(report metadata.LogReport) { n.logReport = report }

// ProposeAsLeader implements Link.
func (n *Node) ProposeAsLeader(command metadata.LeaderCommand) {
	n.now = n.host.Now()
	n.submitProposal(&metadata.Proposal{Leader: &command})
}

// Advance implements host.Machine.
func (n *Node) Advance() host.Time {
	n.now = n.host.Now()
	n.ensureStarted()
	n.discountPause(n.now - n.deadline)
	// In a healthy cluster a heartbeat arrives before this deadline. It bounds an undetected pause.
	n.deadline = n.now + n.options.getRaftTick()
	if n.phase < phaseRunning {
		n.advanceDiskCheck()
		n.advanceProposer()
	}
	// Each step can make more work for Raft, which in a group of one commits it without a message.
	for again := true; again && n.phase == phaseRunning; again = n.group.raw.HasReady() {
		n.advanceRaft()
		n.advanceVerification()
		if n.phase == phaseRunning && n.isParticipating() {
			n.advanceLease()
			n.advanceFenceTimes()
			n.advanceDetector()
			n.advanceSealing()
			n.advanceCandidacy()
			n.advanceController()
			n.publishView()
		}
		n.advanceProposer()
	}
	if n.phase == phaseAnnouncing || n.phase == phaseRunning {
		n.advanceWriter()
	}
	if n.phase == phaseStopped {
		return n.now + time.Hour
	}
	n.advanceAwaiting()
	return n.deadline
}

func (n *Node) ensureStarted() {
	if n.deadline != 0 {
		return
	}
	n.deadline = n.now
	// An earlier process may have made a promise just before this one started.
	n.detector.promisedUntil = n.now + n.options.Lease
	n.setRoster(n.roster)
	n.check.memberships = n.check.answers.listMemberships(n.describeRaftLog())
	n.checkDataLog()
}

// discountPause postpones the failure timers after this process was not running for lateness. The
// heartbeats that it missed may be waiting in its sockets, or their sender may have been paused with it.
func (n *Node) discountPause(lateness time.Duration) {
	if lateness < n.options.HeartbeatInterval/2 {
		return
	}
	for i, timer := range []*host.Time{&n.detector.suspectAt, &n.group.campaignAt} {
		// A timer is postponed only once, so that a host that is always late still detects failures.
		if until := n.now + min(lateness, n.options.Lease/2); *timer >= n.deadline && *timer < until && *timer != n.postponed[i] {
			*timer, n.postponed[i] = until, until
		}
	}
}

// isDue reports whether at has come. Otherwise it makes the host call Advance by then.
func (n *Node) isDue(at host.Time) bool {
	if at > n.now {
		n.deadline = min(n.deadline, at)
	}
	return at <= n.now
}

// takeTick reports whether a periodic timer is due, and if so restarts it.
func (n *Node) takeTick(timer *host.Time, period time.Duration) bool {
	if !n.isDue(*timer) {
		return false
	}
	*timer = n.now + period
	n.deadline = min(n.deadline, *timer)
	return true
}

// isParticipating reports whether the durable State gives this process a vote, and is no older than any that an
// earlier process acted on.
func (n *Node) isParticipating() bool {
	if n.view.State != nil {
		return true
	}
	if n.durable.State == nil || !n.check.isVerified || n.durable.State.Version < n.check.verifiedVersion {
		return false
	}
	member := n.durable.State.FindIncarnation(metadata.MemberIncarnation{Node: n.self, Incarnation: n.incarnation})
	return member != nil && !member.Learner
}

func (n *Node) publishView() {
	state := n.durable.State
	view := metadata.View{
		State: state, LatestState: n.latest.State, Self: n.self, Incarnation: n.incarnation, Run: n.run,
		// A durable BeginEpoch is the seal. Only the report to the controller waits for the promise.
		SealEpoch: state.Epoch, StampedTruncation: n.writer.stampedTruncation, Time: n.clusterTime,
		SlowNodes: n.detector.slowNodes, RollbackEpoch: n.check.evidence.Epoch,
	}
	if n.lease.epoch == state.Epoch && state.Leader == n.self {
		view.PromisedAt, view.LeaseUntil = n.lease.promisedAt, n.lease.until
		view.ConfirmedAt, view.StampedIndex = n.lease.confirmation.confirmedAt, n.lease.spread.logIndex
		view.BetterLeaders = n.lease.succession.betterLeaders
	}
	if view != n.view {
		n.view = view
		n.config.OnView(view)
	}
}

// setLatest installs a newly applied state. After an error the node must stop: this release would drop the parts of the
// state that it does not know, so it must neither store nor publish it.
func (n *Node) setLatest(next metadata.ReplicatedState) error {
	previous, state := n.latest.State, next.State
	if err := n.config.Release.CheckClusterVersion(state.GetClusterVersion()); err != nil {
		return err
	}
	n.latest = next
	if previous == nil || previous.Epoch != state.Epoch || previous.Leader != state.Leader {
		n.detector.suspectAt = n.now + n.options.Lease
		n.sealing = sealing{startedAt: n.now}
		n.logEpochChange(previous)
		n.observeElection(previous)
	}
	n.logNewLosses(previous)
	n.learnRoster(state.GetRoster())
	return nil
}

// stop makes the node inert and fails its pending commands. It reports whether the node was still active.
func (n *Node) stop() bool {
	wasActive := n.phase != phaseStopped
	n.phase = phaseStopped
	for len(n.proposer.queue) > 0 {
		n.finishCommand(n.proposer.queue[0].getTimeoutError())
	}
	return wasActive
}

func (n *Node) failOnError(err error) {
	if err != nil && n.stop() {
		n.host.Fail(err)
	}
}
