package sim

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
)

const (
	// maxTimeError bounds how far a time that the cluster derives from correct clocks is ahead of the true time.
	maxTimeError = maxWallSkew + 300*time.Millisecond
	// maxExpiryDelay bounds how long a row outlives its expiry time on a healthy cluster.
	maxExpiryDelay = 1500 * time.Millisecond
)

// clockFaults records what has happened to the clocks of the one node of a run that may have wrong ones.
type clockFaults struct {
	node *node
	// hasLagged says that the monotonic clock has stopped or run slowly.
	hasLagged bool
	// jumpEpoch is the last epoch in which it may have jumped or run fast, or 0.
	jumpEpoch uint64
}

// breaksLeaseOf reports whether leader may believe in an expired lease. A stopped clock misleads only its own node,
// and a jump shortens only the promises that preceded it.
func (f *clockFaults) breaksLeaseOf(leader *process) bool {
	return leader.engineView.State.Epoch <= f.jumpEpoch || (f.hasLagged && leader.node == f.node)
}

func (s *simulation) getElectedEpoch() uint64 {
	if len(s.state.History) == 0 {
		return 0
	}
	return s.state.History[len(s.state.History)-1].Epoch
}

// isLateReplyPermitted reports whether a deposed leader may send response, which no error marks. Any leader can be
// paused between its last look at a clock and the send, so P3 then concerns the calls that began after the election.
func (o *oracle) isLateReplyPermitted(leader *process, c *call, response *api.Response) bool {
	switch {
	case !o.clockFaults.breaksLeaseOf(leader):
		return false
	case c == nil || c.invokedEpoch <= leader.engineView.State.Epoch || response.RequiredByteLimit > 0:
		return true
	case response.Kind == api.KindWrite || response.Kind == api.KindAwait:
		// It may repeat what it knows of an earlier write that every successor has.
		isEarlier := response.Receipt.Replayed || response.Kind == api.KindAwait
		return isEarlier && o.state.History.Contains(response.Receipt.Position)
	default:
		return slices.Contains([]api.RequestKind{api.KindPosition, api.KindStatus, api.KindSwitchover}, response.Kind)
	}
}

// checkFrameTime checks that the times of a log never decrease, and that no wrong clock moves them ahead.
func (o *oracle) checkFrameTime(previous api.Position, frame *logentry.Frame) {
	o.frameTimes[frame.Last()] = frame.UnixMillis
	limit := wallOrigin.Add(o.now + maxTimeError).UnixMilli()
	if frame.UnixMillis < o.frameTimes[previous] || frame.UnixMillis > limit {
		o.fail(CheckerClusterTime, "frame %v has the time %d, expected %d to %d",
			frame.Last(), frame.UnixMillis, o.frameTimes[previous], limit)
	}
}

// requireExpiry requires the leader of a healed cluster to delete the rows whose expiry times have passed, unless
// structureVersion differs from version. It does not correct a wrong wall clock, which the others must outvote.
func (s *simulation) requireExpiry(version int) {
	dueMillis, deadline := wallOrigin.Add(s.now).UnixMilli(), s.now+maxExpiryDelay
	// Of two clocks that disagree, nothing shows which one is correct.
	if len(s.state.Members)-s.state.GetReadReplicas().Count() < 3 && s.oracle.clockFaults.node != nil {
		return
	}
	for _, table := range s.state.ListClientTables() {
		for s.failure == nil && version == s.structureVersion && s.findLeader().isRunning() {
			keys, _, err := s.findLeader().process.store.ScanExpired(table.ID, nil, dueMillis, 1)
			if !s.checkError("list expired keys", err) || len(keys) == 0 {
				break
			}
			if s.now > deadline {
				s.fail(CheckerClusterTime, "key %q of table %s has outlived its expiry time by %v",
					keys[0].Key, table.Name, maxExpiryDelay)
			}
			s.runFor(retryInterval)
		}
	}
}
