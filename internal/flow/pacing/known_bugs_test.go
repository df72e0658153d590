package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// See journal/bug-f199-expiry-of-large-rows.md.
func TestKnownBugF199RowsThatOutlastThePauseTakeMostOfALink(t *testing.T) {
	share, _ := runLargeRows(new(BatchSizer), time.Millisecond, time.Second)
	require.Greater(t, share, 0.55, "F199 is fixed: make this a regression test")
}
