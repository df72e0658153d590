package lostwrites

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/base/sleep"
)

// Scheduler supplies a resubmission's time, concurrency and randomness, so that the simulator can run it.
type Scheduler interface {
	GetTime() time.Time
	Sleep(ctx context.Context, duration time.Duration)
	// RunConcurrently calls run for each index below count, and returns when all have returned.
	RunConcurrently(count int, run func(index int))
	DrawRandom() uint64
}

type systemScheduler struct{}

func (systemScheduler) GetTime() time.Time { return time.Now() }

func (systemScheduler) Sleep(ctx context.Context, duration time.Duration) { sleep.For(ctx, duration) }

func (systemScheduler) RunConcurrently(count int, run func(index int)) {
	var running sync.WaitGroup
	for index := range count {
		running.Go(func() { run(index) })
	}
	running.Wait()
}

func (systemScheduler) DrawRandom() uint64 { return rand.Uint64() }
