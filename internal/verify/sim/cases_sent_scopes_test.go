package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// AWAIT needs no right to write, so its scope must not decide who leads.
func TestScopeOfAnAwaitCausesNoHandover(t *testing.T) {
	s := startPlacementScenario(t, threeByThree, "a")
	position := s.commitWrite("", newPut("bookings", "k", "1")).Position
	s.killNodes("a2,a3")
	for _, scope := range []string{"ALL ORIGIN_GROUP", "group_strict"} {
		s.startCall("c1", api.Request{Kind: api.KindAwait, Position: position, Scope: []byte(scope)})
	}
	s.runFor(3 * time.Second)
	s.requireLeader(1, "a")
	require.Empty(t, s.state.SentScopes)
}
