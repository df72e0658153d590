package probe

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/base/sleep"
)

func TestFindFasterGateway(t *testing.T) {
	const ms, silent, failing, none = time.Millisecond, time.Hour, -1, -1
	for name, test := range map[string]struct {
		// roundTrips[0] is the current gateway's. No probe is answered before leaderStart.
		roundTrips    []time.Duration
		leaderStart   time.Duration
		expectedIndex int
		expectedTime  time.Duration
	}{
		"healthy":                {[]time.Duration{2 * ms, 2 * ms}, 0, none, 2 * ms},
		"paused":                 {[]time.Duration{silent, 2 * ms}, 0, 1, 47 * ms},
		"slow link":              {[]time.Duration{60 * ms, 2 * ms}, 0, 1, 47 * ms},
		"slow cluster":           {[]time.Duration{300 * ms, 100 * ms}, 0, none, 300 * ms},
		"failover":               {[]time.Duration{20 * ms, 2 * ms}, 380 * ms, none, 400 * ms},
		"paused leader":          {[]time.Duration{silent, 2 * ms}, 380 * ms, 1, 407 * ms},
		"silent first candidate": {[]time.Duration{silent, silent, 2 * ms}, 0, 2, 467 * ms},
		"failed first candidate": {[]time.Duration{silent, failing, 2 * ms}, 0, 2, 67 * ms},
		"failed current gateway": {[]time.Duration{failing, 2 * ms}, 0, none, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				detector := Detector{Timing: ClientTiming}
				index, found := detector.FindFasterGateway(t.Context(), 0, len(test.roundTrips),
					func(ctx context.Context, index int) error {
						if test.roundTrips[index] == failing {
							return errors.New("connection refused")
						}
						sleep.For(ctx, max(test.leaderStart-time.Since(start), 0)+test.roundTrips[index])
						return ctx.Err()
					})
				if !found {
					index = none
				}
				require.Equal(t, test.expectedIndex, index)
				require.Equal(t, test.expectedTime, time.Since(start))
			})
		})
	}
}

// The client's own queue makes whichever gateway it uses the slowest.
func TestOverloadEndsTheMovesUntilItHasPassed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		detector := Detector{Timing: RouterTiming}
		countMoves := func(raceCount int, currentRoundTrip time.Duration) (moveCount int) {
			for range raceCount {
				_, found := detector.FindFasterGateway(t.Context(), 0, 3, func(ctx context.Context, index int) error {
					sleep.For(ctx, []time.Duration{currentRoundTrip, time.Millisecond, time.Millisecond}[index])
					return ctx.Err()
				})
				if found {
					moveCount++
				}
			}
			return moveCount
		}
		require.LessOrEqual(t, countMoves(1000, 200*time.Millisecond), 6)
		require.Zero(t, countMoves(100, time.Millisecond))
		start := time.Now()
		require.Equal(t, 1, countMoves(1, time.Hour))
		require.Equal(t, 13*time.Millisecond, time.Since(start))
	})
}
