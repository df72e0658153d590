package replication

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tervola/quorate/internal/entry"
)

func TestCatchUpOutrunsLiveWritesAndIsUnpacedWhenIdle(t *testing.T) {
	const liveBytes = 16 << 20
	oneSecondOfWrites := []entry.Frame{{Data: make([]byte, liveBytes)}}
	var pacer catchUpPacer
	pacer.observeAppended(time.Second, liveBytes)
	assert.Greater(t, pacer.computeInterval(oneSecondOfWrites), time.Second/10)
	assert.Less(t, pacer.computeInterval(oneSecondOfWrites), time.Second/3)
	pacer.observeAppended(2*time.Second, liveBytes+1000)
	assert.Zero(t, pacer.computeInterval(oneSecondOfWrites))
}
