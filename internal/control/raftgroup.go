package control

import (
	"fmt"
	"io"
	"log"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// electionTicks of silence start an election. quorumCheckTicks without a majority depose a controller.
	electionTicks    = 3
	quorumCheckTicks = 5
	// maxElectionBackoff bounds the doubling of the election timeout after failed candidacies.
	maxElectionBackoff = 5
)

// raftGroup drives the RawNode. Only the controller ticks it: elections start from campaignAt, because
// the library's own timer draws from crypto/rand and would not replay from a seed.
type raftGroup struct {
	// raw is nil before phaseRunning.
	raw  *raft.RawNode
	log  *raftStorage
	role raft.StateType
	// controller is the known Raft leader, last heard at heardAt.
	controller         api.NodeID
	heardAt            host.Time
	tickAt, campaignAt host.Time
	// candidacyCount counts the candidacies since a controller was last known.
	candidacyCount int
	// isDeleted says that the next committed entry deletes this node. It may be the only one that knows of the
	// commit, and may have the longest log. So it votes and campaigns under the earlier membership until it is
	// no longer State.Departing, but it applies and proposes nothing further.
	isDeleted bool
}

// quietLogger drops the library's messages without formatting them, and keeps its panics.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any) {}

func (n *Node) startRaft() (err error) {
	n.group.raw, err = raft.NewRawNode(&raft.Config{
		ID: getRaftID(n.self, n.incarnation), Storage: n.group.log, Applied: n.group.log.appliedIndex,
		HeartbeatTick: 1, ElectionTick: quorumCheckTicks,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 64, MaxUncommittedEntriesSize: 4 << 20,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		Logger: quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	// Peers that started with this node finish their checks a little later, and would ignore an immediate campaign.
	n.scheduleCampaign(n.options.HeartbeatInterval / 2)
	return err
}

// scheduleCampaign sets the election timer to timeout plus jitter. The witness always goes first.
func (n *Node) scheduleCampaign(timeout time.Duration) {
	tick := n.options.getRaftTick()
	n.group.campaignAt = n.now + timeout
	if member := n.roster.GetMember(n.self); member != nil && !member.Witness {
		n.group.campaignAt += tick/5 + time.Duration(n.random.Int64N(int64(3*tick/2)))
	}
}

func (n *Node) resetElectionTimer() {
	tickCount := time.Duration(electionTicks)
	if count := n.group.candidacyCount; count > 0 {
		// A split vote is repeated soon; slow disks or links get more time at each attempt.
		tickCount = 1 << min(count-1, maxElectionBackoff)
	}
	n.scheduleCampaign(tickCount * n.options.getRaftTick())
}

func (n *Node) isController() bool { return n.group.role == raft.StateLeader }

func (n *Node) advanceRaft() {
	group := &n.group
	n.drainRaft()
	if n.isController() {
		if n.takeTick(&group.tickAt, n.options.getRaftTick()) {
			group.raw.Tick()
		}
	} else if n.now >= group.campaignAt {
		// A lost pre-vote changes nothing on any disk, so it is repeated soon. A node whose disk is behind
		// does not campaign: it would depose a controller and then be slow to take over.
		n.scheduleCampaign(n.options.getRaftTick())
		if group.controller != api.NoNode {
			n.ignoreRaftError(group.raw.ForgetLeader())
		}
		if n.writer.isRaftDurable() {
			n.ignoreRaftError(group.raw.Campaign())
		}
		if n.view.State == nil {
			// A learner sends nothing else from which it could learn that it has been barred.
			n.sendStampQuery(n.members)
		}
	}
	n.drainRaft()
	if n.isController() {
		n.isDue(group.tickAt)
	} else {
		n.isDue(group.campaignAt)
	}
}

// ignoreRaftError counts a message or proposal that Raft refused. Its sender repeats it.
func (n *Node) ignoreRaftError(err error) {
	if err != nil {
		n.host.CountEvent("control_message_dropped")
	}
}

func (n *Node) drainRaft() {
	for n.phase == phaseRunning && n.group.raw.HasReady() {
		ready := n.group.raw.Ready()
		// A vote request precedes the MsgStorageAppend that holds its term, and must wait for that write.
		n.writer.raftDirty = n.writer.raftDirty || ready.HardState != nil
		if ready.SoftState != nil {
			n.observeRole(ready.SoftState)
		}
		for _, m := range ready.Messages {
			if n.phase == phaseRunning {
				n.processRaftOutput(m)
			}
		}
	}
}

func (n *Node) processRaftOutput(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		n.failOnError(n.appendToLog(m))
	case raftpb.MsgStorageApply:
		n.failOnError(n.applyEntries(m.GetEntries()))
	case raftpb.MsgVote:
		// Otherwise a candidate could win on others' votes, crash, and win the same term again.
		n.deliverWhenDurable(m)
	default:
		n.deliverRaft(m)
	}
	for _, response := range m.GetResponses() {
		// Entries that a majority has committed are applied without waiting for the local disk.
		if raft.IsLocalMsgTarget(response.GetFrom()) {
			n.deliverRaft(response)
		} else {
			n.deliverWhenDurable(response)
		}
	}
}

func (n *Node) observeRole(state *raft.SoftState) {
	group := &n.group
	if state.RaftState == raft.StateCandidate {
		group.candidacyCount++
	} else if state.Lead != raft.None {
		group.candidacyCount = 0
	}
	if state.RaftState == raft.StateCandidate || n.isController() {
		n.resetElectionTimer()
	}
	if state.RaftState == raft.StateLeader {
		group.tickAt = n.now + n.options.getRaftTick()
		n.controller = controller{transferAt: n.now + witnessTransferDelay}
		n.host.CountEvent("controller_elected")
		n.host.Logger().Info("this node is the controller")
	}
	group.role, group.controller = state.RaftState, getRaftNode(state.Lead)
	// A new controller knows nothing of what was sent to the last one.
	n.detector.reportAt, n.sealing.reportAt, n.lease.proposeAt, n.proposer.sendAt = 0, 0, 0, 0
}

func (n *Node) deliverRaft(m *raftpb.Message) {
	if n.phase != phaseRunning {
		return
	}
	to := getRaftNode(m.GetTo())
	if to == n.self {
		if m.GetTo() == getRaftID(n.self, n.incarnation) {
			n.ignoreRaftError(n.group.raw.Step(m))
		}
		return
	}
	body, err := proto.Marshal(m)
	n.failOnError(err)
	envelope := message{kind: kindRaft, body: body, stampNodes: metadata.AllNodes}
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		// Votes are never relayed, so the winner has direct links to a majority.
		n.sendDirect(to, envelope)
		if m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgVoteResp && !m.GetReject() {
			n.resetElectionTimer()
		}
	default:
		n.sendRouted(to, envelope)
	}
	if m.GetType() == raftpb.MsgSnap {
		// If the snapshot is lost, the follower rejects the next append and gets another.
		n.group.raw.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
}

func (n *Node) receiveRaft(from api.NodeID, envelope *message) {
	group, m := &n.group, envelope.raft
	if m.GetTo() != getRaftID(n.self, n.incarnation) || m.GetFrom() != getRaftID(from, envelope.incarnation) {
		return
	}
	if !n.isOfCurrentRuns(from, envelope) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if lastIndex := group.log.getLastIndex(); m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > lastIndex {
			n.rejectDisk(fmt.Errorf("the control log ends at index %d, but this node acknowledged index %d", lastIndex, m.GetCommit()))
			return
		}
		if m.GetTerm() >= group.log.term {
			group.heardAt = n.now
			n.resetElectionTimer()
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		// A follower is never ticked, so it ignores candidates until it forgets a silent controller.
		if group.role == raft.StateFollower && n.now >= group.heardAt+n.options.getLinkTimeout() {
			n.ignoreRaftError(group.raw.ForgetLeader())
		}
	default:
	}
	n.ignoreRaftError(group.raw.Step(m))
}

// submitProposal sends p to the controller once. It may be lost.
func (n *Node) submitProposal(p *metadata.Proposal) {
	switch {
	case n.phase != phaseRunning || n.group.controller == api.NoNode:
	case n.isController():
		n.appendProposal(p, metadata.EncodeJSON(p))
	default:
		n.sendRouted(n.group.controller, message{kind: kindProposal, body: metadata.EncodeJSON(p)})
	}
}

func (n *Node) appendProposal(p *metadata.Proposal, encoded []byte) {
	switch {
	case !n.isController() || n.group.isDeleted:
	case p.ConfirmQuorum != nil && p.ConfirmQuorum.Version != n.latest.State.PendingQuorumVersion:
		// The entry must travel with a commit index that covers the change, which a new controller may lack.
	case !p.ChangesVoters():
		n.ignoreRaftError(n.group.raw.Propose(encoded))
	case p.Join != nil && !n.latest.State.AcceptsJoin(p.Join):
		// A removed node repeats its request, which would keep another node's out of Raft's one slot.
	case p.Join != nil && *p.Join == n.controller.lastJoin && n.now < n.controller.joinAt:
		// Every member that the joining node reaches forwards the same request.
	default:
		if p.Join != nil {
			n.controller.lastJoin, n.controller.joinAt = *p.Join, n.now+n.options.HeartbeatInterval/2
		}
		// Raft admits one such entry at a time. applyConfiguration derives the actual change.
		n.ignoreRaftError(n.group.raw.ProposeConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeUpdateNode.Enum(), Context: encoded}))
	}
}
