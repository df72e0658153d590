package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/engine/telemetry"
)

func (s *scenario) takeLeaderOutages() (outages []telemetry.Outage) {
	for _, batch := range s.findLeader().process.telemetry.Take(nil) {
		outages = append(outages, batch.Outages...)
	}
	return outages
}

// F770: the first leader fails before any frame has a time.
func TestFailoverOfANewClusterRecordsAnOutage(t *testing.T) {
	config := newScenarioConfig(threeNodes)
	config.recordsTelemetry = true
	s := createScenario(t, config)
	require.Equal(t, "a1", s.waitForLeader(1))
	require.Empty(t, s.takeLeaderOutages())
	require.Zero(t, s.findLeader().process.engine.GetLastFrameMillis())
	killedAt := s.now
	s.killNodes("a1")
	s.waitForLeader(2)
	outages := s.takeLeaderOutages()
	require.NotEmpty(t, outages)
	outage := outages[len(outages)-1]
	require.True(t, outage.IsFailover)
	duration := time.Duration(outage.EndMillis-outage.StartMillis) * time.Millisecond
	require.InDelta(t, s.now-killedAt, duration, float64(100*time.Millisecond))
}
