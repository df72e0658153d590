package respserver

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestFewLargeCommandsHaveAGrownBufferAtOnce(t *testing.T) {
	const connectionCount, readCount, maxGrownCount = 200, 8, 3 * 8
	for _, prepaidBytes := range []int{0, readCount * minPacedInputBytes} {
		synctest.Test(t, func(t *testing.T) {
			m := newServerModel(t)
			var readers sync.WaitGroup
			var grownCount atomic.Int64
			for range connectionCount {
				readers.Go(func() {
					var pacer inputPacer
					c := m.connect("first").connection
					assert.NoError(t, pacer.paceGrowth(c, prepaidBytes, true))
					assert.LessOrEqual(t, grownCount.Add(1), int64(maxGrownCount))
					for range readCount {
						assert.NoError(t, pacer.paceRead(t.Context(), c, minPacedInputBytes))
					}
					grownCount.Add(-1)
				})
				synctest.Wait()
			}
			readers.Wait()
		})
	}
}
