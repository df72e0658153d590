package sim

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

const groupMajority = "MAJORITY ORIGIN_GROUP"

// startWithStaleGroupGrant returns a cluster in which a2 and a3 are down, but still meet a table grant by themselves,
// because the command that closes it is lost until heal is called.
func startWithStaleGroupGrant(t *testing.T) (s *scenario, heal func()) {
	s = startPlacementScenario(t, threeByThree, "")
	heal = s.blockChannel("b1,b2,b3,c1,c2,c3", host.ChannelReplication)
	s.commitWrite(groupMajority, newPut("bookings", "k", "1"))
	heal()
	s.runWrites("c1", groupMajority, 700*time.Millisecond)
	require.True(t, s.hasGrant(func(grant metadata.Grant) bool { return !grant.IsLogGrant() }))
	heal = s.dropMessages(func(m *message) bool { return bytes.Contains(m.payload, []byte("SetGrants")) })
	s.killNodes("a2,a3")
	s.runFor(2 * time.Second)
	return s, heal
}

func TestAutomaticHandoverFencesNoTable(t *testing.T) {
	s, heal := startWithStaleGroupGrant(t)
	require.Zero(t, s.eventCounts["automatic_handover"])
	heal()
	s.waitForLeader(2)
	s.requireLeader(2, "b,c")
	require.Empty(t, s.state.Fences)
	s.commitWrite(groupMajority, newPut("bookings", "k", "2"))
}

func TestSwitchoverFencesNoTable(t *testing.T) {
	s, heal := startWithStaleGroupGrant(t)
	s.requireError(api.CodeRefused, s.startCall("c1", api.Request{Kind: api.KindSwitchover, Key: []byte("b1")}))
	heal()
	s.waitForLeader(2)
	require.Empty(t, s.state.Fences)
}
