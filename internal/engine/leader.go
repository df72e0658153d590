package engine

import (
	"math"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/merge"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/replicastate"
	"github.com/tervola/quorate/internal/engine/replication"
	"github.com/tervola/quorate/internal/engine/telemetry"
	"github.com/tervola/quorate/internal/engine/txn"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const (
	// busyTickInterval paces the monitor and the grants while any request is waiting.
	busyTickInterval = 2 * time.Millisecond
	// firstReplyTimeout is how long a new leader that is not serving yet leaves gateways without a reply.
	firstReplyTimeout = 100 * time.Millisecond
	// leaseLossTimeout is how long a leader waits for its lease before it resigns, which releases the
	// gateways that are waiting for it.
	leaseLossTimeout = 3 * time.Second
)

var (
	errDiskFull     = api.Errorf(api.CodeRefused, "the leader's disk is full")
	errUnreplicated = api.NewOverloadError("the log that a majority has not confirmed exceeds max_unreplicated_bytes")
)

// leader is the write leader of one epoch. A request passes from streams through sequencer and batcher to
// the log; confirmations pass from progress through grants and tracker back to streams.
type leader struct {
	engine     *Engine
	streams    streamSet
	sequencer  *txn.Sequencer
	expirer    *txn.Expirer
	builder    *txn.IndexBuilder
	batcher    *batcher
	progress   *replication.Progress
	replicas   *replicastate.Tracker
	monitor    *monitor.Monitor
	grants     *commit.Grants
	tracker    *commit.Tracker
	merger     *merge.Merger
	recipients recipientSet
	mirrors    mirrorSelector
	names      memberNames

	// inheritance is nil once it is resolved. Until then the leader logs nothing, and only lets replicas catch up.
	inheritance   *commit.Inheritance
	droppedWrites *droppedWrites
	startIndex    uint64
	electedAt     host.Time
	// isServing is set once the epoch has started and every inherited entry is applied.
	isServing   bool
	leaseHeldAt host.Time
	// proof advances only while the lease holds.
	proof epochProof
	// checkAt is when runPeriodicChecks is due.
	checkAt host.Time
	// promisedAt is the last metadata.View.PromisedAt that progress has followed.
	promisedAt host.Time
	rounds     roundPacer
	clock      leaderClock
	handover   *handover
	placement  placement
	reports    reports
	logAges    logAges
	outage     writeOutage
	issuer     overload.Issuer
	// confirmations gives commit.Tracker.ConfirmationDelay.
	confirmations confirmationMeter
	health        writeHealth
	// These two tell whether the leader is stalled.
	logStall logStall
	paths    pathCheck
	// search runs while a stall calls for a successor.
	search successorSearch
	// interactiveUntil is the end of forward.Contact.HasInteractiveClients.
	interactiveUntil host.Time
	passCount        int
}

// startLeading logs the epoch's first entry, whose frame resolves inheritance.
func (e *Engine) startLeading(now host.Time, inheritance *commit.Inheritance, dropped *droppedWrites) {
	state, config, last := e.view.State, &e.config, e.log.Last.Index
	l := &leader{engine: e, inheritance: inheritance, startIndex: last + 1, electedAt: now, leaseHeldAt: now}
	l.droppedWrites = dropped
	l.replicas = replicastate.NewTracker(now, state.GetVotingReplicas())
	l.streams.recycler = e.recycler
	l.replicas.SetSuspects(e.listSuspects())
	l.monitor = monitor.New(config.Options.Monitor, now, l.replicas)
	l.monitor.Inherited = e.view.Hold
	l.monitor.Inherited.Nodes = e.view.Hold.Nodes.Without(e.view.Self)
	l.batcher = &batcher{
		host: e.host, log: e.log, sender: e.sender, states: l.replicas, options: &config.Options, epoch: state.Epoch,
		lastIndex: last, commitIndex: e.log.CommitIndex,
	}
	l.clock.frameTime = time.UnixMilli(e.log.MaxUnixMillis)
	l.outage.interval = telemetry.Outage{StartMillis: e.findFailoverStart(now), IsFailover: true}
	l.batcher.readTime = func() int64 { return l.clock.readFrameTime(&e.view.Time) }
	l.batcher.readClockOffset = l.clock.getFrameOffset
	l.progress = replication.NewProgress(e.log, l.replicas)
	l.grants = commit.NewGrants(e.host, config.Link, state.Epoch, l.startIndex)
	l.tracker = commit.NewTracker(e.host, l.grants, &l.progress.Durable, &l.progress.Applied, l.batcher.appendAbort)
	l.tracker.LogDecision = l.batcher.appendDecision
	l.tracker.NeedsMirror = needsMirrorForClient
	l.tracker.Telemetry = config.Telemetry
	l.sequencer = txn.NewSequencer(e.host, config.Store, config.Log, l.batcher, l.tracker, l.monitor,
		config.Options.MaxOverlayBytes)
	l.issuer.SpareRate = config.Options.SpareRate
	l.sequencer.Administer = l.administer
	l.sequencer.Reserver = e.reserver
	l.expirer = txn.NewExpirer(l.sequencer)
	l.builder = l.newIndexBuilder()
	l.merger = merge.NewMerger(e.host, config.Link, config.Store, l.sequencer.AppendMerged)
	l.merger.GetRedundantIndex = l.grants.GetRedundantIndex
	l.recipients = newRecipientSet(config.Link, state.Epoch)
	l.resolveInheritance()
	l.setState(now, state)
	e.leader = l
	e.host.Logger().Info("elected write leader", "epoch", state.Epoch, "fork", e.log.Last)
}

func (l *leader) setState(now host.Time, state *metadata.State) {
	l.tracker.Nodes = state.GetVotingReplicas()
	l.tracker.Leader = state.Leader
	l.batcher.replicas = l.tracker.Nodes.Without(state.Leader)
	l.batcher.window.members = metadata.SelectMembers(state.Members, func(m *metadata.Member) bool { return !m.Joining })
	l.batcher.catalogSequence = state.GetCatalogSequence()
	l.progress.SetState(now, state)
	l.engine.config.Telemetry.SetState(state)
	l.grants.SetState(state)
	l.recipients.setState(state)
	l.mirrors.setState(state)
	l.merger.SetState(state)
	l.sequencer.SetState(state, l.merger.GetAwaited)
	l.engine.sender.SetProgress(l.progress, l.monitor.GetShortestTimeout())
	l.publishPreparer()
	l.handOverIfLeaving(now, state)
}

// handOverIfLeaving waits until the epoch has started. A leaving node is elected if its log alone covers the grants,
// and would be elected again and again while the others need longer than a handover to catch up.
func (l *leader) handOverIfLeaving(now host.Time, state *metadata.State) {
	if l.isServing && isLeaderLeaving(state) {
		l.beginHandover(now, api.NoNode, "the node is leaving the voting nodes")
	}
}

// close discards the entries that have not reached the log. Gateways resend what is unanswered.
func (l *leader) close() {
	l.batcher.isClosed = true
	l.engine.preparer.Store(nil)
	l.sequencer.DropSpill()
	l.streams.abandonBatches()
	l.expirer.Close()
	l.builder.Close()
}

func (l *leader) hasLease(now host.Time) bool { return now < l.engine.view.LeaseUntil }

// getFreshIndex returns an index at or above every write that this and earlier leaders have acknowledged, or 0.
func (l *leader) getFreshIndex() uint64 {
	if !l.isServing {
		return 0
	}
	return l.batcher.effectiveIndex
}

// advance is one pass of the leader. Receiving a message only queues a request or records a confirmation. The pass does
// the rest, so all requests and confirmations that have arrived share one frame and one reply to each gateway.
//
// The stages follow the flow of the data, so each one acts in the same pass on what the earlier ones have produced:
//
//  1. advanceRounds asks a majority to confirm the epoch if a request needs that. It is first because its round trip then
//     overlaps the other stages, and because it releases the writes whose round has been answered.
//  2. observeProgress derives the safe index, the usable grants and each scope's step in force from the confirmations.
//     Admission and commits both depend on those, and must see the same values.
//  3. A new leader resolves its inheritance, and starts to serve once its first entry is safe and applied. Only then does
//     the store hold every write that an earlier leader has acknowledged.
//  4. advanceTransactions logs new entries, and then commits, acknowledges and aborts. It only collects responses.
//  5. The batcher cuts a frame. It follows stage 4, so the frame carries this pass's entries, aborts, decisions and commit
//     index. Engine.Advance sends the frame before the local write starts.
//  6. sendReplies sends the responses, with the credits and the end of the log as stage 5 has left them. A response that
//     lacks a confirmation of the epoch stays behind and requires a round, so advanceRounds runs again.
//  7. resignIfDue is last, because it ends this leader: a handover's last responses must have been sent.
//
// These invariants hold after every pass:
//
//   - The leader sequences, commits and aborts only while it holds the lease. A response that a later pass sends needs
//     the lease again. Without the lease, it still frames the entries that it has sequenced, and answers empty batches.
//   - The lease only paces a failover, since a clock can stop. A response that depends on the leader's state also needs
//     proof, as replyGate explains.
//   - The commit index never decreases, and never exceeds the safe index, because no store can undo an entry.
//   - No stage waits for a disk or the network. Stage 4 stops after maxPassOperations and returns now as its deadline, so
//     a backlog of requests delays no confirmation for long.
func (l *leader) advance(now host.Time) (deadline host.Time) {
	e := l.engine
	l.advanceRounds(now)
	l.observeProgress(now)
	l.resolveInheritance()
	visibleIndex := l.sequencer.SetApplied(now, e.log.Applied.Index)
	l.startServingIfReady(now)

	deadline = math.MaxInt64
	hasLease, isSequencing := l.hasLease(now), l.isSequencing()
	if hasLease {
		l.leaseHeldAt = now
		deadline = l.advanceTransactions(now, visibleIndex, isSequencing)
		l.proof = l.getEpochProof()
	}

	l.batcher.commitIndex = max(l.batcher.commitIndex, l.findCommitIndex())
	deadline = min(deadline, l.batcher.advance(now, l.tracker.WaitingCount, hasLease || !l.isServing, !isSequencing))
	l.recordProgress()
	l.runPeriodicChecks(now)

	l.advanceCredits(now)
	l.sendReplies(now, hasLease)
	deadline = min(deadline, l.advanceRounds(now))
	l.recipients.advance(now, l.grants.GetReleasedIndex())
	l.streams.removeIdle(now)

	if l.tracker.WaitingCount > 0 || !l.isServing || l.handover != nil || l.streams.hasOpenBatches() {
		deadline = min(deadline, now+busyTickInterval)
	}
	if hasLease {
		e.config.Telemetry.EndPass(now, deadline, e.log.Last.Index, &l.progress.Durable, &l.progress.Applied)
	}
	l.resignIfDue(now)
	return deadline
}

func (l *leader) startServingIfReady(now host.Time) {
	e := l.engine
	if !l.isServing && l.grants.IsEpochStarted() && e.log.Applied.Index >= l.startIndex {
		l.isServing = true
		l.publishPreparer()
		l.reportOutage(now)
		l.handOverIfLeaving(now, e.view.State)
		e.host.Logger().Info("accepting writes", "epoch", e.view.State.Epoch)
	}
}

// advanceTransactions needs the lease. Requests, expiry and merges are the sources of new writes, and a handover stops
// them. The tracker continues then, because the handover waits for it. It follows the sources, so its deadline includes
// the timers of their writes. Suspension follows the tracker, so it spares the writes that have just met a step.
func (l *leader) advanceTransactions(now host.Time, visibleIndex uint64, isSequencing bool) (deadline host.Time) {
	e := l.engine
	deadline = math.MaxInt64
	if l.isServing && isSequencing {
		deadline = l.sequenceRequests(now)
		l.expirer.UsesReserve = l.mayExpireInReserve()
		deadline = min(deadline, l.expirer.Advance(now, e.view.Time.PassedMicros/1000))
		l.merger.Advance(now, visibleIndex)
	}
	hasBacklog := deadline <= now
	deadline = min(deadline, l.tracker.Advance(now))
	if l.sequencer.AdvanceSuspension() {
		return now
	}
	if l.isServing && isSequencing && !hasBacklog {
		deadline = min(deadline, l.builder.Advance(now)) // It follows the tracker, which has just committed its last batch.
	}
	return deadline
}

// sendReplies visits the streams that have work. Replies need no timer, because confirmations arrive once for each frame.
func (l *leader) sendReplies(now host.Time, hasLease bool) {
	e := l.engine
	contact := l.describeContact(now)
	unixMillis := e.readClusterTime(now)
	l.names.setState(e.view.State)
	for _, s := range l.streams.ready {
		s.reply.Contact = contact
		s.reply.NodeNames = l.names.selectForStream(s)
		s.refuseExpired(now)
		// A gateway resends its backlog on the first reply. Until the epoch has started, that would only queue.
		if l.isServing || now-l.electedAt > firstReplyTimeout {
			l.holdUnrecorded(now, s, hasLease)
			s.applyGate(l.proof, &l.rounds)
			e.flushStream(now, s, unixMillis)
		}
	}
}

// findCommitIndex keeps a store from skipping an entry whose record can vanish unnoticed. While one of two data nodes
// holds that record alone, a successor without it may commit the entry, and the stores would differ.
func (l *leader) findCommitIndex() uint64 {
	commitIndex := l.tracker.GetCommitIndex()
	if !l.tracker.IsSafeIndexOnOneNode() {
		return commitIndex
	}
	return l.engine.log.LimitCommitIndex(commitIndex, l.grants.GetTracedIndex())
}

// observeProgress derives the safe index, the grants and the scopes' steps from the confirmations.
//
// The safe index counts only the usable grants, so a due review of those precedes it. The first safe index of an epoch
// makes another review due, which proposes to close the earlier epochs' grants in the same pass.
func (l *leader) observeProgress(now host.Time) {
	e := l.engine
	l.progress.RecordLocal(now)
	l.replicas.Update(now)
	l.reviewGrants(now)
	l.grants.UpdateSafeIndex(&l.progress.Durable)
	l.grants.StampedIndex = e.view.StampedIndex
	e.sender.WithheldIndex = l.grants.GetTracedIndex() + 1
	l.tracker.ConfirmationDelay = l.confirmations.updateDelay(now, &e.view)
	l.reviewGrants(now)
	l.batcher.unreplicated.Release(l.grants.SafeIndex)
	l.batcher.window.confirmEpoch(l.progress.ListReceivers, l.grants.MeetsLogGrant)
	l.batcher.window.releaseSafe(l.grants.SafeIndex)
	for _, event := range l.monitor.Update(now) {
		l.recordEvent(&event)
	}
	if l.promisedAt < e.view.PromisedAt {
		l.promisedAt = e.view.PromisedAt
		l.progress.RenewLease(now, l.promisedAt, l.getFreshIndex())
		if l.isServing {
			e.freshness.Add(l.promisedAt, l.getFreshIndex())
		}
	}
}

// runPeriodicChecks does the work that no write waits for.
func (l *leader) runPeriodicChecks(now host.Time) {
	if now < l.checkAt {
		return
	}
	l.checkAt = now + commit.ProposalRetryInterval
	e := l.engine
	for _, command := range l.progress.ListCaughtUp(now) {
		e.config.Link.ProposeAsLeader(metadata.LeaderCommand{Epoch: e.view.State.Epoch, MarkCaughtUp: &command})
	}
	l.proposeSentScopes(now)
	l.tracker.MirrorDelay = l.reviewMirrorDelay()
	l.advanceMirrorCopies(now)
	l.checkOutage(now)
	l.checkHealth(now)
}

func (l *leader) reviewGrants(now host.Time) {
	if l.grants.IsReviewDue(now) {
		l.grants.UpdateDesired(now, l.replicas, &l.progress.Durable, l.batcher.lastIndex)
	}
}
