package metadata

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// A table can limit how long a fence awaits its ASYNC writes. The leader supplies the cluster time, so the limit
// outlasts a failover, and one wrong clock can only lengthen it. Unlike DeclareLost, the expiry bars no incarnation:
// a node that returns keeps its vote, its store and its orphans, and a synchronous grant still awaits it.

// TimeFence gives FenceEpoch's fence the cluster time, as measured after the fence was created.
type TimeFence struct {
	FenceEpoch uint64
	// PassedMicros is a Unix time that has certainly passed, and UpperMicros an upper bound of the true time.
	PassedMicros, UpperMicros int64
}

// GetFenceTimeout returns the longest DeclareLostAfter of the tables in fence's ASYNC grants. One log holds the writes
// of them all, so it returns 0 if any has none. Dropped tables count too.
func (s *State) GetFenceTimeout(fence *Fence) (timeout time.Duration) {
	for _, grant := range fence.Grants {
		if !grant.Rule.Async {
			continue
		}
		for _, id := range grant.Tables {
			tableTimeout := s.DroppedTimeouts[id]
			if table := s.GetTable(id); table != nil {
				tableTimeout = table.DeclareLostAfter
			}
			if tableTimeout == 0 {
				return 0
			}
			timeout = max(timeout, tableTimeout)
		}
	}
	return timeout
}

// retainFenceTimeout precedes the drop of table. It replaces DroppedTimeouts, which published states share, and omits
// the tables that no grant lists any more.
func (s *State) retainFenceTimeout(table *Table) {
	if table.DeclareLostAfter == 0 {
		return
	}
	grants := slices.Clone(s.Grants)
	for _, fence := range s.Fences {
		grants = append(grants, fence.Grants...)
	}
	timeouts := map[api.TableID]time.Duration{table.ID: table.DeclareLostAfter}
	for _, id := range ListGrantTables(grants) {
		if timeout, isFound := s.DroppedTimeouts[id]; isFound {
			timeouts[id] = timeout
		}
	}
	s.DroppedTimeouts = timeouts
}

// NeedsFenceTime reports whether a TimeFence with passedMicros would change fence.
func (s *State) NeedsFenceTime(fence *Fence, passedMicros int64) bool {
	if fence.StartMicros == 0 {
		return true
	}
	timeout := s.GetFenceTimeout(fence)
	return !fence.IsExpired && timeout != 0 && passedMicros-fence.StartMicros >= timeout.Microseconds()
}

func (s *State) timeFence(command *TimeFence) error {
	fence := s.FindFence(command.FenceEpoch)
	switch {
	case fence == nil || !s.NeedsFenceTime(fence, command.PassedMicros):
		return errIgnored
	case fence.StartMicros == 0:
		fence.StartMicros = command.UpperMicros
	default:
		fence.IsExpired = true
	}
	return nil
}
