package replication

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

// CommitNotice carries the leader's commit index when no frame is about to. It has the effect of a frame without
// entries that follows LastIndex, but is not written. It needs no durability: an entry stays committed whoever
// forgets that, and the next frame repeats the index for a log that must replay by itself.
//
// The records that abort or suspend an entry at or below CommitIndex follow that entry. So a notice takes effect only
// once the log is durable up to LastIndex, which includes them all. See journal/log-writer.md.
type CommitNotice struct {
	CommitIndex, LastIndex uint64
	// IsCommitted says that the frames up to LastIndex have all committed. Any source sends such notices to a read replica.
	IsCommitted bool
}

func (n *CommitNotice) encode(epoch uint64) []byte {
	return encodeMessage(tagCommitNotice, epoch, Session{}, encodeFlags(n.IsCommitted), n.CommitIndex, n.LastIndex)
}

// AnnounceCommit tells replicas, and the leader's own log, of a commit index that follows the log's last frame.
func (l *Log) AnnounceCommit(epoch, commitIndex uint64, replicas api.NodeSet) {
	notice := CommitNotice{CommitIndex: commitIndex, LastIndex: l.Last.Index}
	payload := notice.encode(epoch)
	for node := range replicas.All() {
		l.host.Send(node, host.ChannelReplication, payload)
	}
	l.HandleCommitNotice(&notice)
}

// HandleCommitNotice keeps a notice of the leader with whose history the log is reconciled. It replaces an earlier
// one, whose index the frames between the two carry.
func (l *Log) HandleCommitNotice(notice *CommitNotice) {
	l.notice = *notice
	if notice.IsCommitted && notice.LastIndex >= l.committed.received.LastIndex {
		l.committed.received = *notice
	}
}

// DiscardCommitNotice keeps a notice from applying to the frames of a later leader.
func (l *Log) DiscardCommitNotice() { l.notice, l.committed.received = CommitNotice{}, CommitNotice{} }

func (l *Log) advanceCommitIndex() {
	if l.notice.LastIndex <= l.Durable.Index {
		l.CommitIndex = max(l.CommitIndex, l.notice.CommitIndex)
		l.committed.provenIndex = max(l.committed.provenIndex, l.notice.CommitIndex)
	}
}
