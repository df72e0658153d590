package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

// BeginEpoch fixes the set of open grants and makes every member seal.
type BeginEpoch struct {
	Epoch     uint64
	Resigned  bool
	Successor api.NodeID
	// ClosesTableGrants says that no write of the resigned leader rests on a table grant any more, so its tables need no
	// fence.
	ClosesTableGrants bool `json:",omitempty"`
	// Stalled is Resignation.IsStalled. It needs cluster version 5.
	Stalled bool `json:",omitempty"`
}

// SetLeader carries the one set of reports from which every member derives leader, fork and fences.
type SetLeader struct {
	Epoch   uint64
	Reports []SealReport
	// Favored takes the place of sealReport.Rank in a command of release 0.2.0, which a member may still hold unapplied.
	Favored api.NodeSet `json:",omitempty"`
	// RecordsTornLogs is false in such a command, whose replay must add no loss record.
	RecordsTornLogs bool `json:",omitempty"`
}

func (s *State) beginEpoch(command *BeginEpoch) error {
	if command.Epoch != s.Epoch+1 || s.Leader == api.NoNode {
		return errIgnored
	}
	if command.ClosesTableGrants {
		s.Grants = slices.DeleteFunc(s.Grants, func(g Grant) bool { return g.Epoch == s.Epoch && !g.IsLogGrant() })
	}
	s.Epoch = command.Epoch
	s.Leader = api.NoNode
	s.LeaderRun = 0
	s.Resigned = command.Resigned
	s.Successor = command.Successor
	s.Stalled = command.Stalled
	return nil
}

func (s *State) setLeader(command *SetLeader) error {
	if command.Epoch != s.Epoch || s.Leader != api.NoNode {
		return errIgnored
	}
	winner := s.ChooseLeader(command.Reports, command.Favored)
	if winner == nil {
		return errIgnored
	}
	s.EarlierLogs = s.listEarlierLogs()
	previous := s.History
	s.History = append(s.History.CutAt(winner.Position.Index), EpochStart{
		Epoch: s.Epoch, FirstIndex: winner.Position.Index + 1, Leader: winner.Node,
	})
	doubtfulTables := s.listDoubtfulTables()
	s.updateFences(winner.coverage)
	if command.RecordsTornLogs {
		s.recordTornLogLosses(previous, winner.Position.Index, winner.coverage)
	}
	s.updatePendingLosses(previous, winner.Position.Index, winner.coverage)
	s.rebuildIndexes(doubtfulTables)
	s.recordLostMerges()
	s.addFailoverChecks(winner.coverage)
	s.Leader = winner.Node
	s.LeaderRun = winner.Run
	s.GrantSequence = 0
	s.GatewaySequence = 0
	s.updateLostWriteTables()
	s.SealedLogs = winner.sealedLogs
	s.finishQuorumChange()
	nodes := s.GetTopology().GetNodes()
	s.Grants = append(s.Grants, Grant{Epoch: s.Epoch, Rule: scope.NewBaseRule(nodes), Eligible: nodes})
	return nil
}

// listEarlierLogs returns the EarlierLogs of the next epoch.
func (s *State) listEarlierLogs() (logs []SealedLog) {
	var lastIndexes api.NodeIndexes
	for _, log := range slices.Concat(s.EarlierLogs, s.SealedLogs) {
		fork := s.History[len(s.History)-1].FirstIndex - 1
		lastIndexes[log.Node] = max(lastIndexes[log.Node], min(log.LastIndex, fork))
	}
	for node := range s.GetVotingReplicas().All() {
		if lastIndexes[node] != 0 {
			logs = append(logs, SealedLog{Node: node, LastIndex: lastIndexes[node]})
		}
	}
	return logs
}

// CutAt returns a copy of the history without the epochs that start beyond fork.
func (h History) CutAt(fork uint64) History {
	return slices.DeleteFunc(slices.Clone(h), func(start EpochStart) bool { return start.FirstIndex > fork })
}

func (s *State) applyLeaderCommand(command *LeaderCommand) error {
	switch {
	case command.Epoch != s.Epoch || s.Leader == api.NoNode:
	case command.SetGrants != nil:
		return s.setGrants(command.SetGrants)
	case command.SetGateways != nil:
		return s.setGateways(command.SetGateways)
	case command.MarkCaughtUp != nil:
		return s.markCaughtUp(command.MarkCaughtUp)
	case command.LiftFence != nil:
		return s.liftFence(command.LiftFence)
	case command.AbandonRule != nil:
		return s.abandonRule(command.AbandonRule)
	case command.SetOffers != nil:
		return s.setOffers(command.SetOffers)
	case command.UpdateLossCheck != nil:
		return s.updateLossCheck(command.UpdateLossCheck)
	case command.AddUndecided != nil:
		return s.addUndecided(command.AddUndecided)
	case command.SetDroppedWrites != nil:
		return s.setDroppedWrites(command.SetDroppedWrites)
	case command.FailIndex != nil:
		return s.failIndex(command.FailIndex)
	case command.FinishIndex != nil:
		return s.finishIndex(command.FinishIndex)
	case command.TimeFence != nil:
		return s.timeFence(command.TimeFence)
	case command.SetSentScopes != nil:
		return s.setSentScopes(command.SetSentScopes)
	}
	return errIgnored
}

func (s *State) setGrants(command *SetGrants) error {
	// Without a log grant, a failover would have nothing to cover and could elect any log.
	if command.Sequence <= s.GrantSequence || FindElement(command.Grants, (*Grant).IsLogGrant) == nil {
		return errIgnored
	}
	s.GrantSequence = command.Sequence
	s.Grants = slices.DeleteFunc(s.Grants, func(g Grant) bool { return g.Epoch == s.Epoch || command.CloseEarlier })
	for _, grant := range command.Grants {
		// A member may have been deleted since the command was proposed. No failover could get its report.
		grant.Epoch, grant.Eligible = s.Epoch, grant.Eligible&SelectMembers(s.Members, func(*Member) bool { return true })
		s.Grants = append(s.Grants, grant)
	}
	if command.CloseEarlier {
		s.Losses = append(s.Losses, s.TakePendingLosses()...)
		s.LiftedMerges = nil
	}
	if command.RecordsGateways && s.FirstGatewayEpoch == 0 {
		s.FirstGatewayEpoch = s.Epoch
	}
	s.updateLostWriteTables()
	return nil
}

func (s *State) markCaughtUp(command *MarkCaughtUp) error {
	member := s.FindIncarnation(MemberIncarnation(*command))
	if member == nil || member.CaughtUp || (member.Learner && member.Role != RoleReadReplica) {
		return errIgnored
	}
	member.CaughtUp = true
	member.Adding = false
	member.NeverCounted = false
	member.RetiredEpoch = 0
	return nil
}
