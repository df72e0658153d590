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
	// DiskFull overrides both limits and Options.RetainBytes.
	DiskFull bool
}

// IsTrimDue reports whether Trim should be called.
func (l *Log) IsTrimDue(now host.Time) bool { return now >= l.trimAt && !l.trimming && !l.rebuilding }

// Trim releases old frames that the store has flushed.
func (l *Log) Trim(now host.Time, limits TrimLimits) {
	l.trimAt = now + trimInterval
	l.trimming = true
	appliedIndex := l.Applied.Index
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
		})
	})
}
