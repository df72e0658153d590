package fairshare

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestUserQueueLeavesSlotsToOtherUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := NewUserQueue(3, 2)
		takeTurn := func(owner Owner) (*Turn, error) {
			ctx, cancel := context.WithTimeout(WithOwner(t.Context(), owner), time.Second)
			defer cancel()
			ctx, turn := WithTurn(ctx, queue)
			return turn, GetTurn(ctx).Take(ctx)
		}
		var turns []*Turn
		for _, step := range []struct {
			owner     Owner
			isGranted bool
		}{{heavy, true}, {otherAddress, true}, {heavy, false}, {otherUser, true}, {otherUser, false}} {
			turn, err := takeTurn(step.owner)
			require.Equal(t, step.isGranted, err == nil)
			require.Equal(t, step.isGranted, turn.IsTaken())
			turns = append(turns, turn)
		}
		for range 2 {
			for _, turn := range turns {
				turn.Release()
			}
		}
		assert.Empty(t, queue.users)
		assert.Zero(t, queue.shared.takenCount)
	})
}
