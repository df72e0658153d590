package merge

import (
	"cmp"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// An orphan without a decision may have been acknowledged by nodes that have since rolled back, or it may never have met
// a step. As with an intent, the merge waits until those nodes have stored it, after which it has met the step in either
// case. They cannot get an orphan by catching up, so the job relays the orphan log to them, and the next job merges it.
//
// A copy may take any time on a slow link or disk, so elapsed time does not show that it is lost. A probe follows it on
// the same connection, and a node gets no further pass until it has answered one.

// copyRetryInterval is how long a job awaits the reply to a probe, and then that node's report.
const copyRetryInterval = time.Second

// findCopyTargets ends the selection at an undecided orphan that restarted nodes can bring to meet an unverified grant.
func (s *selector) findCopyTargets(index uint64, write *logentry.Entry) {
	if s.copyTargets != 0 || s.restarted == 0 || !s.isUndecided(index, write) {
		return
	}
	holders := findHolders(index, s.logs)
	for i := range s.unverified {
		grant := s.unverified[i : i+1]
		targets := grant[0].Eligible & s.restarted &^ holders
		if HasGrantFor(grant, write) && awaitsFailedNodes(s.fence, grant) && grant[0].Rule.IsMetBy(holders|targets) {
			s.copyTargets, s.copyRule = targets, &grant[0].Rule
			return
		}
	}
}

// listPendingTargets returns the job's copyTargets that are still needed, and lack some of its orphans.
func (m *Merger) listPendingTargets(j *job) api.NodeSet {
	holders := findHolders(j.lastIndex, m.listLogs(j.fence))
	if j.unmetRules != nil {
		// The later orphans may be unable to meet a rule that the one at unmetIndex can.
		return cmp.Or(findFormerTargets(j.unmetRules, holders, j.formerNodes),
			findFormerTargets(j.unmetRules, findHolders(j.unmetIndex, m.listLogs(j.fence)), j.formerNodes))
	}
	if j.copyRule.IsMetBy(holders) {
		return 0
	}
	return j.copyTargets & m.listReporters(j.fence) &^ holders
}

// ListCopyTargets returns the running nodes that fence awaits until they have stored its orphan log.
func (m *Merger) ListCopyTargets(fence *metadata.Fence) api.NodeSet {
	j := m.resolutions[fence.Epoch].job
	if j == nil || j.copyTargets == 0 {
		return 0
	}
	return m.listPendingTargets(j) & m.AnsweringNodes.With(m.state.Leader)
}

// advanceCopy replaces the rest of a job that has copyTargets.
func (m *Merger) advanceCopy(now host.Time, fence *metadata.Fence, r *resolution) {
	j := r.job
	pending := m.listPendingTargets(j)
	switch {
	case pending == 0:
		r.job = nil
	case j.copyReceivers != 0 && j.nextIndex <= j.lastIndex:
		j.copyRetryAt = now + copyRetryInterval
		if !m.fetchOrphans(now, j) {
			m.start(now, fence)
		}
	case now >= j.copyRetryAt:
		j.copyReceivers, j.holder, j.nextIndex, j.copyRetryAt = 0, api.NoNode, j.lastIndex+1, now+copyRetryInterval
		for node := range (pending & m.listReporters(fence)).All() {
			if j.copiesInFlight[node] != 0 {
				m.sendCopyProbe(j, node)
			} else if m.isResponsive(now, node) {
				m.host.CountEvent("merge_copies_orphans")
				j.copyReceivers = j.copyReceivers.With(node)
				j.nextIndex = min(j.nextIndex, m.findOrphanEnd(node, fence)+1)
			}
		}
		r.copiedTo |= j.copyReceivers
	}
}

// relayFrames sends frames, which the job has fetched, to its pending copyReceivers.
func (m *Merger) relayFrames(j *job, frames []logentry.Frame) {
	if j.copyReceivers == 0 || len(frames) == 0 {
		return
	}
	j.copyCount++
	end := api.Position{Epoch: j.fence.Epoch, Index: j.lastIndex}
	message := Message{Kind: KindCopy, Epoch: m.state.Epoch, Start: end, Frames: frames}
	for node := range (m.listPendingTargets(j) & j.copyReceivers).All() {
		m.host.Send(node, host.ChannelMerge, message.encode()...)
		j.copiesInFlight[node] = j.copyCount
		m.sendCopyProbe(j, node)
	}
}

func (m *Merger) sendCopyProbe(j *job, node api.NodeID) {
	start := api.Position{Epoch: j.fence.Epoch, Index: j.copyCount}
	probe := Message{Kind: KindCopyProbe, Epoch: m.state.Epoch, Start: start}
	m.host.Send(node, host.ChannelMerge, probe.encode()...)
}

// HandleCopyProbeReply allows another pass for from, if the probe with start has followed its last batch.
func (m *Merger) HandleCopyProbeReply(now host.Time, from api.NodeID, start api.Position) {
	r := m.resolutions[start.Epoch]
	if r == nil || r.job == nil {
		return
	}
	if lastBatch := r.job.copiesInFlight[from]; lastBatch != 0 && start.Index >= lastBatch {
		delete(r.job.copiesInFlight, from)
		r.job.copyRetryAt = now + copyRetryInterval
	}
}
