package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// policyModel runs a relayPolicy on a link with a queue, whose capacity is a multiple of the log rate.
type policyModel struct {
	policy          relayPolicy
	now, queueDelay time.Duration
}

// run returns the number of changes of level, and the highest queueing delay.
func (m *policyModel) run(duration time.Duration, capacity float64) (changeCount int, maxDelay time.Duration) {
	m.policy.setTimeout(20 * time.Millisecond)
	copies := [...]float64{levelDirect: 8, levelStripe: 1.5, levelRotate: 1}
	for end := m.now + duration; m.now < end; {
		level := m.policy.level
		load := copies[level]
		if m.policy.retestStep > 0 {
			load += (copies[level-1] - load) * float64(m.policy.retestStep) / retestStepCount
		}
		m.now += linkInterval
		m.queueDelay = max(m.queueDelay+time.Duration((load/capacity-1)*float64(linkInterval)), 0)
		maxDelay = max(maxDelay, m.queueDelay)
		m.policy.update(m.now, 20<<20, m.queueDelay)
		if m.policy.level != level {
			changeCount++
		}
	}
	return changeCount, maxDelay
}

func TestPolicySettlesOnTheFirstRouteThatFits(t *testing.T) {
	for capacity, expected := range map[float64]int{9: levelDirect, 7: levelStripe, 2: levelStripe, 1.3: levelRotate} {
		var model policyModel
		model.run(5*time.Second, capacity)
		require.Equal(t, expected, model.policy.level, "capacity %v", capacity)

		changeCount, maxDelay := model.run(time.Hour, capacity)
		require.Zero(t, changeCount, "capacity %v", capacity)
		require.Less(t, maxDelay, 10*time.Millisecond, "capacity %v", capacity)

		model.run(maxHoldDuration+time.Minute, 9)
		require.Equal(t, levelDirect, model.policy.level, "capacity %v", capacity)
	}
}

func TestPolicyIgnoresDelayAtALowRate(t *testing.T) {
	model := policyModel{policy: relayPolicy{minRate: 1 << 30}}
	changeCount, _ := model.run(time.Minute, 1)
	require.Zero(t, changeCount)
}

func TestPolicyKeepsStripesWhileTheirQueueFitsTheTimeout(t *testing.T) {
	// The earlier limit of stripes came from a bulk load.
	for _, level := range []int{levelStripe, levelRotate} {
		policy := relayPolicy{level: level, limitRates: [levelRotate]float64{1, float64(level-levelStripe) * (10 << 20)}}
		policy.setTimeout(20 * time.Millisecond)
		for now := linkInterval; now < time.Minute; now += linkInterval {
			policy.update(now, 20<<20, 4*time.Millisecond)
		}
		require.Equal(t, levelStripe, policy.level)
	}
}

func TestPolicyForgetsAQueueThatItSawAtALowRate(t *testing.T) {
	policy := relayPolicy{level: levelStripe, minRate: 1 << 20}
	policy.setTimeout(20 * time.Millisecond)
	now := linkInterval
	for ; now < time.Minute; now += linkInterval {
		policy.update(now, 1<<10, time.Second)
	}
	policy.update(now, 20<<20, 0)
	require.Equal(t, levelStripe, policy.level)
}
