package metadata

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// A node that meets a log grant alone needs no table grant, so its rollback can take writes to every table. Without a
// fence, the failover leaves a LossCheck for that. Beside a fence, the lift creates the epoch's only check or record, so
// the fence holds what the failover has found. Those tables keep serving, and keep their tombstones from the failover on,
// because the lift may allow a resubmission to them.

// LogCheck is the part of a Fence that concerns its epoch's log grants. It is empty unless a restarted node met one alone.
type LogCheck struct {
	// Tables is ascending, and holds the client tables of the failover.
	Tables []api.TableID `json:",omitempty"`
	Unreported
}

// newLogCheck returns the LogCheck of a new Fence. It is nil before api.ClusterVersion6.
func (s *State) newLogCheck() *LogCheck {
	if s.GetClusterVersion() < api.ClusterVersion6 {
		return nil
	}
	return &LogCheck{}
}

// addLogCheck adds check to f.LogCheck, unless that is nil. It copies the value, which published states share.
func (f *Fence) addLogCheck(check *LossCheck) {
	if f.LogCheck == nil {
		return
	}
	f.LogCheck = &LogCheck{
		Tables:     slices.Compact(slices.Sorted(slices.Values(slices.Concat(f.LogCheck.Tables, check.Tables)))),
		Unreported: f.LogCheck.Union(check.Unreported),
	}
}

// ListUnverifiedTables returns the tables that the lift of fence may name beside those of its grants. A fence from before
// api.ClusterVersion6 has not recorded them, so the result is every table if one data node can meet a log grant.
func (s *State) ListUnverifiedTables(fence *Fence) []api.TableID {
	switch {
	case fence.LogCheck != nil:
		return fence.LogCheck.Tables
	case s.GetTopology().GetNodes().Count() > 2:
		return nil
	}
	return s.listClientTableIDs()
}

// ListLossChecks returns LossChecks, followed by one for each Fence.LogCheck that awaits a report.
func (s *State) ListLossChecks() []LossCheck {
	checks := slices.Clip(s.LossChecks)
	for _, fence := range s.Fences {
		if check := fence.LogCheck; check != nil && !check.IsEmpty() {
			checks = append(checks, LossCheck{s.newListedLoss(fence.Epoch, fence.AfterIndex, check.Tables), check.Unreported})
		}
	}
	return checks
}

// listClientTableIDs returns the IDs of ListClientTables in ascending order.
func (s *State) listClientTableIDs() (tables []api.TableID) {
	for _, table := range s.ListClientTables() {
		tables = append(tables, table.ID)
	}
	slices.Sort(tables)
	return tables
}
