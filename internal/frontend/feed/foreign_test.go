package feed_test

import (
	"testing"

	"github.com/tervola/quorate/internal/api"
)

func TestLaggingNodeDoesNotRejectACursorAfterASkip(t *testing.T) {
	const laterEpoch = 5_000_000_002
	f := newFixture(t)
	f.leaderPosition = api.Position{Epoch: 1, Index: 1}
	f.requireError(laterEpoch, 2, "not in the log's history")

	f.leaderPosition = api.Position{Epoch: laterEpoch, Index: 2}
	f.requireError(laterEpoch, 2, "this node is behind position")
}
