package jsonl

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
)

const (
	minOverloadDelay, maxOverloadDelay = 20 * time.Millisecond, time.Second
	// overloadTimeout ends an import whose retries have all been refused for that long.
	overloadTimeout = 2 * time.Minute
)

// overloadBackoff retries the requests that an overload has refused, one at a time. Their batches stay in the window
// meanwhile, so the import's concurrency falls as far as the refusals require.
type overloadBackoff struct {
	// retrySlot has an element during a series of retries. It guards refusedSince.
	retrySlot chan struct{}
	// refusedSince is zero unless the last retry was refused.
	refusedSince time.Time
}

func newOverloadBackoff() *overloadBackoff {
	return &overloadBackoff{retrySlot: make(chan struct{}, 1)}
}

// runAttempts returns the first result of attempt that is no refusal for overload. A refused attempt must have no effect.
func (o *overloadBackoff) runAttempts(ctx context.Context, attempt func() error) error {
	if err := attempt(); !isOverload(err) {
		return err
	}
	o.retrySlot <- struct{}{} // Its holder also returns when ctx ends.
	defer func() { <-o.retrySlot }()
	for delay := minOverloadDelay; sleep.For(ctx, delay); delay = min(2*delay, maxOverloadDelay) {
		switch err := attempt(); {
		case !isOverload(err):
			o.refusedSince = time.Time{}
			return err
		case o.refusedSince.IsZero():
			o.refusedSince = time.Now()
		case time.Since(o.refusedSince) >= overloadTimeout:
			return fmt.Errorf("every retry for %v was refused: %w", overloadTimeout, err)
		}
	}
	return context.Cause(ctx)
}

func isOverload(err error) bool {
	failure, isFailure := errors.AsType[*client.Error](err)
	return isFailure && failure.Code == client.ErrRefused && failure.Reason == string(api.ErrorOverload)
}
