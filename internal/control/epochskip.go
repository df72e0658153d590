package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// Every process of a copied cluster has started after the copy was made, and an epoch belongs to one process. So no
// process of the copy hears a leader before the copy's first election. A controller that has heard one thus knows that
// the present epoch follows its own cluster's last skip, and an ordinary failover costs no further step.

// skipEpochsIfNeeded proposes a metadata.SkipEpochs while state, which has no leader, may be that of a copy. It reports
// whether the election must wait for that.
func (c *controller) skipEpochsIfNeeded(state *metadata.State, hasHeardLeader bool) (isPending bool) {
	// Only this process's own skip counts. Another may have been in the Raft log when the copy was made.
	c.hasSkipped = c.hasSkipped || (c.skip.To != 0 && c.skip.To == state.Epoch)
	if hasHeardLeader || c.hasSkipped || c.options.KeepsEpochsConsecutive ||
		state.GetClusterVersion() < api.ClusterVersion5 {
		return false
	}
	if c.skip.To == 0 || c.skip.From != state.Epoch {
		c.skip = state.DrawEpochSkip(c.random)
	}
	if c.takeTick(&c.failoverAt, c.options.getRaftTick()) {
		c.group.submitProposal(&metadata.Proposal{SkipEpochs: &c.skip})
	}
	return true
}
