package engine

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// memberNames lets a gateway whose control state is behind name every node of a receipt.
type memberNames struct {
	membershipVersion uint64
	byNode            *api.NodeNames
	// stateVersion is the forward.RequestBatch.StateVersion from which a gateway has byNode.
	stateVersion uint64
}

func (n *memberNames) setState(state *metadata.State) {
	if state.MembershipVersion == n.membershipVersion {
		return
	}
	n.membershipVersion, n.stateVersion = state.MembershipVersion, state.Version-state.GrantUpdateCount
	n.byNode = new(api.NodeNames)
	for _, member := range state.Members {
		n.byNode[member.ID] = member.Name
	}
}

// selectForStream returns the forward.ReplyBatch.NodeNames of s.
func (n *memberNames) selectForStream(s *stream) *api.NodeNames {
	if s.stateVersion >= n.stateVersion {
		return nil
	}
	return n.byNode
}
