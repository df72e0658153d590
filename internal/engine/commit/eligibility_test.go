package commit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/scope"
)

func TestEligibleNodesFollowActivityAndAlwaysMeetTheRule(t *testing.T) {
	var eligible api.NodeSet
	for index, step := range []struct{ members, active, expected api.NodeSet }{
		{0b11111, 0b11111, 0b11111},
		{0b11111, 0b00111, 0b00111},
		{0b11111, 0b00011, 0b00111},
		{0b11111, 0b01011, 0b01011},
		{0b10111, 0b00011, 0b10111},
	} {
		eligible = selectEligible(scope.NewBaseRule(step.members), step.active, eligible)
		require.Equal(t, step.expected, eligible, "step %d", index)
	}
}
