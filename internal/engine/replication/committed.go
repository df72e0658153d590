package replication

import (
	"math"
	"slices"

	"github.com/tervola/quorate/internal/host"
)

// A read replica stores only committed frames, so no failover truncates its log, and no merge needs it.
//
// It cannot apply all of them at once: the record that aborts an entry follows that entry, and may not have committed
// yet. A frame's header names a commit index for which the log up to that frame has every record, but the last write
// before a pause would then wait for two more frames. So the source follows the frames with a CommitNotice that is
// valid for a log that ends at the last committed frame. See journal/read-replicas.md.

// committedPrefix is what a Log knows about the frames that a read replica may store.
type committedPrefix struct {
	// provenIndex is the highest commit index of a header or a notice, so the durable log has every record that skips an
	// entry up to it. Log.CommitIndex can be higher: a checkpoint comes without the records that follow it.
	provenIndex uint64
	// skips holds those records, as far as they follow Log.Applied.
	skips []abort
	// received is the furthest notice with IsCommitted. With it a read replica forwards frames before it has stored them.
	received CommitNotice
}

// releaseSkips follows each apply.
func (c *committedPrefix) releaseSkips(appliedIndex uint64) {
	c.skips = slices.DeleteFunc(c.skips, func(a abort) bool { return a.recordIndex <= appliedIndex })
}

// cutAfter follows a truncation. A later leader logs the removed records again, so until then they limit provenIndex.
func (c *committedPrefix) cutAfter(lastIndex uint64) {
	c.skips = slices.DeleteFunc(c.skips, func(a abort) bool {
		if a.recordIndex > lastIndex {
			c.provenIndex = min(c.provenIndex, a.index-1)
		}
		return a.recordIndex > lastIndex
	})
}

// describeCommitted returns the notice for read replicas. Its LastIndex ends a frame, and may be beyond l.Last.
func (l *Log) describeCommitted() CommitNotice {
	c := &l.committed
	if c.received.LastIndex > l.Applied.Index {
		return c.received
	}
	notice := CommitNotice{CommitIndex: min(c.provenIndex, l.Applied.Index), LastIndex: l.Applied.Index, IsCommitted: true}
	for _, skip := range c.skips {
		notice.CommitIndex = min(notice.CommitIndex, skip.index-1)
	}
	return notice
}

// getSendLimit returns the last index that target may receive.
func (s *Sender) getSendLimit(target *subscriber) uint64 {
	if !target.isReadReplica {
		return math.MaxUint64
	}
	lastIndex := max(s.log.committed.received.LastIndex, s.log.Applied.Index)
	if s.WithheldIndex != 0 {
		return min(lastIndex, s.WithheldIndex-1)
	}
	return lastIndex
}

// announceCommitted sends a read replica the notice that follows its frames, if that has changed. Each heartbeat repeats
// it, because a message can be lost.
func (s *Sender) announceCommitted(target *subscriber, isHeartbeat bool) {
	notice := s.log.describeCommitted()
	if (isHeartbeat || notice != target.notice) && notice.LastIndex < target.nextIndex {
		target.notice = notice
		s.log.host.Send(target.node, host.ChannelReplication, notice.encode(s.epoch))
	}
}
