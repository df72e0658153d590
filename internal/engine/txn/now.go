package txn

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

// The true time lies between Sequencer.PassedMillis and Sequencer.UnixMillis, and NOW is the latter. With correct clocks,
// they differ by the age of a reading and the clocks' tolerance. Any excess is an error of one clock, but the leader cannot
// tell of which. See journal/bugs/f911-one-clock-decides-now.md.

// minNowTolerance covers the highest age of a reading and the tolerance of clocks. On long links the reading's way to the
// leader takes longer, but less than a lease.
const minNowTolerance = metadata.MaxClockSampleAge + 50*time.Millisecond

// checkNow refuses r if its result depends on which of the disagreeing clocks is right. Its edits are complete.
func (s *Sequencer) checkNow(r *prefetchedRequest) *api.Error {
	earliestMillis := s.PassedMillis + max(minNowTolerance, s.LeaseLength).Milliseconds()
	if earliestMillis >= s.UnixMillis || !r.transaction.ComparesNowWithin(earliestMillis, s.UnixMillis) {
		return nil
	}
	return api.Errorf(api.CodeRefused, "the reachable members' clocks differ by %v, and an IF with NOW depends on which is right: "+
		"correct the wrong clock, or start another member", time.Duration(s.UnixMillis-s.PassedMillis)*time.Millisecond)
}
