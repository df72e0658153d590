package gateway

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

const (
	// DefaultMaxRetainedBytes bounds the retained writes of one node or router.
	DefaultMaxRetainedBytes = 64 << 20
	// retainedOverheadBytes approximates the memory of a retained write beyond its record.
	retainedOverheadBytes = 64
)

// retainedWrites holds the writes of one epoch that this gateway has acknowledged, and that may be above the safe
// index. report.go stores them if the epoch ends with a fence.
type retainedWrites struct {
	epoch uint64
	// writes is in order of the receipts, which differs from that of the indexes between scopes.
	writes deque.Deque[retainedWrite]
	// omittedIndex is the highest index of such a write that writes lacks, or 0.
	omittedIndex uint64
}

type retainedWrite struct {
	index uint64
	user  string
	// record is a lostwrite.Record whose values are in their stored forms. It is nil if the receipt answered an AWAIT,
	// an OUTCOME or a CANCEL.
	record []byte
}

func (w *retainedWrite) getMemoryBytes() int { return cap(w.record) + retainedOverheadBytes }

// findRetained returns the writes of epoch. It adds an empty element to g.retained if there is none.
func (g *Gateway) findRetained(epoch uint64) *retainedWrites {
	for _, retained := range g.retained {
		if retained.epoch == epoch {
			return retained
		}
	}
	g.retained = append(g.retained, &retainedWrites{epoch: epoch})
	return g.retained[len(g.retained)-1]
}

// readClusterTime returns this machine's time only until it has heard a leader's.
func (g *Gateway) readClusterTime() time.Time {
	if g.view.Time.MeasuredAt == 0 {
		return g.host.WallTime()
	}
	return g.view.Time.GetUpperBound(g.host.Now())
}

func (g *Gateway) encodeRecord(call *Call, receipt *api.Receipt) []byte {
	request := &call.Request
	record := lostwrite.Record{
		UnixMillis: g.readClusterTime().UnixMilli(), ID: request.ID, IDText: g.ids.getText(call),
		IsGenerated: call.idSerial != 0, Fingerprint: request.Fingerprint, Scope: request.Scope, Rule: receipt.Rule,
		Operations: request.Operations, Results: receipt.Results,
	}
	return record.Encode()
}

// retainWrite precedes the completion of call with response. At the memory limit the write is acknowledged
// nevertheless, and a report then says that it is incomplete.
func (g *Gateway) retainWrite(call *Call, response *api.Response) {
	position := response.GetAcknowledged()
	retained := g.findRetained(position.Epoch)
	write := retainedWrite{index: position.Index, user: call.Request.User}
	if call.isWrite() {
		write.record = g.encodeRecord(call, &response.Receipt)
	}
	if g.memory.retained.TryAcquire(fairshare.Owner{User: write.user}, write.getMemoryBytes(), 0) {
		retained.writes.PushBack(write)
		return
	}
	g.host.CountEvent("gateway_write_not_retained")
	retained.omittedIndex = max(retained.omittedIndex, write.index)
}

func (g *Gateway) popRetained(retained *retainedWrites) retainedWrite {
	write := retained.writes.PopFront()
	g.memory.retained.Release(fairshare.Owner{User: write.user}, write.getMemoryBytes())
	return write
}

// releaseSafeWrites follows a reply of the current epoch's leader.
func (g *Gateway) releaseSafeWrites(safeIndex uint64) {
	for _, retained := range g.retained {
		if retained.epoch != g.view.State.Epoch {
			continue
		}
		for retained.writes.Len() > 0 && retained.writes.Front().index <= safeIndex {
			g.popRetained(retained)
		}
		if retained.omittedIndex <= safeIndex {
			retained.omittedIndex = 0
		}
	}
}

// DiscardRetained releases the memory of the writes of the epochs before endEpoch.
func (g *Gateway) DiscardRetained(endEpoch uint64) {
	g.retained = slices.DeleteFunc(g.retained, func(retained *retainedWrites) bool {
		for retained.epoch < endEpoch && retained.writes.Len() > 0 {
			g.popRetained(retained)
		}
		return retained.epoch < endEpoch
	})
}

// MayHavePendingReport reports whether a list of lost writes could be incomplete if this gateway ended now.
func (g *Gateway) MayHavePendingReport() bool {
	return g.report.isReviewDue || slices.ContainsFunc(g.retained, func(retained *retainedWrites) bool {
		return retained.writes.Len() > 0 || retained.omittedIndex != 0
	})
}
