package commit

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

func TestEligibleNodesFollowActivityAndAlwaysMeetTheRule(t *testing.T) {
	var e eligibility
	now := time.Second
	for index, step := range []struct {
		elapsed                   time.Duration
		members, active, expected api.NodeSet
	}{
		{0, 0b11111, 0b00111, 0b11111},
		{eligibilityTimeout / 2, 0b11111, 0b00111, 0b11111},
		{eligibilityTimeout / 2, 0b11111, 0b00111, 0b00111},
		{eligibilityTimeout, 0b11111, 0b00011, 0b00111},
		{0, 0b11111, 0b01011, 0b01011},
		{eligibilityTimeout, 0b10111, 0b00011, 0b10111},
	} {
		now += step.elapsed
		require.Equal(t, step.expected, e.update(now, scope.NewBaseRule(step.members), step.active), "step %d", index)
	}
}
