package merge

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// An orphan without a decision may have been acknowledged by nodes that have since rolled back, or it may never have met
// a step. As with an intent, the merge waits until those nodes have stored it, after which it has met the step in either
// case. They cannot get an orphan by catching up, so the job relays the orphan log to them, and the next job merges it.
// This needs api.ClusterVersion4.

// copyRetryInterval is how long a job awaits the reports of the nodes to which it has relayed the orphans.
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
	if j.copyRule.IsMetBy(holders) {
		return 0
	}
	return j.copyTargets & m.listReporters(j.fence) &^ holders
}

// advanceCopy replaces the rest of a job that has copyTargets.
func (m *Merger) advanceCopy(now host.Time, fence *metadata.Fence, r *resolution) {
	j := r.job
	pending := m.listPendingTargets(j)
	switch {
	case pending == 0:
		r.job = nil
	case j.isCopying && j.nextIndex <= j.lastIndex:
		j.copyRetryAt = now + copyRetryInterval
		if !m.fetchOrphans(now, j) {
			m.start(now, fence)
		}
	case now >= j.copyRetryAt:
		m.host.CountEvent("merge_copies_orphans")
		j.isCopying, j.holder, j.nextIndex, j.copyRetryAt = true, api.NoNode, j.lastIndex+1, now+copyRetryInterval
		for node := range pending.All() {
			if m.isResponsive(now, node) {
				j.nextIndex = min(j.nextIndex, m.findOrphanEnd(node, fence)+1)
			}
		}
	}
}

// relayFrames sends frames, which the job has fetched, to its pending targets.
func (m *Merger) relayFrames(j *job, frames []logentry.Frame) {
	if !j.isCopying || len(frames) == 0 {
		return
	}
	message := Message{Kind: KindCopy, Epoch: m.state.Epoch, Start: api.Position{Epoch: j.fence.Epoch}, Frames: frames}
	for node := range m.listPendingTargets(j).All() {
		m.host.Send(node, host.ChannelMerge, message.encode()...)
	}
}
