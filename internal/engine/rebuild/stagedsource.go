package rebuild

import (
	"time"

	"github.com/tervola/quorate/internal/api"
)

// No two replicas have a file in common, so a change of source discards all that is staged. The store remembers the
// source of its staged files, also across a restart, so that the node can ask for the same one again.

// GetStagedSource returns the node whose files are staged, or api.NoNode.
func (t *Transfer) GetStagedSource() api.NodeID {
	source, _ := t.target.store.GetStaged()
	return source
}

// WaitForStagedSource reports whether a Start with another source than GetStagedSource should be postponed. From its
// first call, that lasts as long as the staged files would take to copy again. It ends once their source has failed.
func (t *Transfer) WaitForStagedSource() bool {
	target := &t.target
	if target.stagedSourceDeadline == 0 {
		_, stagedBytes := target.store.GetStaged()
		target.stagedSourceDeadline = target.host.Now() + target.estimateCopyTime(stagedBytes)
	}
	return target.host.Now() < target.stagedSourceDeadline
}

// estimateCopyTime is at most maxSilenceTimeout.
func (t *target) estimateCopyTime(byteCount int64) time.Duration {
	return min(time.Duration(byteCount/t.options.BytesPerSecond)*time.Second, maxSilenceTimeout)
}
