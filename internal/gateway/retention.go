package gateway

import (
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
)

// A gateway retains each write that it acknowledges above the safe index, so that report.go can list it after a loss.
// Replication can stall for much longer than memory lasts, so retainWrite evicts the least valuable data first:
//
//  1. The writes that a second machine has stored. Only the loss of both disks loses one, and the report then says that
//     it is incomplete.
//  2. The values of further writes. Such an abridged write is still listed, but cannot be resubmitted.
//  3. Time: if not even that fits, the receipt waits, as receipts.go describes.

const (
	// DefaultMaxRetainedBytes bounds the retained writes of one node or router, and separately the abridged ones.
	DefaultMaxRetainedBytes = 64 << 20
	// retainedOverheadBytes approximates the memory of a retained write beyond its record.
	retainedOverheadBytes = 64
)

// retainedWrites holds the writes of one epoch that this gateway has acknowledged or mirrors, and that may be above the
// safe index. report.go stores them if the epoch ends with a fence.
type retainedWrites struct {
	epoch uint64
	// writes is in order of the receipts, which differs from that of the indexes between scopes.
	writes deque.Deque[retainedWrite]
	// omittedIndex is the highest index of such a write that writes lacks, or 0.
	omittedIndex uint64
}

type retainedWrite struct {
	forward.RetainedWrite
	// budget is charged for the write.
	budget *fairshare.Budget
}

func (w *retainedWrite) getOwner() fairshare.Owner { return fairshare.Owner{User: w.User} }

func (w *retainedWrite) getMemoryBytes() int { return cap(w.Record) + retainedOverheadBytes }

// tryAdd reports whether budget had the memory for write.
func (r *retainedWrites) tryAdd(write forward.RetainedWrite, budget *fairshare.Budget) bool {
	charged := retainedWrite{write, budget}
	if !budget.TryAcquire(charged.getOwner(), charged.getMemoryBytes(), 0) {
		return false
	}
	r.writes.PushBack(charged)
	return true
}

func (r *retainedWrites) popWrite() forward.RetainedWrite {
	write := r.writes.PopFront()
	write.budget.Release(write.getOwner(), write.getMemoryBytes())
	return write.RetainedWrite
}

func (r *retainedWrites) recordOmission(index uint64) { r.omittedIndex = max(r.omittedIndex, index) }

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

// describeWrite returns what call knows of the write that response acknowledges. An OUTCOME or a CANCEL knows its ID,
// and an AWAIT only its position.
func (g *Gateway) describeWrite(call *Call, response *api.Response, mayAbridge bool) forward.RetainedWrite {
	request := &call.Request
	write := forward.RetainedWrite{Index: response.GetAcknowledged().Index, User: request.User}
	if call.isWrite() || (mayAbridge && request.Kind.HasIdentity()) {
		record := lostwrite.Record{
			UnixMillis: g.readClusterTime().UnixMilli(), ID: request.ID, IDText: g.ids.getText(call),
			IsGenerated: call.idSerial != 0, Fingerprint: request.Fingerprint, Scope: request.Scope,
			Rule: response.Receipt.Rule, Operations: request.Operations, Results: response.Receipt.Results,
			ZeroBases: response.Receipt.ZeroBases, IsAbridged: !call.isWrite(),
		}
		write.Record = record.Encode()
	}
	return write
}

// retainWrite reports whether the receipt of write, which is of the current epoch, may leave as far as this gateway's
// memory is concerned. replicatedIndex is forward.Contact.ReplicatedIndex.
func (g *Gateway) retainWrite(write forward.RetainedWrite, replicatedIndex uint64) bool {
	retained := g.findRetained(g.view.State.Epoch)
	for !retained.tryAdd(write, &g.memory.retained) {
		switch {
		case write.Index <= replicatedIndex:
			g.host.CountEvent("gateway_write_not_retained")
			retained.recordOmission(write.Index)
			return true
		case retained.writes.Len() > 0 && retained.writes.Front().Index <= replicatedIndex:
			g.host.CountEvent("gateway_write_not_retained")
			retained.recordOmission(retained.popWrite().Index)
		default:
			write.Record = lostwrite.AbridgeRecord(write.Record)
			isRetained := retained.tryAdd(write, &g.memory.abridged)
			if isRetained {
				g.host.CountEvent("gateway_write_abridged")
			}
			return isRetained
		}
	}
	return true
}

// releaseSafeWrites follows a message of the current epoch's leader.
func (g *Gateway) releaseSafeWrites(safeIndex uint64) {
	for _, retained := range g.retained {
		if retained.epoch != g.view.State.Epoch {
			continue
		}
		for retained.writes.Len() > 0 && retained.writes.Front().Index <= safeIndex {
			retained.popWrite()
		}
		if retained.omittedIndex <= safeIndex {
			retained.omittedIndex = 0
		}
	}
}

// receiveMirror retains the writes of a gateway on the leader's machine. It answers only while their epoch is the
// current one, because the report of an ended epoch may already be complete.
func (g *Gateway) receiveMirror(from api.NodeID, payload []byte) {
	message, err := forward.DecodeMirror(payload)
	if err != nil {
		g.host.Logger().Error("dropped the writes to mirror", "from", from, "error", err)
		return
	}
	if g.view.State == nil || g.view.State.Epoch != message.Epoch {
		return
	}
	g.releaseSafeWrites(message.SafeIndex)
	for _, write := range message.Writes {
		write.Record = slices.Clone(write.Record) // It must not keep the whole payload in memory.
		if !g.retainWrite(write, message.ReplicatedIndex) {
			return // The leader turns to another node.
		}
	}
	message.MirrorRun, message.Writes = g.view.Run, nil
	g.host.Send(from, host.ChannelRequest, forward.EncodeMirror(&message))
}

// discardRetained releases the memory of the writes of the epochs before endEpoch.
func (g *Gateway) discardRetained(endEpoch uint64) {
	g.retained = slices.DeleteFunc(g.retained, func(retained *retainedWrites) bool {
		for retained.epoch < endEpoch && retained.writes.Len() > 0 {
			retained.popWrite()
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

// NeedsLogin reports whether a list of lost writes could be incomplete if a router's last login of user ended now.
func (g *Gateway) NeedsLogin(user string) bool {
	return g.report.isReviewDue || g.memory.retained.GetUserTotal(user)+g.memory.abridged.GetUserTotal(user) > 0
}
