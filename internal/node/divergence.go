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

// listPossibleAdditions returns the dial addresses of the configured nodes that may have been added since the disk
// with state was imaged, if its disk check would then not suffice: the disk has no other member, or the configured
// cluster tolerates more simultaneous images than that check assumes.
func (n *node) listPossibleAdditions(state *metadata.State) map[string]string {
	additions := n.getDialAddresses()
	for _, name := range state.RemovedNames {
		delete(additions, name)
	}
	dataNodeCount, addedCount := 0, 0
	for _, member := range state.Members {
		if member.Adding {
			continue
		}
		delete(additions, member.Name)
		if !member.Witness {
			dataNodeCount++
		}
	}
	for _, configured := range n.options.Members {
		if _, isAdded := additions[configured.Name]; isAdded && !configured.Witness {
			addedCount++
		}
	}
	if len(state.Members) > 1 &&
		metadata.ComputeRollbackLimit(dataNodeCount+addedCount) == metadata.ComputeRollbackLimit(dataNodeCount) {
		return nil
	}
	return additions
}

// findLaterMembership runs before the disk check of a node whose disk has state. It waits until each possible addition
// has answered, a member of the cluster has passed its own disk check, or a node has a later membership, which it
// returns. It returns nil otherwise, and if ctx ends.
func (n *node) findLaterMembership(ctx context.Context, state *metadata.State) *metadata.Membership {
	awaited := n.listPossibleAdditions(state)
	logLimiter := rate.Sometimes{Interval: time.Minute}
	for isDue := len(awaited) > 0; isDue; isDue = len(awaited) > 0 && sleep.For(ctx, probeInterval) {
		for result := range n.probePeers(ctx) {
			other := result.Membership
			switch {
			case other == nil || other.ClusterID != state.ClusterID:
			case other.Version > state.MembershipVersion:
				return other
			case result.ClusterVersion != 0 && state.FindMember(result.name) != nil:
				return nil
			}
			if other != nil || result.IsEmpty {
				delete(awaited, result.name)
			}
		}
		if len(awaited) > 0 {
			logLimiter.Do(func() {
				n.logger.Warn("this node's disk may be an image from before the awaited configured nodes were added; start them, "+
					"or delete them from the configuration file and restart", "awaited", slices.Sorted(maps.Keys(awaited)))
			})
		}
	}
	return nil
}
