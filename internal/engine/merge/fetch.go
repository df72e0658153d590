package merge

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
)

// A reply may take any time on a slow link, so elapsed time does not show that it is lost. But a holder's reports use
// the same connection. A fetch is therefore repeated only once a report has arrived, and no frames, for
// fetchRetryInterval.

// fetchOrphans requests the job's next orphan. It reports false if every holder of that has failed.
func (m *Merger) fetchOrphans(now host.Time, j *job) (hasHolder bool) {
	if j.holder != api.NoNode && m.isResponsive(now, j.holder) && m.reports[j.holder].heardAt < j.refetchAt {
		return true
	}
	holder := m.chooseHolder(now, j)
	if holder == api.NoNode {
		return !m.markFailedHolders(j)
	}
	j.holder, j.refetchAt = holder, now+fetchRetryInterval
	fetch := Message{Kind: KindFetch, Epoch: m.state.Epoch, Start: api.Position{Epoch: j.fence.Epoch, Index: j.nextIndex}}
	m.host.Send(holder, host.ChannelMerge, fetch.encode()...)
	return true
}

// HandleFrames consumes the part of an orphan log that was last requested, from whichever holder answers first.
func (m *Merger) HandleFrames(now host.Time, from api.NodeID, message *Message) error {
	if !m.reported.Contains(from) {
		return nil
	}
	m.reports[from].heardAt = now
	r := m.resolutions[message.Start.Epoch]
	if r == nil || r.job == nil || len(message.Frames) == 0 {
		return nil
	}
	j := r.job
	if from == j.holder {
		j.refetchAt = now + fetchRetryInterval // The awaited reply may follow a duplicate.
	}
	if j.holder == api.NoNode || j.nextIndex > j.lastIndex || message.Start.Index != j.nextIndex {
		return nil
	}
	j.holder = api.NoNode
	count := 0
	for ; count < len(message.Frames) && j.nextIndex <= j.lastIndex; count++ {
		frame := &message.Frames[count]
		if frame.FirstIndex > j.nextIndex {
			m.recordGap(j, from)
			break
		}
		j.recordHeader(frame)
		if j.isMerging {
			if err := m.mergeFrame(j, frame); err != nil {
				return err
			}
		}
		j.nextIndex = frame.LastIndex + 1
	}
	m.relayFrames(j, message.Frames[:count])
	return nil
}

func (m *Merger) mergeFrame(j *job, frame *logentry.Frame) error {
	return j.convertFrame(frame, func(merged *logentry.Entry) error {
		m.host.CountEvent("orphan_merged")
		m.appendCopy(j, merged)
		return nil
	})
}
