package node

import (
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/node/repair"
)

// saveDivergence notes how far the diverged files of cluster clusterID reach, before they are set aside.
func (n *node) saveDivergence(cause error, clusterID string) error {
	var findings repair.Findings
	if _, err := n.examineData(cause, &findings); err != nil {
		return err
	}
	divergence, err := n.directory.ReadDivergence()
	if err != nil {
		return err
	}
	if divergence.ClusterID != clusterID {
		divergence = datadir.Divergence{ClusterID: clusterID}
	}
	divergence.EpochEnds = append(divergence.EpochEnds, findings.Applied)
	for _, run := range findings.Log.Runs {
		divergence.EpochEnds = append(append(divergence.EpochEnds, run.Base), run.EpochEnds...)
	}
	// The control command has a limited size, and the latest epochs are those outside the history.
	const maxEndCount = 128
	divergence.EpochEnds = divergence.EpochEnds[max(len(divergence.EpochEnds)-maxEndCount, 0):]
	return n.directory.WriteDivergence(divergence)
}

// reportDivergence has the cluster record the losses that saveDivergence has noted, in this or an earlier process.
func (i *instance) reportDivergence() {
	directory := i.node.directory
	for isDue := true; isDue; isDue = sleep.For(i.ctx, setAsidePollInterval) {
		divergence, err := directory.ReadDivergence()
		state := i.getState()
		switch {
		case err != nil:
		case divergence.ClusterID == "":
			return
		case state.GetClusterVersion() < api.ClusterVersion4:
		case state.ClusterID != divergence.ClusterID:
			return
		default:
			if err = i.proposeCommand(i.ctx, metadata.Command{RecordDivergence: divergence.EpochEnds}); err == nil {
				err = directory.RemoveDivergence()
			}
		}
		if err != nil && i.ctx.Err() == nil {
			i.node.logger.Warn("cannot record the lost writes of the set-aside files yet", "error", err)
		}
	}
}

// findLaterMembership runs before the only member of state starts. Its disk may be an image from before the other
// configured nodes were added, so it waits until each has answered, or one has a later membership, which it returns.
// It returns nil otherwise, and if ctx ends.
func (n *node) findLaterMembership(ctx context.Context, state *metadata.State) *metadata.Membership {
	awaited := n.getDialAddresses()
	for _, name := range state.RemovedNames {
		delete(awaited, name)
	}
	logLimiter := rate.Sometimes{Interval: time.Minute}
	for isDue := len(awaited) > 0; isDue; isDue = len(awaited) > 0 && sleep.For(ctx, probeInterval) {
		for result := range n.probePeers(ctx) {
			other := result.Membership
			if other != nil && other.ClusterID == state.ClusterID && other.Version > state.MembershipVersion {
				return other
			}
			if other != nil || result.IsEmpty {
				delete(awaited, result.name)
			}
		}
		if len(awaited) > 0 {
			logLimiter.Do(func() {
				n.logger.Warn("this node is the only member on its disk, which may be an image from before the other configured "+
					"nodes were added; start them, or delete them from the configuration file and restart",
					"awaited", slices.Sorted(maps.Keys(awaited)))
			})
		}
	}
	return nil
}
