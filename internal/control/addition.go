package control

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// additionWait is the controller's record of the member with metadata.Member.AwaitsVoters.
type additionWait struct {
	member metadata.MemberIncarnation
	// index is at least that of the addition's Raft entry.
	index uint64
	// awaited holds the voters that are not known to have stored that index.
	awaited api.NodeSet
}

// confirmAddition proposes metadata.Proposal.ConfirmAddition once every voter has stored the addition. A voter need not
// have applied it, because its answers to disk checks include checkAnswer.PendingRollbackLimit.
func (c *controller) confirmAddition(state *metadata.State) {
	added := state.GetMembership().FindUnconfirmedAddition()
	if added == nil {
		c.addition = additionWait{}
		return
	}
	id := metadata.MemberIncarnation{Node: added.ID, Incarnation: added.Incarnation}
	if c.addition.member != id {
		c.addition = additionWait{member: id, index: c.group.log.appliedIndex}
	}
	c.addition.awaited = metadata.SelectMembers(state.Members, func(m *metadata.Member) bool {
		return !m.Learner && c.group.getMatchIndex(m) < c.addition.index
	})
	if c.addition.awaited == 0 && c.takeTick(&c.membershipAt, c.options.HeartbeatInterval) {
		c.group.submitProposal(&metadata.Proposal{ConfirmAddition: &id})
	}
}
