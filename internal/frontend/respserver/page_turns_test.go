package respserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func TestPageOfAGroupDoesNotWaitForTheTurnsOfOtherPages(t *testing.T) {
	access, failure := respservertest.Start(t, respservertest.Config{}).Service.GetAccess(auth.Identity{})
	require.Nil(t, failure)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for _, mask := range []uint64{0, 0, 1} { // A user has two turns of each kind.
		_, turn, err := access.ReadChanges(ctx, api.ChangesRequest{Limit: 1, Partition: api.Partition{Count: 2}, PartitionMask: mask})
		require.NoError(t, err)
		require.NoError(t, turn.Take(ctx))
		t.Cleanup(turn.Release)
	}
}
