package merge

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// holderTimeout is how long a holder may be silent before another holder is tried.
	holderTimeout      = time.Second
	fetchRetryInterval = 500 * time.Millisecond
	liftRetryInterval  = 50 * time.Millisecond
	// lossGrace is how long a loss waits for the data nodes that have not reported. The fence does not await them,
	// but one that is running may hold the writes: a replica that was ahead, or the successor of a lost incarnation.
	lossGrace = time.Second
)

// Merger resolves the fences, one at a time, on the leader of one epoch.
type Merger struct {
	// GetRedundantIndex returns the part of the safe index that outlasts one rollback. Set it before Advance.
	GetRedundantIndex func() uint64

	host        host.Host
	link        metadata.Link
	store       storage.Store
	appendEntry func(*logentry.Entry) uint64
	state       *metadata.State
	// reported is the set of nodes whose current incarnation has an element in reports.
	reported api.NodeSet
	reports  [api.MaxMembers]*report
	job      *job
	// lastAppendedIndex is the highest loggedIndex of any job.
	lastAppendedIndex uint64
	// lossAt holds the end of lossGrace for each fence that could only be lifted with a loss.
	lossAt map[uint64]host.Time
	// undecided holds, by the epoch of their fence, the intents for which a job has found no decision.
	undecided map[uint64][]storage.Intent
}

type report struct {
	Message
	heardAt host.Time
}

// job reads the orphans twice: first for their abort records, decisions and gaps, then to merge them.
type job struct {
	selector
	lift      metadata.LiftFence
	holder    api.NodeID
	isMerging bool
	// intents holds the writes up to the fork whose decisions may be in the orphan log.
	intents []storage.Intent
	// nextIndex is the next orphan to fetch. The log is exhausted when it exceeds lastIndex.
	nextIndex, lastIndex uint64
	// gaps maps an index to the holders that lack it.
	gaps map[uint64]api.NodeSet
	// loggedIndex is the index of the last merged entry.
	loggedIndex uint64
	// lastMerged is the last orphan that any job has merged, once hasLastMerged.
	lastMerged    uint64
	hasLastMerged bool
	retryAt       host.Time
	// isOutdated says that a report or a change of the fence since the job began may change the loss. While
	// isLiftProposed the fence may lift at any moment, so nothing more can be merged. A change voids that proposal.
	isOutdated, isLiftProposed bool
}

// NewMerger returns a Merger that logs through appendEntry. Call SetState next.
func NewMerger(h host.Host, link metadata.Link, store storage.Store, appendEntry func(*logentry.Entry) uint64) *Merger {
	return &Merger{
		host: h, link: link, store: store, appendEntry: appendEntry,
		lossAt: map[uint64]host.Time{}, undecided: map[uint64][]storage.Intent{},
	}
}

// SetState discards the reports of replaced incarnations, and the job of a lifted fence.
func (m *Merger) SetState(state *metadata.State) {
	m.state = state
	for node := range m.reported.All() {
		if !m.isCurrent(node, m.reports[node].Incarnation) {
			m.reported = m.reported.Without(node)
		}
	}
	if m.job != nil && state.FindFence(m.job.fence.Epoch) == nil {
		m.host.CountEvent("fence_lifted")
		m.host.Logger().Info("lifted a fence", "epoch", m.job.fence.Epoch, "merged_writes", len(m.job.merged),
			"surviving_index", m.job.lift.SurvivingIndex, "tables_with_losses", m.job.lift.LostTables)
		delete(m.undecided, m.job.fence.Epoch)
		m.job = nil
	}
	if j := m.job; j != nil && !j.lift.Basis.HoldsFor(state.FindFence(j.fence.Epoch)) {
		j.isOutdated = true
		j.isLiftProposed = false
	}
}

func (m *Merger) isCurrent(node api.NodeID, incarnation uint64) bool {
	member := m.state.GetMember(node)
	return member != nil && member.Incarnation == incarnation
}

// GetAwaited returns the nodes that fence still waits for.
func (m *Merger) GetAwaited(fence *metadata.Fence) api.NodeSet {
	_, awaited := m.resolveFence(fence)
	return awaited | m.findAwaitedCopiers(fence)
}

func (m *Merger) resolveFence(fence *metadata.Fence) (abandoned []metadata.Grant, awaited api.NodeSet) {
	abandoned, awaited = fence.Resolve(m.describeCoverage(fence))
	if awaited == 0 {
		awaited = m.findAwaitedProvers(fence, abandoned, m.listLogs(fence))
	}
	return abandoned, awaited
}

func (m *Merger) describeCoverage(fence *metadata.Fence) metadata.Coverage {
	var accounted, uncertain, torn api.NodeSet
	for node := range m.reported.All() {
		report := m.reports[node]
		if m.isAccounted(node, fence) {
			accounted = accounted.With(node)
		}
		if m.isUncertain(node, fence) {
			uncertain = uncertain.With(node)
		}
		hasTornRecord := uncertain.Contains(node) && report.TornEpoch != 0 && report.TornEpoch <= fence.Epoch
		if hasTornRecord || fence.Predecessors[node].IsBarred {
			torn = torn.With(node)
		}
	}
	// The successor of a replaced incarnation may still hold what an uncertain reporter has lost.
	unreported := m.state.GetReplicas() &^ m.reported &^ fence.Lost
	lost := fence.Replaced &^ unreported
	return metadata.Coverage{Accounted: accounted, Uncertain: uncertain, Lost: lost, Torn: torn}
}

// isUncertain reports whether node's process may lack entries that the node confirmed in the fence's epoch.
func (m *Merger) isUncertain(node api.NodeID, fence *metadata.Fence) bool {
	completeEpoch := m.reports[node].CompleteEpoch
	return completeEpoch == 0 || completeEpoch > fence.Epoch
}

// isAccounted reports whether node's report accounts for its confirmations behind fence.
func (m *Merger) isAccounted(node api.NodeID, fence *metadata.Fence) bool {
	reachesKnownEnd := m.findOrphanEnd(node, fence) >= fence.GetKnownEnd(node)
	return fence.IsAccountedBy(node, m.reports[node].InheritedStamps) && reachesKnownEnd
}

// GetSetAsideBytes returns the size of the files that node has set aside.
func (m *Merger) GetSetAsideBytes(now host.Time, node api.NodeID) uint64 {
	if !m.reported.Contains(node) || !m.isResponsive(now, node) {
		return 0
	}
	return m.reports[node].SetAsideBytes
}

// HandleReport records a node's orphan logs, and reports whether this is its first report.
func (m *Merger) HandleReport(now host.Time, from api.NodeID, message *Message) (isFirst bool) {
	if !m.isCurrent(from, message.Incarnation) {
		return false
	}
	isFirst = !m.reported.Contains(from)
	if j := m.job; isFirst && j != nil && len(j.abandoned) > 0 {
		j.isOutdated = true
	}
	m.reported = m.reported.With(from)
	m.reports[from] = &report{*message, now}
	return isFirst
}

// Advance takes the next step. The epoch has started, and every request that is still to be sequenced
// sees the applied state up to visibleIndex.
func (m *Merger) Advance(now host.Time, visibleIndex uint64) {
	for i := 0; m.job == nil && i < len(m.state.Fences); i++ {
		m.start(now, &m.state.Fences[i])
	}
	j := m.job
	if j != nil && j.hasLastMerged && j.nextIndex > j.lastIndex && !j.isMerging && !j.isOutdated {
		m.undecided[j.fence.Epoch] = j.listUndecided()
		if m.findAwaitedProvers(j.fence, j.abandoned, j.logs) != 0 {
			m.host.CountEvent("merge_awaits_proof")
			m.job = nil
			return
		}
		m.beginMerging(j)
	}
	switch {
	case j == nil || now < j.retryAt || visibleIndex < j.loggedIndex || !j.hasLastMerged:
	case j.isOutdated && !j.isLiftProposed:
		m.job = nil
	case j.ruleToAbandon != "" && slices.Contains(m.state.FindFence(j.fence.Epoch).AbandonedRules, j.ruleToAbandon):
		m.job = nil
	case j.ruleToAbandon != "":
		j.retryAt = now + liftRetryInterval
		m.host.CountEvent("doubtful_rule_abandoned")
		command := &metadata.AbandonRule{FenceEpoch: j.fence.Epoch, Rule: j.ruleToAbandon}
		m.link.ProposeAsLeader(metadata.LeaderCommand{Epoch: m.state.Epoch, AbandonRule: command})
	case m.findAwaitedCopiers(m.state.FindFence(j.fence.Epoch)) != 0:
	case j.nextIndex > j.lastIndex:
		j.retryAt = now + liftRetryInterval
		j.isLiftProposed = true
		j.lift.SurvivingIndex, j.lift.LostTables = max(j.lastIndex, j.lastMerged), metadata.ListGrantTables(j.abandoned)
		m.link.ProposeAsLeader(metadata.LeaderCommand{Epoch: m.state.Epoch, LiftFence: new(j.lift)})
	default:
		j.holder = m.chooseHolder(now, j)
		if j.holder == api.NoNode {
			m.job = nil
			return
		}
		j.retryAt = now + fetchRetryInterval
		fetch := Message{Kind: KindFetch, Epoch: m.state.Epoch, Start: api.Position{Epoch: j.fence.Epoch, Index: j.nextIndex}}
		m.host.Send(j.holder, host.ChannelMerge, fetch.encode()...)
	}
}

func (m *Merger) isResponsive(now host.Time, node api.NodeID) bool {
	return now-m.reports[node].heardAt <= holderTimeout
}

func (m *Merger) findOrphanEnd(node api.NodeID, fence *metadata.Fence) uint64 {
	for _, orphan := range m.reports[node].Orphans {
		if orphan.Epoch == fence.Epoch {
			return max(orphan.Index, fence.AfterIndex)
		}
	}
	return fence.AfterIndex
}

// listLogs returns selector.logs. A new incarnation's own log may be shorter than what it found in the node's files.
func (m *Merger) listLogs(fence *metadata.Fence) (logs []metadata.SealedLog) {
	for node := range m.reported.All() {
		end := m.findOrphanEnd(node, fence)
		if end == fence.AfterIndex {
			end = min(end, max(m.reports[node].DurableIndex, fence.GetKnownEnd(node)))
		}
		logs = append(logs, metadata.SealedLog{Node: node, LastIndex: end, Uncertain: m.isUncertain(node, fence)})
	}
	return logs
}

// start begins a job if fence is resolved and a holder of its longest orphan log is responsive.
func (m *Merger) start(now host.Time, fence *metadata.Fence) {
	abandoned, awaited := m.resolveFence(fence)
	if awaited != 0 || (len(abandoned) > 0 && !m.isLossDue(now, fence)) {
		return
	}
	j := &job{selector: newSelector(fence), holder: api.NoNode, nextIndex: fence.AfterIndex + 1}
	j.gaps, j.logs, j.abandoned = map[uint64]api.NodeSet{}, m.listLogs(fence), abandoned
	j.doubtful = fence.ListDoubtfulGrants(m.describeCoverage(fence))
	for node := range m.reported.All() {
		j.lastIndex = max(j.lastIndex, m.findOrphanEnd(node, fence))
	}
	hasResponsiveHolder := false
	for node := range m.reported.All() {
		isLongest := m.findOrphanEnd(node, fence) == j.lastIndex
		hasResponsiveHolder = hasResponsiveHolder || (isLongest && m.isResponsive(now, node))
	}
	if !hasResponsiveHolder {
		return
	}
	basis := &metadata.LiftBasis{Lost: fence.Lost, Predecessors: fence.Predecessors}
	j.lift = metadata.LiftFence{FenceEpoch: fence.Epoch, Basis: basis}
	m.job = j
	var lastMerged uint64
	var aborted []uint64
	var intents []storage.Intent
	history := m.state.History
	host.RunChecked(m.host, host.QueueBulk, "read the merged and aborted indexes", func() (err error) {
		lastMerged, err = m.store.GetLastMerged(fence.Epoch)
		if err == nil {
			aborted, err = listAbortedInHistory(m.store, history, fence)
		}
		if err == nil {
			intents, err = m.store.ListEpochIntents(fence.Epoch)
		}
		return err
	}, func() {
		j.hasLastMerged = true
		j.abortedInHistory = aborted
		j.lastMerged = lastMerged
		j.intents = intents
	})
}

// beginMerging ends the job's first pass. The intents precede every orphan.
func (m *Merger) beginMerging(j *job) {
	j.nextIndex = j.fence.AfterIndex + 1
	j.isMerging = true
	for _, intent := range j.intents {
		if resumed := j.selectCopy(logentry.KindResumed, intent.Index, intent.Entry); resumed != nil {
			m.host.CountEvent("inherited_write_resumed")
			m.appendCopy(resumed)
		}
	}
}

func (m *Merger) appendCopy(entry *logentry.Entry) {
	m.lastAppendedIndex = m.appendEntry(entry)
	m.job.loggedIndex = m.lastAppendedIndex
}

func (m *Merger) isLossDue(now host.Time, fence *metadata.Fence) bool {
	if m.lossAt[fence.Epoch] == 0 {
		m.lossAt[fence.Epoch] = now + lossGrace
	}
	return m.state.GetReplicas()&^m.reported == 0 || now >= m.lossAt[fence.Epoch]
}

// HandleFrames consumes the part of the orphan log that was last requested.
func (m *Merger) HandleFrames(from api.NodeID, message *Message) error {
	j := m.job
	if j == nil || from != j.holder || j.nextIndex > j.lastIndex || len(message.Frames) == 0 ||
		message.Start != (api.Position{Epoch: j.fence.Epoch, Index: j.nextIndex}) {
		return nil
	}
	for i := 0; i < len(message.Frames) && j.nextIndex <= j.lastIndex; i++ {
		frame := &message.Frames[i]
		if frame.FirstIndex > j.nextIndex {
			m.recordGap(j)
			break
		}
		j.recordHeader(frame)
		if j.isMerging {
			if err := m.mergeFrame(frame); err != nil {
				return err
			}
		}
		j.nextIndex = frame.LastIndex + 1
		j.retryAt = 0
	}
	return nil
}

func (m *Merger) mergeFrame(frame *logentry.Frame) error {
	return m.job.convertFrame(frame, func(merged *logentry.Entry) error {
		m.host.CountEvent("orphan_merged")
		m.appendCopy(merged)
		return nil
	})
}
