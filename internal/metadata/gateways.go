package metadata

import (
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/tervola/quorate/internal/api"
)

// A gateway retains each write that it has acknowledged above the safe index. If the epoch ends with a fence, it stores
// those writes as rows of that epoch's lost-write table, followed by a row that ends its report. The leader sends such
// a receipt only to a gateway that State.Gateways names, so the table is complete once each of them has ended its
// report. See journal/lost-writes.md.

const lostWriteTablePrefix = api.InternalTablePrefix + "lost-"

// GatewayID identifies a node's gateway in one process, or a router's. Router and Run are as in forward.StreamID, and
// Node is api.NoNode for a router.
type GatewayID struct {
	Node        api.NodeID
	Router, Run uint64
}

// SharedRouterRun is the Run of a router's gateway that serves all of its users. A router of release 0.4.0 has a gateway
// for each user instead, with Run 0.
const SharedRouterRun = math.MaxUint64

// IsSingleUser reports whether all writes of the gateway are those of Gateway.User.
func (id GatewayID) IsSingleUser() bool { return id.Router != 0 && id.Run != SharedRouterRun }

// OtherGateways stands for the routers of one user beyond the leader's limit, or for those of all users if
// Gateway.User is empty. It never reports.
var OtherGateways = GatewayID{Node: api.NoNode}

// Gateway says that a gateway may have acknowledged writes of Epoch that no majority holds.
type Gateway struct {
	Epoch uint64
	GatewayID
	// NodeName is empty for a router, and User for a node. A router counts toward the share of User.
	NodeName string `json:",omitempty"`
	User     string `json:",omitempty"`
}

// SetGateways replaces the current epoch's gateways, unless Sequence is at most State.GatewaySequence.
type SetGateways struct {
	Sequence uint64
	Gateways []Gateway
}

// FormatLostWriteTableName returns the name of the result of FindLostWriteTable.
func FormatLostWriteTableName(epoch uint64) string {
	return lostWriteTablePrefix + strconv.FormatUint(epoch, 10)
}

// FindLostWriteTable returns the table in which the gateways of epoch store their retained writes, or nil. It exists
// while the epoch has a fence, a LossCheck or a Loss with any gateway.
func (s *State) FindLostWriteTable(epoch uint64) *Table {
	return s.FindTable(FormatLostWriteTableName(epoch))
}

// ListReporters returns the gateways of every fence, LossCheck and Loss.
func (s *State) ListReporters() (gateways []Gateway) {
	for _, loss := range s.ListPossibleLosses() {
		gateways = append(gateways, loss.Gateways...)
	}
	for i := range s.Fences {
		gateways = append(gateways, s.ListGateways(s.Fences[i].Epoch)...)
	}
	return gateways
}

// ListGateways returns the elements of State.Gateways that belong to epoch.
func (s *State) ListGateways(epoch uint64) []Gateway {
	return s.selectGateways(func(other uint64) bool { return other == epoch })
}

// selectGateways returns a new slice. An empty one is nil, as it is after decoding.
func (s *State) selectGateways(matchesEpoch func(uint64) bool) (selected []Gateway) {
	for _, gateway := range s.Gateways {
		if matchesEpoch(gateway.Epoch) {
			selected = append(selected, gateway)
		}
	}
	return selected
}

// RecordsGateways reports whether the leader of epoch was of a release that maintains State.Gateways.
func (s *State) RecordsGateways(epoch uint64) bool {
	return s.FirstGatewayEpoch != 0 && s.FirstGatewayEpoch <= epoch
}

// AllowsResubmission reports whether the stores keep a tombstone for each delete on Tables since the loss.
func (l *Loss) AllowsResubmission() bool { return len(l.Gateways) > 0 && !l.IsAcknowledged }

func (s *State) setGateways(command *SetGateways) error {
	if command.Sequence <= s.GatewaySequence {
		return errIgnored
	}
	s.GatewaySequence = command.Sequence
	s.Gateways = s.selectGateways(func(epoch uint64) bool { return epoch != s.Epoch })
	for _, gateway := range command.Gateways {
		gateway.Epoch = s.Epoch
		s.Gateways = append(s.Gateways, gateway)
	}
	return nil
}

// updateLostWriteTables follows each change of the fences or the grants. It removes the gateways of the ended epochs
// that can get no further Loss, and keeps a table for exactly the epochs of ListReporters.
func (s *State) updateLostWriteTables() {
	previous, openEpochs := s.Gateways, append(s.ListOrphanEpochs(), s.Epoch)
	s.Gateways = s.selectGateways(func(epoch uint64) bool { return slices.Contains(openEpochs, epoch) })
	// The gateways of one epoch are adjacent.
	for _, first := range slices.CompactFunc(slices.Clone(previous), func(a, b Gateway) bool {
		return a.Epoch == b.Epoch
	}) {
		epoch := first.Epoch
		hasLoss := slices.ContainsFunc(s.ListPossibleLosses(), func(loss Loss) bool {
			return loss.Epoch == epoch && len(loss.Gateways) > 0
		})
		switch {
		case s.FindFence(epoch) == nil && !hasLoss:
			s.dropLostWriteTable(epoch)
		case s.FindLostWriteTable(epoch) == nil:
			s.addInternalTable(FormatLostWriteTableName(epoch), "MAJORITY CLUSTER")
		}
	}
}

func (s *State) dropLostWriteTable(epoch uint64) {
	name := FormatLostWriteTableName(epoch)
	s.Tables = slices.DeleteFunc(s.Tables, func(t Table) bool { return t.Name == name })
}

// deleteLostWrites also acknowledges the losses of epoch.
func (s *State) deleteLostWrites(epoch uint64) error {
	check := s.FindLossCheck(epoch)
	isAwaited := s.FindFence(epoch) != nil || (check != nil && len(check.Gateways) > 0)
	if isAwaited {
		return fmt.Errorf("epoch %d still has a fence or awaits a gateway's report, and a further loss record would need its "+
			"list: acknowledge it without --delete-writes", epoch)
	}
	for i := range s.Losses {
		if loss := &s.Losses[i]; loss.Epoch == epoch {
			loss.Gateways = nil
			loss.IsListed = false
			s.dropLostWriteTable(epoch)
		}
	}
	return s.acknowledgeLosses(epoch)
}
