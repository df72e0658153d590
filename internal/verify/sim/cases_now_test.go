package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

// compareWithNow compares a field that is offset after the true time.
func (s *scenario) compareWithNow(offset time.Duration, comparison api.Comparison) *api.Error {
	deadline := s.findNode("a3").clock.readWall(s.now).Add(offset).UnixMilli()
	check := api.Operation{Kind: api.OpCheck, Table: []byte("bookings"), Key: []byte("hold"), FieldConditions: []api.FieldCondition{
		{Pointer: []byte("/n"), Comparison: comparison, IsNow: true},
	}}
	c := s.startCall("a1", newWrite("majority", newPut("bookings", "hold", fmt.Sprintf(`{"n":%d}`, deadline)), check))
	s.requireCondition(c.isCompleted)
	return c.Response.Error
}

func TestOneWrongClockDecidesNoConditionWithNow(t *testing.T) {
	for _, name := range []string{"a1", "a2"} {
		for _, wallError := range []time.Duration{time.Hour, -time.Hour} {
			t.Run(fmt.Sprint(name, " ", wallError), func(t *testing.T) {
				s := newScenario(t, threeNodes)
				s.findNode(name).setWallError(wallError)
				s.runFor(time.Second)
				require.Nil(t, s.compareWithNow(time.Minute, api.Greater), "three clocks outvote the wrong one")
				s.killNodes("a3")
				s.runFor(time.Second)
				for _, comparison := range []api.Comparison{api.Less, api.Greater} {
					require.Equal(t, api.CodeRefused, s.compareWithNow(wallError/6, comparison).Code)
				}
				require.Nil(t, s.compareWithNow(2*time.Hour, api.Greater))
				require.Nil(t, s.compareWithNow(-2*time.Hour, api.Less))
			})
		}
	}
}

func TestCorrectClocksRefuseNoConditionOnLongLinks(t *testing.T) {
	config := newScenarioConfig(topology{3, 1, false})
	config.groupDelay, config.control.Lease = 300*time.Millisecond, time.Second
	s := startScenario(t, config)
	s.runFor(5 * time.Second)
	s.commitWrite("majority", newPut("bookings", "k", "1"))
	for range 100 {
		s.runFor(7 * time.Millisecond)
		view := &s.findLeader().process.engineView
		lag := view.Time.GetUpperBound(s.findLeader().clock.read(s.now)).Sub(time.UnixMicro(view.Time.PassedMicros))
		require.Greater(t, lag, 300*time.Millisecond)
		require.Less(t, lag, view.LeaseUntil-view.PromisedAt)
	}
}
