//go:build !linux

package alarm

import (
	"context"
	"math"
	"time"
)

// Alarm is a one-shot timer for one waiting goroutine. Set and Close are safe on any goroutine.
// A Go timer is punctual here, because kqueue takes its timeout in nanoseconds.
type Alarm struct {
	timer  *time.Timer
	ctx    context.Context
	cancel context.CancelFunc
}

// New returns an Alarm that is not set. The caller must call Close.
func New() (*Alarm, error) {
	ctx, cancel := context.WithCancel(context.Background())
	return &Alarm{time.NewTimer(math.MaxInt64), ctx, cancel}, nil
}

// Set replaces any earlier delay, and any expiry that Wait has not reported.
func (a *Alarm) Set(delay time.Duration) { a.timer.Reset(delay) }

// Wait returns true once the delay has passed, or false after Close.
func (a *Alarm) Wait() bool {
	select {
	case <-a.timer.C:
	case <-a.ctx.Done():
	}
	return a.ctx.Err() == nil
}

// Sleep is Set and Wait.
func (a *Alarm) Sleep(delay time.Duration) {
	a.Set(delay)
	a.Wait()
}

// Close ends the current Wait and all later ones.
func (a *Alarm) Close() { a.cancel() }
