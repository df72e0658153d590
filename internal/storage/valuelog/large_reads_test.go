package valuelog

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestPointReadsOfLargeRecordsShareOneBound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueBytes, readerCount = 1 << 20, 64
		f := newFixture(t, 1)
		appender := f.NewAppender()
		appender.Append(formatKey(FirstID), make([]byte, valueBytes))
		require.NoError(t, appender.Commit())
		var readers errgroup.Group
		var visitCount atomic.Int64
		resumed := make(chan struct{})
		for range readerCount {
			readers.Go(func() error {
				return f.ReadRecords([]Lookup{{FirstID, formatKey(FirstID)}}, func(int, []byte) error {
					visitCount.Add(1)
					<-resumed
					return nil
				})
			})
		}
		synctest.Wait()
		concurrentCount := visitCount.Load()
		close(resumed)
		require.NoError(t, readers.Wait())
		require.LessOrEqual(t, concurrentCount*valueBytes, int64(maxLargeReadBytes))
		require.EqualValues(t, readerCount, visitCount.Load())
	})
}
