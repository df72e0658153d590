package metadata

import (
	"cmp"

	"github.com/tervola/quorate/internal/api"
)

// Apply backlogs, in entries. A replica applies roughly 150,000 entries per second.
const (
	// backlogResolution is the smallest difference between two backlogs that affects the choice of leader.
	backlogResolution = 4096
	// largeBacklog would add a third of a second to the failover.
	largeBacklog = 50_000
)

// SealReport says that a process is durably sealed and that its promise to the previous leader has ended.
type SealReport struct {
	Node             api.NodeID
	Incarnation, Run uint64
	// Position is the last durable position in the history; zero for a witness.
	Position api.Position
	Backlog  uint64 `json:",omitempty"`
	Unfit    bool   `json:",omitempty"`
	// Isolated says that the node lacks direct links to a majority, so it could not hold a lease.
	Isolated bool `json:",omitempty"`
	// Uncertain says that the process has not caught up with any leader since it started. Its log may lack
	// entries that an earlier process confirmed, so the report shows what the node holds, not what it lacks.
	Uncertain bool `json:",omitempty"`
	// Torn says that the node has discarded an invalid last append, and has not caught up since it started.
	Torn bool `json:",omitempty"`
	// FollowsCleanStop says that an uncertain process has started from the last stamp of a clean stop.
	FollowsCleanStop bool `json:",omitempty"`
	// Rank is added by the controller, so that every member derives the same leader from the command.
	Rank LeaderRank `json:",omitzero"`
}

// candidate is the outcome of electing one reporter: the fork is the end of its log.
type candidate struct {
	SealReport
	// coverage omits the reporters whose log is longer, as if they had not answered.
	coverage               Coverage
	UncoveredCount         int
	IsSuccessor, isFavored bool
	// wouldResign says that the node has just resigned and is still unfit, for example because it is shutting down.
	wouldResign bool
	// sealedLogs is set in the chosen candidate.
	sealedLogs []SealedLog
}

// ChooseLeader returns the best candidate, or nil unless a majority has sealed and covers every log grant.
func (s *State) ChooseLeader(reports []SealReport, favored api.NodeSet) *candidate {
	var sealed api.NodeSet
	coverage := Coverage{Lost: ^s.GetCaughtUpReplicas(), RollbackLimit: s.GetRollbackLimit()}
	logs := make([]SealReport, 0, len(reports))
	for _, report := range reports {
		member := s.FindIncarnation(MemberIncarnation{report.Node, report.Incarnation})
		if member == nil {
			continue
		}
		sealed = sealed.With(member.ID)
		if report.Uncertain {
			coverage.Uncertain = coverage.Uncertain.With(member.ID)
		}
		if report.FollowsCleanStop {
			coverage.CleanlyStopped = coverage.CleanlyStopped.With(member.ID)
		}
		if report.Torn {
			coverage.Torn = coverage.Torn.With(member.ID)
		}
		if member.Role.IsVotingReplica() && member.CaughtUp && s.History.Contains(report.Position) {
			report.Unfit = report.Unfit || report.Backlog >= largeBacklog || member.Leaving ||
				member.ID == s.GetSuspectedLeader()
			// A stalled leader has the longest log, but could not even start its next epoch. A fence costs less.
			report.Isolated = report.Isolated || (s.Stalled && member.ID == s.History[len(s.History)-1].Leader)
			logs = append(logs, report)
		}
	}
	if !ContainsMajority(sealed, s.GetMembership().GetQuorumMembers()) {
		return nil
	}
	var best *candidate
	for _, report := range logs {
		next := &candidate{SealReport: report, coverage: coverage, IsSuccessor: report.Node == s.Successor}
		next.isFavored = favored.Contains(report.Node)
		next.wouldResign = report.Unfit && s.Resigned && len(s.History) > 0 &&
			s.History[len(s.History)-1].Leader == report.Node
		for _, other := range logs {
			if other.Position.Index <= report.Position.Index {
				next.coverage.Accounted = next.coverage.Accounted.With(other.Node)
			}
		}
		var ok bool
		next.UncoveredCount, ok = s.countUncovered(next.coverage)
		if ok && (best == nil || next.compare(best) < 0) {
			best = next
		}
	}
	if best == nil {
		return nil
	}
	for _, report := range logs {
		best.sealedLogs = append(best.sealedLogs, SealedLog{report.Node, report.Position.Index, report.Uncertain})
	}
	return best
}

// GetSuspectedLeader returns the previous leader if the present failover began with its silence.
func (s *State) GetSuspectedLeader() api.NodeID {
	if s.Resigned || len(s.History) == 0 {
		return api.NoNode
	}
	return s.History[len(s.History)-1].Leader
}

// GetResignedLeader returns the previous leader if it has resigned without naming a successor.
func (s *State) GetResignedLeader() api.NodeID {
	if !s.Resigned || s.Successor != api.NoNode || len(s.History) == 0 {
		return api.NoNode
	}
	return s.History[len(s.History)-1].Leader
}

// compare is negative if c is the better leader.
func (c *candidate) compare(other *candidate) int {
	return cmp.Or(
		compareFlags(c.Isolated, other.Isolated),
		cmp.Compare(c.UncoveredCount, other.UncoveredCount),
		compareFlags(c.Unfit, other.Unfit),
		compareFlags(c.wouldResign, other.wouldResign),
		compareFlags(other.IsSuccessor, c.IsSuccessor),
		c.Rank.Compare(other.Rank),
		compareFlags(other.isFavored, c.isFavored),
		cmp.Compare(other.Position.Index, c.Position.Index),
		cmp.Compare(c.Backlog/backlogResolution, other.Backlog/backlogResolution),
		cmp.Compare(c.Node, other.Node),
	)
}

// compareFlags orders false before true.
func compareFlags(a, b bool) int {
	switch {
	case a == b:
		return 0
	case b:
		return -1
	}
	return 1
}
