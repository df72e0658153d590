package node

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/datadir"
	"github.com/tervola/quorate/internal/node/repair"
)

// saveDivergence records how far the diverged files of cluster clusterID reach, before they are set aside.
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

// reportDivergence has the cluster record the losses that saveDivergence has saved, in this or an earlier process.
func (i *instance) reportDivergence() {
	directory := i.node.directory
	for isDue := true; isDue; isDue = sleep.For(i.ctx, setAsidePollInterval) {
		divergence, err := directory.ReadDivergence()
		state := i.getState()
		switch {
		case err != nil:
		case divergence.ClusterID == "":
			return
		case state == nil:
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

// listPossibleAdditions returns the dial addresses of the configured nodes that state does not list, if images of disks
// with state could pass their checks although the configured cluster tolerates them.
func (n *node) listPossibleAdditions(state *metadata.State) map[string]string {
	additions := n.getDialAddresses()
	var memberCount, newCount, removedCount int
	for _, member := range state.Members {
		// A read replica that is configured as a voter may have been promoted.
		configured := n.findConfiguredMember(member.Name)
		if member.Role != metadata.RoleReadReplica || configured == nil || !configured.Role.IsVotingReplica() {
			delete(additions, member.Name)
		}
		switch {
		case member.Adding:
			newCount++
		case member.Role.IsVotingReplica():
			memberCount++
		}
	}
	for _, configured := range n.options.Members {
		switch _, isUnlisted := additions[configured.Name]; {
		case !isUnlisted || !configured.Role.IsVotingReplica():
		case state.WasRemoved(configured.Name):
			removedCount++
		default:
			newCount++
		}
	}
	// A removed name may have been added again. More often the file is outdated, so it counts only if the images alone
	// are a majority.
	if 2*metadata.ComputeRollbackLimit(memberCount+newCount+removedCount) > state.GetVoters().Count() {
		return additions
	}
	if metadata.ComputeRollbackLimit(memberCount+newCount) == metadata.ComputeRollbackLimit(memberCount) {
		return nil
	}
	maps.DeleteFunc(additions, func(name, _ string) bool { return state.WasRemoved(name) })
	return additions
}

// findLaterMembership runs before the disk check of a node whose disk has state. It waits until each possible addition
// has answered, each majority of the voters has a member that has passed its own disk check and knows no later
// membership, or a node has a later membership, which it returns. It returns nil otherwise, and if ctx ends.
func (n *node) findLaterMembership(ctx context.Context, state *metadata.State) *metadata.Membership {
	defer n.discovery.startWait.Store(nil)
	awaited := n.listPossibleAdditions(state)
	logLimiter := rate.Sometimes{Interval: time.Minute}
	for isDue := len(awaited) > 0; isDue; isDue = len(awaited) > 0 && sleep.For(ctx, probeInterval) {
		// One running member proves nothing, because it may have missed the addition.
		unverified := state.GetVoters()
		for result := range n.probePeers(ctx) {
			other, member := result.Membership, state.FindMember(result.name)
			switch {
			case other == nil || other.ClusterID != state.ClusterID:
			case other.Version > state.MembershipVersion:
				return other
			case result.ClusterVersion != 0 && member != nil:
				if unverified = unverified.Without(member.ID); !metadata.ContainsMajority(unverified, state.GetVoters()) {
					return nil
				}
			}
			if other != nil || result.IsEmpty {
				delete(awaited, result.name)
			}
		}
		if len(awaited) > 0 {
			reason := fmt.Errorf("waiting for %s, which the configuration file lists and this node's disk does not: the disk "+
				"may be an image from before they were added; start them, or delete them from the file and restart",
				strings.Join(slices.Sorted(maps.Keys(awaited)), ", "))
			n.discovery.startWait.Store(&reason)
			logLimiter.Do(func() { n.logger.Warn("the node cannot start yet", "reason", reason) })
		}
	}
	return nil
}
