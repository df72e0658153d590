package txn

import (
	"slices"

	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// The rows and the edits of a write can be thousands of times its size, so the limits on requests do not bound them. They
// count toward the node's fairshare.Memory instead:
//
//   - Stages 1 and 2 (edits.go) allocate a fixed small amount for each goroutine. A request keeps the results of stage 1
//     only if a small reservation for them is free. They are an optimization, so it never waits for that.
//   - Stage 3 waits for a large reservation before its worker starts. If that proves too small and cannot grow, the request
//     drops its results, and waits for a larger one.
//
// A request that waits for stage 3 holds no memory. One with a small reservation may wait behind it, but nothing on the leader
// waits for a small reservation, so no wait is circular. See journal/evaluation-memory.md.

// memoryGrowthFactor multiplies the bytes that a worker has failed to get, so that a job is repeated at most a few times.
const memoryGrowthFactor = 4

// holdDocuments follows stage 1 on its goroutine. It returns the reservation for the documents of r, or drops them.
func (s speculator) holdDocuments(r *prefetchedRequest) (memory *fairshare.Reservation) {
	byteCount := r.transaction.CountHeldBytes()
	if byteCount == 0 {
		return nil
	}
	if byteCount <= fairshare.MaxSmallReservationBytes {
		memory = s.reserver.TryReserve(byteCount)
	}
	if memory == nil {
		r.transaction.DropDocuments()
	}
	return memory
}

// setMemory replaces the reservation of r, which no worker uses. memory may be nil.
func (r *prefetchedRequest) setMemory(memory *fairshare.Reservation) {
	r.memory.Release()
	r.memory = memory
}

// dropDocuments frees the rows and edits of r, which no worker uses and which is not logged.
func (r *prefetchedRequest) dropDocuments() {
	if r.pending != nil && r.transaction.CountIndexChanges() > 0 { // reserveIndexWrites has made room for them.
		r.pending.entry.Writes, r.pending.hashes = slices.Clone(r.pending.entry.Writes), slices.Clone(r.pending.hashes)
	}
	r.transaction.DropDocuments()
	r.setMemory(nil)
}

// releaseMemory follows the sequencing or the discarding of r, which no worker uses. Its batch may wait for another request.
func (r *prefetchedRequest) releaseMemory() {
	if r.transaction.HasDocuments() {
		r.transaction.DropDocuments()
		r.pending, r.transaction = nil, evaluate.Transaction{}
	}
	r.setMemory(nil)
}

// reserveJobMemory reports whether r, which has a job, also has the memory for it. Otherwise it is woken once it has.
func (s *Sequencer) reserveJobMemory(r *prefetchedRequest) (isGranted bool) {
	own := r.reservation
	if own.memory == nil {
		byteCount := max(r.transaction.EstimateEditBytes(own.byteCount), own.requiredBytes)
		own.memory = s.Reserver.Reserve(r.User, byteCount, own.wake)
	}
	if !own.memory.IsGranted() {
		s.host.CountEvent("edit_waits_for_memory")
	}
	return own.memory.IsGranted()
}

// releaseJobMemory must not be called while the worker runs.
func (r *reservation) releaseJobMemory() {
	r.memory.Release()
	r.memory = nil
}
