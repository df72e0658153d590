package control

import (
	"bytes"
	"fmt"
	"io"
	"log"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
	"google.golang.org/protobuf/proto"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// electionTicks of silence start an election. quorumCheckTicks without a majority depose a controller, or a
	// little more than a lease if that is longer, because a round trip may take most of one.
	electionTicks    = 3
	quorumCheckTicks = 5
	// maxElectionBackoff bounds the doubling of the election timeout after failed candidacies.
	maxElectionBackoff = 5
	// maxTermBackoff is the same after terms as a controller without a commit. It suffices for a clock that is 100 times too fast.
	maxTermBackoff = 8
)

// raftObserver receives the events of a raftGroup.
type raftObserver interface {
	// setLatest installs a newly applied state as localNode.latest. After an error the node must stop.
	setLatest(next metadata.ReplicatedState) error
	// observeRoleChange runs after this node's Raft role or the known controller has changed.
	observeRoleChange()
	// observeElectionTimeout runs whenever the election timer expires.
	observeElectionTimeout()
	// rejectDisk reports that the log lacks entries that this node has acknowledged.
	rejectDisk(reason error)
}

// raftGroup drives the RawNode. Only the controller ticks it: elections start from campaignAt, because
// the library's own timer draws from crypto/rand and would not replay from a seed.
type raftGroup struct {
	*localNode
	stamps   *stampStore
	network  *network
	observer raftObserver

	raftDurability
	// raw is nil before phaseRunning.
	raw  *raft.RawNode
	log  *raftStorage
	role raft.StateType
	// controller is the known Raft leader, last heard at heardAt.
	controller         api.NodeID
	heardAt            host.Time
	tickAt, campaignAt host.Time
	// failedTermCount counts this node's consecutive terms as a controller that have ended without a commit.
	failedTermCount int
	// candidacyCount counts the candidacies since a controller was last known.
	candidacyCount int
	// isDeleted says that the next committed entry deletes this node. It may be the only one that knows of the
	// commit, and may have the longest log. So it votes and campaigns under the earlier membership until it is
	// no longer State.Departing, but it applies and proposes nothing further.
	isDeleted bool
	// lastJoin is not proposed again before joinAt. Both start anew with each term as the controller.
	lastJoin metadata.JoinRequest
	joinAt   host.Time
	// gapIndexes holds the first index that each follower lacked when it last rejected an append.
	gapIndexes api.NodeIndexes
}

// discardingLogger drops the library's messages without formatting them, and keeps its panics.
type discardingLogger struct{ *raft.DefaultLogger }

func (discardingLogger) Infof(string, ...any) {}

func (g *raftGroup) startRaft() (err error) {
	g.raw, err = raft.NewRawNode(&raft.Config{
		ID: getRaftID(g.self, g.incarnation), Storage: g.log, Applied: g.log.appliedIndex,
		HeartbeatTick: 1, ElectionTick: max(quorumCheckTicks, int(g.options.Lease/g.options.getRaftTick())+2),
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 64, MaxUncommittedEntriesSize: 4 << 20,
		AsyncStorageWrites: true, CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		Logger: discardingLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	// Peers that started with this node finish their checks a little later, and would ignore an immediate campaign.
	g.scheduleCampaign(g.options.HeartbeatInterval / 2)
	return err
}

// scheduleCampaign sets the election timer to timeout plus jitter. The witness always goes first.
func (g *raftGroup) scheduleCampaign(timeout time.Duration) {
	tick := g.options.getRaftTick()
	g.campaignAt = g.now + timeout
	if member := g.membership.GetMember(g.self); member != nil && member.Role != metadata.RoleWitness {
		g.campaignAt += tick/5 + time.Duration(g.random.Int64N(int64(3*tick/2)))
	}
}

func (g *raftGroup) resetElectionTimer() {
	tickCount := time.Duration(electionTicks)
	if count := g.candidacyCount; count > 0 {
		// A split vote is repeated soon; slow disks or links get more time at each attempt.
		tickCount = 1 << min(count-1, maxElectionBackoff)
	}
	g.scheduleCampaign(tickCount * g.options.getRaftTick())
}

func (g *raftGroup) isController() bool { return g.role == raft.StateLeader }

func (g *raftGroup) advance() {
	g.drainRaft()
	if g.isController() {
		if g.takeTick(&g.tickAt, g.options.getRaftTick()) {
			g.tickController()
		}
	} else if g.now >= g.campaignAt {
		// A lost pre-vote changes nothing on any disk, so it is repeated soon. A node whose disk is behind
		// does not campaign: it would depose a controller and then be slow to take over.
		g.scheduleCampaign(g.options.getRaftTick())
		if g.controller != api.NoNode {
			g.ignoreRaftError(g.raw.ForgetLeader())
		}
		if g.isDurable() {
			g.ignoreRaftError(g.raw.Campaign())
		}
		g.observer.observeElectionTimeout()
	}
	g.drainRaft()
	if g.isController() {
		g.isDue(g.tickAt)
	} else {
		g.isDue(g.campaignAt)
	}
}

// ignoreRaftError counts a message or proposal that Raft refused. Its sender repeats it.
func (g *raftGroup) ignoreRaftError(err error) {
	if err != nil {
		g.host.CountEvent("control_message_dropped")
	}
}

func (g *raftGroup) drainRaft() {
	for g.phase == phaseRunning && g.raw.HasReady() {
		ready := g.raw.Ready()
		// A vote request precedes the MsgStorageAppend that holds its term, and must wait for that write.
		g.isDirty = g.isDirty || ready.HardState != nil
		if ready.SoftState != nil {
			g.observeRole(ready.SoftState)
		}
		for _, m := range ready.Messages {
			if g.phase == phaseRunning {
				g.processRaftOutput(m)
			}
		}
	}
}

func (g *raftGroup) processRaftOutput(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgStorageAppend:
		g.failOnError(g.appendToLog(m))
	case raftpb.MsgStorageApply:
		g.failOnError(g.applyEntries(m.GetEntries()))
	case raftpb.MsgVote:
		// Otherwise a candidate could win on others' votes, crash, and win the same term again.
		g.deliverWhenDurable(m)
	default:
		g.deliverRaft(m)
	}
	for _, response := range m.GetResponses() {
		// Entries that a majority has committed are applied without waiting for the local disk.
		if raft.IsLocalMsgTarget(response.GetFrom()) {
			g.deliverRaft(response)
		} else {
			g.deliverWhenDurable(response)
		}
	}
}

// tickController lets the others campaign first if the controller steps down without having committed anything. Its clock
// may be so fast that it wins every election, and then never waits for an answer.
func (g *raftGroup) tickController() {
	if g.log.appliedTerm == g.log.term {
		g.failedTermCount = 0
	}
	g.raw.Tick()
	if g.raw.BasicStatus().RaftState != raft.StateLeader && g.log.appliedTerm < g.log.term {
		g.drainRaft()
		g.failedTermCount = min(g.failedTermCount+1, maxTermBackoff)
		g.scheduleCampaign(electionTicks * g.options.getRaftTick() << g.failedTermCount)
	}
}

func (g *raftGroup) observeRole(state *raft.SoftState) {
	if state.RaftState == raft.StateCandidate {
		g.candidacyCount++
	} else if state.Lead != raft.None {
		g.candidacyCount = 0
	}
	if state.RaftState == raft.StateCandidate || g.isController() {
		g.resetElectionTimer()
	}
	if state.RaftState == raft.StateLeader {
		g.tickAt = g.now + g.options.getRaftTick()
		g.lastJoin = metadata.JoinRequest{}
		g.joinAt = 0
		g.host.CountEvent("controller_elected")
		g.host.Logger().Info("this node is the controller")
	}
	g.role = state.RaftState
	g.controller = getRaftNode(state.Lead)
	g.observer.observeRoleChange()
}

func (g *raftGroup) deliverRaft(m *raftpb.Message) {
	if g.phase != phaseRunning {
		return
	}
	to := getRaftNode(m.GetTo())
	if to == g.self {
		if m.GetTo() == getRaftID(g.self, g.incarnation) {
			g.ignoreRaftError(g.raw.Step(m))
		}
		return
	}
	if len(m.GetEntries()) > 1 && g.isProbing(m.GetTo()) {
		// The library repeats a probe for each heartbeat response, and on a slow link those arrive in bursts. The answer to
		// an empty probe starts the same entries, once.
		m.Entries = nil
	}
	envelope := g.encodeEnvelope(m)
	switch m.GetType() {
	case raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		// Votes are never relayed, so the winner has direct links to a majority.
		g.network.sendDirect(to, envelope)
		if m.GetType() == raftpb.MsgVote || (m.GetType() == raftpb.MsgVoteResp && !m.GetReject()) {
			g.resetElectionTimer()
			// A longer lease allows longer round trips. The result takes one, and only a jitter of that size ends split votes.
			if excess := g.options.Lease - defaultLease; excess > 0 {
				g.campaignAt += excess + time.Duration(g.random.Int64N(int64(2*excess)))
			}
		}
	case raftpb.MsgApp, raftpb.MsgSnap:
		g.network.sendLog(to, envelope)
	case raftpb.MsgHeartbeat:
		m.Context = g.network.markHeartbeat(to) // The library uses it only for ReadIndex.
		g.network.sendDirect(to, g.encodeEnvelope(m))
		g.network.sendCopy(to, envelope)
	case raftpb.MsgHeartbeatResp:
		g.network.sendDirect(to, envelope)
		m.Context = nil // The echo measures only the direct link.
		g.network.sendCopy(to, g.encodeEnvelope(m))
	default:
		g.network.sendRouted(to, envelope)
	}
	if m.GetType() == raftpb.MsgSnap {
		g.log.pins[to] = newLogPin(m.GetSnapshot())
		// If the snapshot is lost, the follower rejects the next append and gets another.
		g.raw.ReportSnapshot(m.GetTo(), raft.SnapshotFinish)
	}
}

func (g *raftGroup) encodeEnvelope(m *raftpb.Message) message {
	body, err := proto.Marshal(m)
	g.failOnError(err)
	return message{kind: kindRaft, body: body, stampNodes: metadata.AllNodes}
}

// isProbing reports whether the controller does not know where the log of the Raft ID follower ends.
func (g *raftGroup) isProbing(follower uint64) (result bool) {
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		result = result || (id == follower && progress.State == tracker.StateProbe)
	})
	return result
}

func (g *raftGroup) receiveRaft(from api.NodeID, envelope *message) {
	m := envelope.raft
	if m.GetTo() != getRaftID(g.self, g.incarnation) || m.GetFrom() != getRaftID(from, envelope.incarnation) {
		return
	}
	if !g.isOfCurrentRuns(from, envelope) {
		return
	}
	switch m.GetType() {
	case raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgSnap:
		if lastIndex := g.log.getLastIndex(); m.GetType() == raftpb.MsgHeartbeat && m.GetCommit() > lastIndex {
			g.observer.rejectDisk(fmt.Errorf("the control log ends at index %d, but this node acknowledged index %d", lastIndex,
				m.GetCommit()))
			return
		}
		if m.GetTerm() >= g.log.term {
			g.heardAt = g.now
			g.resetElectionTimer()
		}
	case raftpb.MsgHeartbeatResp:
		g.network.observeEcho(from, m.GetContext())
		m.Context = nil
	case raftpb.MsgAppResp:
		// The library answers a rejection with every unacknowledged entry, although the missing one may only have been
		// overtaken. A lost one is reported again, at the latest after the next heartbeat.
		isGap := m.GetReject() && g.isController() && m.GetTerm() == g.log.term && !g.isProbing(m.GetFrom())
		if isGap && g.gapIndexes[from] != m.GetRejectHint()+1 {
			g.gapIndexes[from] = m.GetRejectHint() + 1
			return
		}
	case raftpb.MsgPreVote, raftpb.MsgVote:
		// A follower is never ticked, so it ignores candidates until it forgets a silent controller.
		if g.role == raft.StateFollower && g.now >= g.heardAt+g.options.getLinkTimeout() {
			g.ignoreRaftError(g.raw.ForgetLeader())
		}
	default:
	}
	g.ignoreRaftError(g.raw.Step(m))
}

// submitProposal sends p to the controller once. It may be lost.
func (g *raftGroup) submitProposal(p *metadata.Proposal) {
	switch {
	case g.phase != phaseRunning || g.controller == api.NoNode:
	case g.isController():
		g.appendProposal(p, metadata.EncodeJSON(p))
	default:
		g.network.sendRouted(g.controller, message{kind: kindProposal, body: metadata.EncodeJSON(p)})
	}
}

func (g *raftGroup) appendProposal(p *metadata.Proposal, encoded []byte) {
	switch {
	case !g.isController() || g.isDeleted:
	case p.ConfirmQuorum != nil && p.ConfirmQuorum.Version != g.latest.State.PendingQuorumVersion:
		// The entry must travel with a commit index that covers the change, which a new controller may lack.
	case g.isRepetition(p, encoded):
		g.host.CountEvent("control_proposal_repeated")
	case !p.ChangesVoters():
		g.ignoreRaftError(g.raw.Propose(encoded))
	case p.Join != nil && !g.latest.State.AcceptsJoin(p.Join):
		// A removed node repeats its request, which would keep another node's out of Raft's one slot.
	case p.Join != nil && *p.Join == g.lastJoin && g.now < g.joinAt:
		// Every member that the joining node reaches forwards the same request.
	default:
		if p.Join != nil {
			g.lastJoin = *p.Join
			g.joinAt = g.now + g.options.HeartbeatInterval/2
		}
		// Raft admits one such entry at a time. applyConfiguration derives the actual change.
		g.ignoreRaftError(g.raw.ProposeConfChange(&raftpb.ConfChange{
			Type: raftpb.ConfChangeUpdateNode.Enum(), Context: encoded,
		}))
	}
}

// isRepetition reports whether the log already has p. A proposer repeats it until it sees the effect, so further copies
// would lengthen the very queues that delay it.
func (g *raftGroup) isRepetition(p *metadata.Proposal, encoded []byte) bool {
	state, command := g.latest.State, p.Leader
	if command != nil && command.SetGrants != nil && command.Epoch == state.Epoch &&
		command.SetGrants.Sequence <= state.GrantSequence {
		return true
	}
	return slices.ContainsFunc(g.listUnappliedEntries(), func(entry *raftpb.Entry) bool {
		return bytes.Equal(entry.GetData(), encoded)
	})
}

// hasControlLog reports whether member has acknowledged the applied entries, except at most maxLag of them.
func (g *raftGroup) hasControlLog(member *metadata.Member, maxLag uint64) bool {
	index := g.getMatchIndex(member)
	return index > 0 && index+maxLag >= g.log.appliedIndex
}

// getMatchIndex returns the last index that member has acknowledged to this controller in its term, or 0.
func (g *raftGroup) getMatchIndex(member *metadata.Member) (index uint64) {
	g.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == getRaftID(member.ID, member.Incarnation) {
			index = progress.Match
		}
	})
	return index
}
