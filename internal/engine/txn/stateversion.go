package txn

import (
	"strconv"

	"github.com/tervola/quorate/internal/api"
)

// sequenceStateVersion answers as a read does, so that a deposed leader does not vouch for its control state.
func (s *Sequencer) sequenceStateVersion() {
	s.tracker.AddRead(s.caller, &api.Response{Value: strconv.AppendUint(nil, s.state.Version, 10)}, nil)
}
