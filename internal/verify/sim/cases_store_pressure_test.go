package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/flow/overload"
)

func (s *scenario) getServiceTime(name string) time.Duration {
	return s.findNode(name).process.gateway.GetStats().Credits.ServiceTime
}

func TestStorePressureOfReplicasLowersTheCreditsOnlyIfEveryMajorityHasIt(t *testing.T) {
	s := newScenario(t, threeNodes)
	measureServiceTime := func() time.Duration {
		s.offerWrites("a2", "majority", 1, 2*time.Second)
		return s.getServiceTime("a2")
	}
	s.findNode("a2").storePressure = 1
	require.Equal(t, overload.MaxServiceTime, measureServiceTime())

	s.findNode("a3").storePressure = 0.7
	require.InEpsilon(t, overload.MaxServiceTime/16, measureServiceTime(), 0.1)

	s.findNode("a3").storePressure = 0.4
	require.InEpsilon(t, overload.MaxServiceTime, measureServiceTime(), 0.01)

	s.killNodes("a3")
	require.Less(t, measureServiceTime(), overload.MaxServiceTime/100)
}

// The pressure lowers the credits, so that the writes wait at their gateway.
func TestLeaderHandsOverOnlyIfAMajorityOfStoresKeepsUp(t *testing.T) {
	config := newScenarioConfig(threeByThree, scaleSpareRate)
	config.control.HandsOverWhenSlow = true
	config.diskDelay = 10 * time.Millisecond
	s := startScenario(t, config)
	s.output = nil
	setPressures := func(names string, pressure float64) {
		for _, n := range s.getNodes(names) {
			n.storePressure = pressure
		}
	}
	setPressures("a1,a2,a3,b1,b2,b3", 0.9)
	s.offerWrites("c1", "majority", 2, 4*time.Second)
	s.requireLeader(1, "a")

	setPressures("b1,b2,b3", 0.4)
	s.offerWrites("c1", "majority", 2, maxReplacementTime)
	s.requireLeader(2, "b,c")
	for _, write := range s.offerWrites("c1", "majority", 1, time.Second) {
		s.requireSuccess(write)
	}
	s.requireLeader(2, "b,c")
	require.InEpsilon(t, overload.MaxServiceTime, s.getServiceTime("c1"), 0.01)
}
