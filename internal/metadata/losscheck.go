package metadata

import (
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
)

// A restarted node that met a rule alone may have rolled back without a trace on its own disk. Two others can still
// show it: the gateway that has acknowledged a missing write, and a replica that holds one. The tables do not wait for
// those that are unreachable, because every crash of such a node looks the same. A LossCheck keeps their evidence from
// being deleted. It becomes a loss record if any appears, and a possible one if a gateway never reports.

// LossCheck holds the Loss that is recorded if a gateway or a node reports a write above its AfterIndex.
type LossCheck struct {
	Loss
	Unreported
}

// Unreported names those that may still report a write of an ended epoch.
type Unreported struct {
	Nodes      api.NodeSet `json:",omitempty"`
	GatewayIDs []GatewayID `json:",omitempty"`
	// FollowsCleanStops says that no crash is suspected, only images of cleanly stopped nodes. A gateway that never reports
	// then leaves no loss record: it may have ended in the same shutdown.
	FollowsCleanStops bool `json:",omitempty"`
}

// IsEmpty reports whether no evidence can follow.
func (u *Unreported) IsEmpty() bool { return u.Nodes == 0 && len(u.GatewayIDs) == 0 }

// Union returns those that u or other names. It does not modify their slices.
func (u *Unreported) Union(other Unreported) Unreported {
	if u.IsEmpty() {
		return other
	}
	union := Unreported{u.Nodes | other.Nodes, slices.Clip(u.GatewayIDs), u.FollowsCleanStops}
	union.FollowsCleanStops = u.FollowsCleanStops && (other.FollowsCleanStops || other.IsEmpty())
	for _, id := range other.GatewayIDs {
		if !slices.Contains(union.GatewayIDs, id) {
			union.GatewayIDs = append(union.GatewayIDs, id)
		}
	}
	return union
}

// UpdateLossCheck advances the LossCheck of CheckEpoch, and removes it once it awaits nothing.
type UpdateLossCheck struct {
	CheckEpoch uint64
	// IsLost records the loss, with IsPossible. Without a LossCheck it confirms a possible Loss.
	IsLost, IsPossible bool `json:",omitempty"`
	// ClearedNodes have no entry above AfterIndex, or need not report.
	ClearedNodes api.NodeSet `json:",omitempty"`
	// EndsList says that no further report of a gateway is awaited. It drops the lost-write table. Without a LossCheck it
	// ends Loss.IsWarningDeferred.
	EndsList bool `json:",omitempty"`
}

// FindLossCheck returns epoch's LossCheck, or nil.
func (s *State) FindLossCheck(epoch uint64) *LossCheck {
	return FindElement(s.LossChecks, func(check *LossCheck) bool { return check.Epoch == epoch })
}

// IsAwaitedByLossCheck reports whether node must report its orphan logs, although no fence may stand.
func (s *State) IsAwaitedByLossCheck(node api.NodeID) bool {
	return slices.ContainsFunc(s.LossChecks, func(check LossCheck) bool { return check.Nodes.Contains(node) })
}

// ListPossibleLosses returns the loss records, followed by those that a LossCheck may add.
func (s *State) ListPossibleLosses() []Loss {
	losses := slices.Clip(s.Losses)
	for i := range s.LossChecks {
		losses = append(losses, s.LossChecks[i].Loss)
	}
	return losses
}

// ListUnverifiedGrants returns the grants under which a write may be missing if an uncertain reporter has rolled back.
func (f *Fence) ListUnverifiedGrants(coverage Coverage) []Grant {
	return slices.DeleteFunc(slices.Clone(f.Grants), func(grant Grant) bool { return !grant.mayRestOnRollback(coverage) })
}

func (g *Grant) mayRestOnRollback(coverage Coverage) bool {
	uncertain := g.Eligible & coverage.Accounted & coverage.Uncertain
	return uncertain != 0 && g.isMetWithAny(g.Eligible&^coverage.Accounted, uncertain, max(coverage.RollbackLimit, 1))
}

// newListedLoss returns a record whose list the gateways of epoch complete.
func (s *State) newListedLoss(epoch, afterIndex uint64, tables []api.TableID) Loss {
	return Loss{
		Epoch: epoch, AfterIndex: afterIndex, Tables: tables, IsListed: s.RecordsGateways(epoch),
		Gateways: s.ListGateways(epoch),
	}
}

// addLossCheck copies the slice, which published states share.
func (s *State) addLossCheck(check LossCheck) {
	if len(check.GatewayIDs) == 0 {
		check.Gateways, check.IsListed = nil, false
	}
	s.LossChecks = append(slices.Clip(s.LossChecks), check)
}

// addFailoverChecks follows a failover, which trusts a restarted node that met a log grant alone. No other node can
// have its writes, but the gateways may have acknowledged some.
func (s *State) addFailoverChecks(coverage Coverage) {
	s.fitLossChecks()
	for _, start := range s.History[:len(s.History)-1] {
		tables := s.listUnverifiedTables(start.Epoch, coverage)
		if len(tables) == 0 || s.FindLossCheck(start.Epoch) != nil {
			continue
		}
		end, _ := s.History.FindEnd(start.Epoch)
		check := LossCheck{Loss: s.newListedLoss(start.Epoch, end, tables)}
		crashed := coverage
		crashed.Uncertain &^= coverage.CleanlyStopped
		check.FollowsCleanStops = len(s.listUnverifiedTables(start.Epoch, crashed)) == 0
		restartedLeader := api.NodeSet(0).With(start.Leader) & coverage.Uncertain & coverage.Accounted
		crashed.Uncertain &^= restartedLeader
		if len(s.listUnverifiedTables(start.Epoch, crashed)) > 0 {
			restartedLeader = 0
		}
		for _, gateway := range check.Gateways {
			if !gateway.RanOn(restartedLeader) {
				check.GatewayIDs = append(check.GatewayIDs, gateway.GatewayID)
			}
		}
		if fence := s.FindFence(start.Epoch); fence != nil {
			fence.addLogCheck(&check)
		} else if !check.IsEmpty() && !s.IsLost(api.Position{Epoch: start.Epoch, Index: end + 1}) {
			s.addLossCheck(check)
		}
	}
}

// listUnverifiedTables returns every table if one uncertain reporter meets a log grant of epoch, and otherwise none.
func (s *State) listUnverifiedTables(epoch uint64, coverage Coverage) []api.TableID {
	if !slices.ContainsFunc(s.Grants, func(grant Grant) bool {
		return grant.Epoch == epoch && grant.IsLogGrant() && grant.FindSoleHolders()&coverage.Uncertain != 0
	}) {
		return nil
	}
	return s.listClientTableIDs()
}

// fitLossChecks follows a fork that is lower than that of a check, and moves a check into a fence that has arisen since.
func (s *State) fitLossChecks() {
	checks := s.LossChecks
	s.LossChecks = nil
	for _, check := range checks {
		end, isInHistory := s.History.FindEnd(check.Epoch)
		if slices.ContainsFunc(s.Grants, func(grant Grant) bool { return grant.Epoch == check.Epoch }) {
			check.AfterIndex = end
		}
		switch fence := s.FindFence(check.Epoch); {
		case !isInHistory:
			s.dropLostWriteTable(check.Epoch)
		case fence != nil:
			fence.addLogCheck(&check)
		default:
			s.LossChecks = append(s.LossChecks, check)
		}
	}
}

// listRecoveredTables omits the lost-write tables of the checks, which no gateway of a new cluster completes, and those
// without a loss record, which no command could delete there.
func (s *State) listRecoveredTables() []Table {
	return slices.DeleteFunc(slices.Clone(s.Tables), func(table Table) bool {
		isOfLoss := func(loss Loss) bool { return table.Name == FormatLostWriteTableName(loss.Epoch) }
		return slices.ContainsFunc(s.LossChecks, func(check LossCheck) bool { return isOfLoss(check.Loss) }) ||
			(strings.HasPrefix(table.Name, lostWriteTablePrefix) && !slices.ContainsFunc(s.Losses, isOfLoss))
	})
}

// RanOn reports whether the gateway was that of one of nodes. No LossCheck awaits a gateway that has ended with the
// process of the epoch's restarted leader: every crash of that node would leave a loss record. That exemption ends if
// other crashed nodes meet a grant without it.
func (id GatewayID) RanOn(nodes api.NodeSet) bool {
	return id.Node != api.NoNode && nodes.Contains(id.Node)
}

func (s *State) updateLossCheck(command *UpdateLossCheck) error {
	s.LossChecks = slices.Clone(s.LossChecks)
	check := s.FindLossCheck(command.CheckEpoch)
	switch {
	case check == nil && command.IsLost && !command.IsPossible:
		return s.confirmLoss(command.CheckEpoch)
	case check == nil && command.EndsList:
		return s.finishAcknowledgement(command.CheckEpoch)
	case check == nil:
		return errIgnored
	case command.IsLost:
		check.IsPossible = command.IsPossible
		s.Losses = append(s.Losses, check.Loss)
		check.Unreported = Unreported{}
	case command.EndsList && len(check.Gateways) > 0:
		check.Gateways, check.GatewayIDs, check.IsListed = nil, nil, false
		s.dropLostWriteTable(check.Epoch)
	case command.ClearedNodes&check.Nodes == 0:
		return errIgnored
	}
	check.Nodes &^= command.ClearedNodes
	s.LossChecks = slices.DeleteFunc(s.LossChecks, func(c LossCheck) bool { return c.IsEmpty() })
	if len(s.LossChecks) == 0 {
		s.LossChecks = nil // As after decoding.
	}
	return nil
}
