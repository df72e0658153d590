package feed_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/frontend/feed"
	"github.com/tervola/quorate/internal/metadata"
)

type countingLog struct {
	feed.Log
	readCount *atomic.Int64
}

func (l countingLog) Read(index uint64, maxBytes int) ([]logentry.Frame, error) {
	l.readCount.Add(1)
	return l.Log.Read(index, maxBytes)
}

// countingCluster counts the requests for the control state, which every poll makes.
type countingCluster struct {
	feed.Cluster
	callCount atomic.Int64
}

func (c *countingCluster) GetState() *metadata.State {
	c.callCount.Add(1)
	return c.Cluster.GetState()
}

func TestIdleConsumersCostNothingAndThenShareOneRead(t *testing.T) {
	const consumerCount, busyFrameCount = 1000, 200
	f := newFixture(t)
	f.applyFrame(newPut(events, "old"))
	cursor := f.last
	var busyFrames [][]logentry.Frame
	for range busyFrameCount {
		busyFrames = append(busyFrames, f.appendFrame(newPut(bookings, string(make([]byte, 1000)))))
	}
	awaited := f.appendFrame(newPut(events, "new"))
	synctest.Test(t, func(t *testing.T) {
		cluster := &countingCluster{Cluster: f}
		changes := feed.New(countingLog{f.log, &f.readCount}, f.store, cluster)
		var consumers sync.WaitGroup
		for range consumerCount {
			consumers.Go(func() {
				request := api.ChangesRequest{After: cursor, Table: "events", Limit: 1, Block: time.Minute}
				page, err := changes.ReadChanges(t.Context(), request)
				if assert.NoError(t, err) && assert.Len(t, page.Changes, 1) {
					assert.Equal(t, f.last, page.Changes[0].Position)
				}
			})
		}
		synctest.Wait()
		cluster.callCount.Store(0)
		for _, frames := range busyFrames {
			require.NoError(t, f.store.Apply(frames, nil))
			time.Sleep(10 * time.Millisecond)
		}
		assert.Zero(t, f.readCount.Load())
		assert.LessOrEqual(t, cluster.callCount.Load(), int64(busyFrameCount), "one poll serves all consumers")

		require.NoError(t, f.store.Apply(awaited, nil))
		consumers.Wait()
		assert.LessOrEqual(t, f.readCount.Load(), int64(4), "a read for each slot, for either of two cursors")
		assert.LessOrEqual(t, f.decodeCount.Load(), int64(consumerCount/100), "the consumers share the value")
	})
}

// Consumers skip the parts of the log in which their table is idle, while writes race with each skip.
func TestBlockedConsumersMissNoWrite(t *testing.T) {
	const writeCount = 40
	f := newFixture(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var consumers sync.WaitGroup
	for _, block := range []time.Duration{0, time.Millisecond, 15 * time.Millisecond, time.Minute} {
		consumers.Go(func() {
			request := api.ChangesRequest{Table: "events", Limit: 2, Block: block}
			for serial := 0; serial < writeCount; {
				page, err := f.ReadChanges(ctx, request)
				if !assert.NoError(t, err) || !assert.NoError(t, ctx.Err()) {
					return
				}
				for _, change := range page.Changes {
					assert.Equal(t, fmt.Sprint(serial), string(change.Key))
					serial++
				}
				request.After = page.Next
			}
		})
	}
	for serial := range writeCount {
		for range serial % 5 {
			f.applyFrame(newPut(bookings, "other"))
			time.Sleep(time.Duration(serial%7) * time.Millisecond)
		}
		if serial%10 == 9 {
			f.startEpoch()
		}
		f.applyFrame(newPut(events, fmt.Sprint(serial)))
	}
	consumers.Wait()
}
