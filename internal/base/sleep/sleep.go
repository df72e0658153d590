// Package sleep waits for a time or for the end of a context.
package sleep

import (
	"context"
	"time"
)

// For waits for duration, and returns false if ctx has ended.
func For(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Until waits for deadline, and returns false if ctx has ended.
func Until(ctx context.Context, deadline time.Time) bool { return For(ctx, time.Until(deadline)) }
