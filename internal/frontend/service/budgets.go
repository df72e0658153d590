package service

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

const (
	// DefaultInputBudgetBytes bounds the buffers of incomplete RESP commands and of undecoded HTTP bodies.
	DefaultInputBudgetBytes = 512 << 20
	// minInputAge is the time that an upload has before a later one of the same user and address can replace it.
	minInputAge = 500 * time.Millisecond

	// DefaultOutputBudgetBytes is the limit of the OutputBudget.
	DefaultOutputBudgetBytes = 256 << 20
	// MinOutputAge is the time that a client has to read its replies before a later reply can replace them.
	MinOutputAge = 2 * time.Second
	// LargeReplyBytes is the size from which a read's reply is charged to the OutputBudget before it is encoded.
	LargeReplyBytes = 16 << 10

	// bulkBytesPerCoreSecond is each user's pace for large commands, and for large pages that wait for each other. It
	// takes about a tenth of a router's cores.
	bulkBytesPerCoreSecond = 32 << 20
)

// ErrInputOverload refuses a request that does not fit its owner's share of the input budget.
var ErrInputOverload = api.NewOverloadError(
	"this server is receiving too many large requests, most of them from this client")

// ErrOutputOverload replaces a read's reply that does not fit the OutputBudget.
var ErrOutputOverload = api.NewOverloadError("clients of this server have left too many replies unread")

// OutputBudget bounds the replies that clients have not read. Above its limit, a connection with a backlog is not read
// and its large reads are refused. Above twice that, the largest owner loses the connection that has had unsent replies
// for longest. If that is less than MinOutputAge, its large read is refused instead.
type OutputBudget struct {
	// Pool has each connection's reservation. Whoever resizes one also calls AddBytes.
	Pool       fairshare.Pool
	limitBytes int64
	usedBytes  atomic.Int64
}

func (b *OutputBudget) initialize(limitBytes int) {
	b.Pool.Limit, b.Pool.MinAge = 2*limitBytes, MinOutputAge
	b.limitBytes = int64(limitBytes)
}

// AddBytes changes the size of the unsent replies by count, which may be negative.
func (b *OutputBudget) AddBytes(count int) { b.usedBytes.Add(int64(count)) }

// IsExceeded reports whether the unsent replies exceed the limit.
func (b *OutputBudget) IsExceeded() bool { return b.usedBytes.Load() > b.limitBytes }

// IsScarce reports whether the unsent replies exceed half of the limit.
func (b *OutputBudget) IsScarce() bool { return b.usedBytes.Load() > b.limitBytes/2 }

// OutputHold charges one read's reply to the output budget, until Release.
type OutputHold struct {
	budget    *OutputBudget
	hold      fairshare.Hold
	owner     fairshare.Owner
	byteCount int
}

// NewOutputHold returns an empty hold. If the reply stays unread while others need the budget, abort must end it.
func (a Access) NewOutputHold(abort func()) *OutputHold {
	budget := &a.service.Output
	return &OutputHold{budget: budget, hold: fairshare.Hold{Pool: &budget.Pool, Revoke: abort}, owner: a.GetOwner()}
}

// Resize sets the size of the reply, or returns ErrOutputOverload. A reply above the budget needs all of it.
func (h *OutputHold) Resize(byteCount int) *api.Error {
	if byteCount < LargeReplyBytes && h.byteCount == 0 {
		return nil
	}
	byteCount = min(byteCount, h.budget.Pool.Limit)
	if !h.hold.TryResize(h.owner, byteCount) && byteCount > 0 {
		return ErrOutputOverload
	}
	h.budget.AddBytes(byteCount - h.byteCount)
	h.byteCount = byteCount
	return nil
}

// Release empties the hold.
func (h *OutputHold) Release() { _ = h.Resize(0) }

// ReserveMemory waits for byteCount bytes of Config.Memory.
func (a Access) ReserveMemory(ctx context.Context, byteCount int) (*fairshare.Reservation, error) {
	return a.service.config.Memory.Reserve(ctx, a.identity.Name, byteCount)
}

// SetMemoryExhausted is overload.Controller.SetMemoryExhausted.
func (s *Service) SetMemoryExhausted(isExhausted bool) { s.overload.SetMemoryExhausted(isExhausted) }

// NewInputHold returns an empty share of the input budget.
func (a Access) NewInputHold(revoke func()) *fairshare.Hold {
	return &fairshare.Hold{Pool: &a.service.InputPool, Revoke: revoke}
}

// GetSlotTime returns how long byteCount bytes occupy one of a user's slotCount slots, at bulkBytesPerCoreSecond.
func GetSlotTime(byteCount, slotCount int) time.Duration {
	bytesPerSecond := bulkBytesPerCoreSecond * runtime.GOMAXPROCS(0)
	return time.Duration(byteCount*slotCount) * time.Second / time.Duration(bytesPerSecond)
}
