package gateway

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
)

// A receipt above the safe index reaches its client only once a list of lost writes would have that write. If this
// gateway would fail together with the leader, the leader's mirror must retain it. Then this gateway retains it, which
// comes last so that its report has no write without a receipt. Until then the receipt is delayed, and its call stays in
// flight. The delay also ends once the write is safe, or with UNKNOWN after forward.HoldTimeout.

// delayedReceipts belongs to one stream. Its receipts are treated as lost if the stream closes.
type delayedReceipts struct {
	list []delayedReceipt
	// One batch of writes to mirror is outstanding at a time. It is resent at resendAt, which doubles resendInterval.
	resendAt       host.Time
	resendInterval time.Duration
	// outgoing is the forward.RequestBatch.MirroredWrites of the batch under construction.
	outgoing []forward.RetainedWrite
}

type delayedReceipt struct {
	response    api.Response
	write       forward.RetainedWrite
	delayedAt   host.Time
	needsMirror bool
	// sequence is that of the first request batch that has carried write, or 0. While needsMirror is set, every later
	// batch of writes carries it too, so the confirmation of any of them counts.
	sequence uint64
}

// acceptUnsafeReceipt completes call with response, which is a receipt of batch above the safe index, or delays it.
func (g *Gateway) acceptUnsafeReceipt(call *Call, response *api.Response, batch *forward.ReplyBatch, now host.Time) {
	replicatedIndex := batch.Contact.ReplicatedIndex
	if !batch.Retention.IsEnforced {
		replicatedIndex = math.MaxUint64 // Cluster version 4 has no abridged records, and omits what does not fit.
	}
	write := g.describeWrite(call, response, batch.Retention.IsEnforced)
	if !batch.Retention.NeedsMirror && g.retainWrite(write, replicatedIndex) {
		g.finishAttempt(call, response, now)
		return
	}
	g.stream.delayed.list = append(g.stream.delayed.list, delayedReceipt{
		response: *response, write: write, delayedAt: now, needsMirror: batch.Retention.NeedsMirror,
	})
}

// releaseDelayedReceipts completes the calls whose delay ends with batch.
func (g *Gateway) releaseDelayedReceipts(batch *forward.ReplyBatch, now host.Time) {
	delayed, contact := &g.stream.delayed, &batch.Contact
	keptCount, hasMemory := 0, true
	for _, r := range delayed.list {
		r.needsMirror = r.needsMirror && (r.sequence == 0 || r.sequence > batch.Retention.MirroredSequence)
		mayLeave := r.write.Index <= contact.SafeIndex
		// Each failed attempt abridges a record, so the writes behind it wait for the next reply.
		if !mayLeave && !r.needsMirror && (hasMemory || r.write.Index <= contact.ReplicatedIndex) {
			mayLeave = g.retainWrite(r.write, contact.ReplicatedIndex)
			hasMemory = hasMemory && mayLeave
		}
		switch {
		case mayLeave:
		case now-r.delayedAt >= forward.HoldTimeout:
			g.host.CountEvent("gateway_receipt_timeout")
			r.response = api.Response{Tag: r.response.Tag, Kind: r.response.Kind, Error: r.newTimeoutError()}
		default:
			delayed.list[keptCount] = r
			keptCount++
			continue
		}
		g.finishAttempt(g.stream.inFlight[r.response.Tag], &r.response, now)
	}
	delayed.list = slices.Delete(delayed.list, keptCount, len(delayed.list))
}

func (r *delayedReceipt) newTimeoutError() *api.Error {
	cause := "no data node on a second machine has retained it"
	if !r.needsMirror {
		cause = "this node or router has had no memory to retain it"
	}
	return api.Errorf(api.CodeUnknown, "the write at %v has not reached a majority, and %s within %v",
		r.response.GetAcknowledged(), cause, forward.HoldTimeout)
}

// sendMirroredWrites sends the first writes that need the mirror, unless an earlier batch of them is outstanding.
func (g *Gateway) sendMirroredWrites(now host.Time) {
	delayed := &g.stream.delayed
	first := slices.IndexFunc(delayed.list, func(r delayedReceipt) bool { return r.needsMirror })
	switch {
	case first < 0:
		return
	case delayed.list[first].sequence == 0:
		delayed.resendInterval = forward.MirrorResendInterval
	case now < delayed.resendAt:
		return
	default:
		g.host.CountEvent("gateway_mirror_resend")
		delayed.resendInterval = min(2*delayed.resendInterval, forward.HoldTimeout/2)
	}
	delayed.resendAt = now + delayed.resendInterval
	for i, size := first, 0; i < len(delayed.list) && size < maxBatchBytes; i++ {
		if r := &delayed.list[i]; r.needsMirror {
			r.sequence = cmp.Or(r.sequence, g.stream.sentSequence+1)
			g.stream.inFlight[r.response.Tag].isMirrored = true
			delayed.outgoing = append(delayed.outgoing, r.write)
			size += r.write.EstimateSize()
		}
	}
	g.sendBatch(now)
	delayed.outgoing = slices.Delete(delayed.outgoing, 0, len(delayed.outgoing))
}
