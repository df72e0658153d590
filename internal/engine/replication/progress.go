package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// directiveInterval applies while no promise prompts a directive.
const directiveInterval = 100 * time.Millisecond

// Progress holds the log positions of every data node, the leader included. It passes their confirmations to a
// replicastate.Tracker, and tells each replica its source.
type Progress struct {
	// Durable and Applied are 0 for a node that does not count toward rules.
	Durable, Applied api.NodeIndexes
	received         api.NodeIndexes
	// Applying holds the replicas whose store trailed the leader's by over maxHealthyApplyLag at their last Directive.
	// After a rebuild that can last for minutes, while the log is complete.
	Applying api.NodeSet

	log    *Log
	states *replicastate.Tracker
	state  *metadata.State
	// nodes holds the voting replicas, and recipients the read replicas too.
	nodes, recipients api.NodeSet
	replicas          [api.MaxMembers]replica

	throughput throughputMeter
	// links is nil before Sender.SetProgress.
	links *linkMonitor
}

type replica struct {
	member  *metadata.Member
	session Session
	// Confirm is the newest of the member's current incarnation.
	Confirm
	// confirmedAt is when Confirm arrived.
	confirmedAt host.Time
	// feedDelay is the latest delay from Source through the replica to the leader; 0 before the first Echo of session.
	feedDelay  time.Duration
	directedAt host.Time
	// memberIndexesDueAt is the time from which a Directive has MemberIndexes again.
	memberIndexesDueAt host.Time
	// advancedAt is when Durable last changed.
	advancedAt host.Time
	// rejoinIndex is the end of the leader's log when it first heard this process. No earlier
	// process of the replica has confirmed a later entry.
	rejoinIndex uint64
	// clock belongs to the process of session.
	clock replicaClock
	// trackedIndex is the durable index that the replicastate.Tracker was last given.
	trackedIndex uint64
	// laggedAt is the time of the last Directive at which a read replica was not in state replicastate.Live.
	laggedAt host.Time
	// The fields up to feed belong to the last Directive. lacksSource says that directedSource lacks the replica's next
	// entry, and awaitsPeer that it has no checkpoint yet either.
	lacksSource, awaitsPeer bool
	previousLag             time.Duration
	directedSource          api.NodeID
	isCatchingUp            bool
	isRedirected            bool
	feed                    feedMonitor
	samples                 [2]transferSample
	copyStart               copySample
}

// NewProgress returns the record of a new leader. Call SetState before any other method.
func NewProgress(log *Log, states *replicastate.Tracker) *Progress {
	return &Progress{log: log, states: states}
}

// SetState follows the membership, and forgets the progress of replaced and removed incarnations.
func (p *Progress) SetState(now host.Time, state *metadata.State) {
	previous := p.recipients
	p.state = state
	p.nodes, p.recipients = state.GetVotingReplicas(), state.GetLogRecipients()
	p.states.SetNodes(p.nodes, p.nodes&^state.GetCaughtUpReplicas())
	p.states.SetReadReplicas(p.recipients &^ p.nodes)
	for node := range (previous | p.recipients).All() {
		r, member := &p.replicas[node], state.GetMember(node)
		if !p.recipients.Contains(node) ||
			(r.member != nil && (r.member.Incarnation != member.Incarnation || r.member.Role != member.Role)) {
			*r = replica{trackedIndex: r.trackedIndex}
			p.states.ForgetNode(node)
		}
		r.member = member
		p.publish(now, node)
	}
	p.states.Update(now)
}

func (p *Progress) publish(now host.Time, node api.NodeID) {
	var received, durable, applied uint64
	r := &p.replicas[node]
	if r.member != nil && (r.member.CaughtUp || r.isReadReplica()) {
		received = r.Received
		durable = r.Durable
		applied = r.Applied
	}
	if durable != r.trackedIndex {
		r.trackedIndex = durable
		p.states.ObserveConfirm(now, node, durable)
	}
	if !p.nodes.Contains(node) {
		received, durable, applied = 0, 0, 0
	}
	p.received[node], p.Durable[node], p.Applied[node] = received, durable, applied
}

// ListReceivers returns the nodes that count toward rules and have reported index, whether or not they have stored it.
func (p *Progress) ListReceivers(index uint64) (receivers api.NodeSet) {
	for node := range p.nodes.All() {
		if p.received[node] >= index {
			receivers = receivers.With(node)
		}
	}
	return receivers
}

// RecordLocal records the leader's own progress.
func (p *Progress) RecordLocal(now host.Time) {
	r := &p.replicas[p.state.Leader]
	r.Received, r.Durable, r.Applied = p.log.Last.Index, p.log.Durable.Index, p.log.Applied.Index
	r.Base, r.IsDiskFull = p.log.Base.Index, p.log.LacksSpace()
	r.Memory = p.log.Memory
	p.publish(now, p.state.Leader)
	p.states.ObserveMessage(now, p.state.Leader)
	p.throughput.update(now, p.log.appendedBytes)
}

// HandleConfirm records a replica's progress and periodically answers with a Directive. freshIndex is at
// or above every write that this and earlier leaders have acknowledged, or 0 if the leader cannot assert that.
func (p *Progress) HandleConfirm(now host.Time, from api.NodeID, session Session, confirm *Confirm, freshIndex uint64) {
	r := &p.replicas[from]
	if !p.recipients.Contains(from) || confirm.Incarnation != r.member.Incarnation ||
		max(confirm.Received, confirm.Durable) > p.log.Last.Index ||
		session.isOlderThan(r.session) || (session == r.session && confirm.SentAt < r.SentAt) {
		return
	}
	if session.Run != r.session.Run {
		r.rejoinIndex = p.log.Last.Index
		r.clock = replicaClock{}
	}
	if confirm.Durable != r.Durable {
		r.advancedAt = now
	}
	r.clock.addReading(clockReading{confirm.SentAt, now})
	isNewSession := session != r.session
	wasInterrupted := session.Run != r.session.Run || !p.states.IsReachable(now, from) || r.Rebuilding
	p.countDelivery(r, session, confirm)
	r.session = session
	r.Confirm, r.confirmedAt = *confirm, now
	p.updateFeedDelay(now, r, isNewSession)
	p.publish(now, from)
	p.states.ObserveMessage(now, from)
	p.sampleTransfer(now, r, wasInterrupted)
	r.sampleCopy(now)
	if isNewSession || now-r.directedAt >= directiveInterval {
		p.sendDirective(now, from, freshIndex)
	}
}

// RenewLease follows metadata.View.PromisedAt. It tells each replica at once how recent a state freshIndex is.
func (p *Progress) RenewLease(now, promisedAt host.Time, freshIndex uint64) {
	for node := range p.recipients.All() {
		if p.replicas[node].clock.renewLease(promisedAt) {
			p.sendDirective(now, node, freshIndex)
		}
	}
}

func (p *Progress) sendDirective(now host.Time, node api.NodeID, freshIndex uint64) {
	r := &p.replicas[node]
	r.directedAt = now
	p.Applying = p.Applying.Without(node)
	if p.measureApplyLag(r) > maxHealthyApplyLag {
		p.Applying = p.Applying.With(node)
	}
	directive := Directive{RejoinIndex: r.rejoinIndex, MemberIndexes: p.listMemberIndexes(now, r)}
	p.chooseSource(now, node, &directive)
	if freshIndex != 0 {
		directive.FreshAt, directive.FreshIndex = r.clock.promised.sentAt, freshIndex
	}
	p.log.host.Send(node, host.ChannelReplication, directive.encode(p.state.Epoch, r.session))
}

// ListCaughtUp returns the new incarnations that now hold the log as it stood when they rejoined. A node that is being
// added must also keep up: the rules begin to wait for it then, and a copy may have taken hours since it rejoined.
func (p *Progress) ListCaughtUp(now host.Time) []metadata.MarkCaughtUp {
	var commands []metadata.MarkCaughtUp
	for node := range p.recipients.All() {
		r := &p.replicas[node]
		holdsLog := p.states.WasHeard(node) && r.Durable >= r.rejoinIndex
		if r.member.CaughtUp || !holdsLog {
			continue
		}
		if lag, _ := p.measureLag(now, node); !r.member.Adding || lag <= replicastate.MaxLiveLag {
			commands = append(commands, metadata.MarkCaughtUp{Node: node, Incarnation: r.Incarnation})
		}
	}
	return commands
}
