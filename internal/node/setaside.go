package node

import (
	"os"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/node/repair"
)

const (
	setAsidePollInterval = 500 * time.Millisecond
	// setAsideSizeLifetime spares a large store's directory a walk at every poll.
	setAsideSizeLifetime = 10 * time.Second
)

type measuredSize struct {
	byteCount uint64
	expiresAt time.Time
}

// watchSetAside reports the rejected-* directories, and deletes each once a leader has what it holds.
func (i *instance) watchSetAside() {
	n := i.node
	var sizes map[string]measuredSize
	var reportedBytes uint64
	for isDue := true; isDue; isDue = sleep.For(i.ctx, setAsidePollInterval) {
		directories, err := n.directory.ListRejected()
		if err != nil {
			continue
		}
		previousSizes, totalBytes := sizes, uint64(0)
		sizes = map[string]measuredSize{}
		for _, rejected := range directories {
			if i.releaseFiles(&rejected) {
				continue
			}
			size, isKnown := previousSizes[rejected.Path]
			if !isKnown {
				n.logger.Warn("keeping set-aside files", "path", rejected.Path, "cause", rejected.Reason.Cause,
					"needs_operator", rejected.Reason.NeedsOperator)
			}
			if time.Now().After(size.expiresAt) {
				size = measuredSize{rejected.MeasureSize(), time.Now().Add(setAsideSizeLifetime)}
			}
			sizes[rejected.Path] = size
			totalBytes += size.byteCount
		}
		n.setAsideBytes.Store(totalBytes)
		if i.data != nil && totalBytes != reportedBytes {
			i.data.engineLoop.Post(func() { i.data.engine.ReportSetAside(totalBytes) })
		}
		reportedBytes = totalBytes
	}
}

// releaseFiles deletes what is no longer needed of rejected, and reports whether that was all of it.
func (i *instance) releaseFiles(rejected *datadir.Rejected) (isDeleted bool) {
	view := i.view.Load()
	if view == nil || rejected.Reason.NeedsOperator {
		return false
	}
	var err error
	switch leader := view.State.Leader; {
	case repair.IsReleased(rejected.Reason.UnmergedEpochs, view):
		i.node.logger.Info("a leader has what the set-aside files hold; deleting them", "path", rejected.Path)
		err = rejected.Remove()
		isDeleted = err == nil
	case i.data != nil && (i.data.isDiskFull.Load() || i.data.engine.LacksRebuildSpace()) &&
		leader != api.NoNode && leader != view.Self:
		// A store holds only committed entries, which every leader has. Its replacement needs the space.
		err = os.RemoveAll(rejected.GetStorePath())
	}
	if err != nil {
		i.node.logger.Warn("cannot delete set-aside files", "path", rejected.Path, "error", err)
	}
	return isDeleted
}
