package eventloop

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockOmitsOnlyPauses(t *testing.T) {
	c := &Clock{sampledAt: time.Hour}
	require.Equal(t, time.Hour+pauseSampleInterval, c.hidePause(time.Hour+pauseSampleInterval))
	require.Equal(t, time.Hour+pauseSampleInterval, c.hidePause(2*time.Hour))
	require.Equal(t, time.Hour+2*pauseSampleInterval, c.hidePause(2*time.Hour+pauseSampleInterval))
	require.WithinDuration(t, time.Now().Add(-time.Hour), c.WallTime(), time.Minute)
}

func TestClockOffsetsWallTime(t *testing.T) {
	var c Clock
	c.SetFaults(t.Context(), ClockFaults{WallOffset: time.Hour, HidePauses: true})
	require.WithinDuration(t, time.Now().Add(time.Hour), c.WallTime(), time.Minute)
	c.SetFaults(t.Context(), ClockFaults{})
	require.WithinDuration(t, time.Now(), c.WallTime(), time.Minute)
}
