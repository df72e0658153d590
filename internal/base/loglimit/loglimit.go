// Package loglimit bounds the log lines that a client can cause.
package loglimit

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"golang.org/x/time/rate"
)

const burstLineCount, linesPerSecond = 50, 1

// New returns a logger that writes a burst of lines of each kind to logger, and then one a second. A kind is a call
// site, because messages may hold addresses. The next line of a kind counts the omitted ones in suppressed_count.
func New(logger *slog.Logger) *slog.Logger { return slog.New(handler{logger.Handler(), new(sync.Map)}) }

type handler struct {
	slog.Handler
	// kinds maps a program counter to its *kind.
	kinds *sync.Map
}

type kind struct {
	limiter         *rate.Limiter
	suppressedCount atomic.Int64
}

func (h handler) Handle(ctx context.Context, record slog.Record) error {
	stored, _ := h.kinds.LoadOrStore(record.PC, &kind{limiter: rate.NewLimiter(linesPerSecond, burstLineCount)})
	current := stored.(*kind)
	if !current.limiter.Allow() {
		current.suppressedCount.Add(1)
		return nil
	}
	if count := current.suppressedCount.Swap(0); count > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int64("suppressed_count", count))
	}
	return h.Handler.Handle(ctx, record)
}

func (h handler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return handler{h.Handler.WithAttrs(attributes), h.kinds}
}

func (h handler) WithGroup(name string) slog.Handler {
	return handler{h.Handler.WithGroup(name), h.kinds}
}
