package replication

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

const (
	trimInterval = time.Second
	// firstTrimDelay lets a rebuilding peer renew the pin that a restart has forgotten.
	firstTrimDelay = 2 * time.Second
	// catchUpRetentionFactor multiplies Options.RetainBytes while a replica is reading the old frames.
	catchUpRetentionFactor = 2
)

// TrimLimits says which frames other nodes still need.
type TrimLimits struct {
	// CatchUpIndex is the last index that every subscribed replica has received.
	CatchUpIndex uint64
	// CheckpointIndex is where the oldest checkpoint in transfer ends. Later frames stay, whatever their
	// size, so that a rebuild converges under load.
	CheckpointIndex uint64
	// Members keep the frames that they lack, within Options.MaxRetainBytes and Log.SpareBytes.
	Members api.NodeSet
	// DiskFull overrides all limits and Options.RetainBytes.
	DiskFull bool
}

// IsTrimDue reports whether Trim should be called.
func (l *Log) IsTrimDue(now host.Time) bool { return now >= l.trimAt && !l.trimming }

// Trim releases old frames that the store has flushed.
func (l *Log) Trim(now host.Time, limits TrimLimits) {
	l.trimAt = now + trimInterval
	l.trimming = true
	appliedIndex, members := l.Applied.Index, l.selectServable(limits.Members)
	memberIndex := l.findLowestMemberIndex(members)
	// Beyond RetainBytes, the log takes at most as much as it leaves of the spare space. That needs no coordination
	// between the nodes that share a disk, and the log shrinks as soon as anything else grows.
	maxRetainBytes := l.options.RetainBytes + min(l.options.MaxRetainBytes-l.options.RetainBytes, l.SpareBytes)
	var flushedIndex uint64
	var base api.Position
	trim := func() (err error) {
		maxIndex, retainBytes := min(flushedIndex, appliedIndex), int64(0)
		if !limits.DiskFull {
			maxIndex = min(maxIndex, limits.CheckpointIndex)
			retainBytes = l.options.RetainBytes
			if limits.CatchUpIndex < maxIndex {
				retainBytes *= catchUpRetentionFactor
			}
		}
		if !limits.DiskFull && memberIndex < maxIndex && maxRetainBytes > retainBytes {
			if _, err := l.disk.Trim(memberIndex, retainBytes); err != nil {
				return err
			}
			retainBytes = maxRetainBytes
		}
		base, err = l.disk.Trim(maxIndex, retainBytes)
		return err
	}
	host.RunChecked(l.host, host.QueueBulk, "read the flushed index", func() (err error) {
		flushedIndex, err = l.store.GetFlushedIndex()
		return err
	}, func() {
		host.RunChecked(l.host, host.QueueLog, "trim the log", trim, func() {
			l.trimming = false
			if base.Index > l.Base.Index {
				l.Base = base
			}
			if l.options.MaxRetainBytes <= l.options.RetainBytes {
				return
			}
			for node := range (members &^ l.selectServable(members)).All() {
				l.host.CountEvent("member_log_released")
				l.host.Logger().Warn("trimmed entries that a member may lack, because the log has reached max_log_retention "+
					"or its share of the disk", "member", node, "max_bytes", maxRetainBytes,
					"disk_full", limits.DiskFull)
			}
		})
	})
}
