package historycheck

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/tervola/quorate/internal/api"
)

// write collects the records of one write ID.
type write struct {
	id uint64
	// request is any attempt. It is nil if no client sent this ID.
	request *Record
	// earliest is the first attempt that may have taken effect, or nil.
	earliest *Record
	// receipt is the first attempt that was acknowledged at position, or nil.
	receipt *Record
	// Attempts were in flight from firstStart until settledAt, which is infinite after an indefinite reply.
	firstStart, settledAt time.Duration
	// position is the marker's version. It is zero if the write is absent from the final state.
	position api.Position
	// counter is the item's counter after the write.
	counter uint64
	patches ShadowPatches
}

// addAttempt requires that position is already set.
func (w *write) addAttempt(r *Record) {
	if w.request == nil || r.Start < w.firstStart {
		w.firstStart = r.Start
	}
	w.request = r
	w.settledAt = max(w.settledAt, r.End)
	if r.Result == Unknown || r.Result == Disconnected {
		w.settledAt = math.MaxInt64
	}
	if r.Result.MayHaveEffect() && (w.earliest == nil || r.Start < w.earliest.Start) {
		w.earliest = r
	}
	if r.Result == OK && r.Position == w.position && (w.receipt == nil || r.End < w.receipt.End) {
		w.receipt = r
	}
}

func (w *write) wasAcknowledgedBefore(limit time.Duration) bool {
	return w.receipt != nil && w.receipt.End < limit
}

// getShadowID returns what a read of the shadow key returns after w.
func (w *write) getShadowID() uint64 {
	if w.request == nil || w.request.Kind == Delete {
		return 0
	}
	return w.id
}

// timeline is the sequence of states of one item, derived from the markers.
type timeline struct {
	item Item
	// writes has an element for every ID that a record refers to. ID 0 is the initial state.
	writes map[uint64]*write
	// applied holds the writes that have a marker, ascending in position.
	applied []*write
	// final is the Final record, which is zero if the item has no rows.
	final Record
	// hasHiddenWrite says that a reply depended on an execution that the markers do not show.
	hasHiddenWrite bool
}

func (t *timeline) getWrite(id uint64) *write {
	if t.writes[id] == nil {
		t.writes[id] = &write{id: id}
	}
	return t.writes[id]
}

func buildTimeline(item Item, records []*Record) *timeline {
	t := &timeline{item: item, writes: map[uint64]*write{}}
	for _, record := range records {
		switch record.Kind {
		case Marker:
			w := t.getWrite(record.ID)
			w.position = record.Position
			t.applied = append(t.applied, w)
		case Final:
			t.final = *record
		default:
		}
	}
	for _, record := range records {
		if record.Kind.IsWrite() {
			t.getWrite(record.ID).addAttempt(record)
		}
	}
	slices.SortFunc(t.applied, func(a, b *write) int {
		return cmp.Or(cmp.Compare(a.position.Epoch, b.position.Epoch), cmp.Compare(a.position.Index, b.position.Index))
	})
	var counter uint64
	predecessor := t.getWrite(0)
	for _, w := range t.applied {
		if w.request != nil && w.request.Kind == Add {
			counter++
		}
		w.counter = counter
		w.setShadowPatches(predecessor)
		predecessor = w
	}
	return t
}

// listWritesAfter returns the applied writes that follow position.
func (t *timeline) listWritesAfter(position api.Position) []*write {
	return t.applied[sort.Search(len(t.applied), func(i int) bool { return position.Less(t.applied[i].position) }):]
}

// findSuccessor returns the position of the first applied write after position, or endOfLog.
func (t *timeline) findSuccessor(position api.Position) api.Position {
	if writes := t.listWritesAfter(position); len(writes) > 0 {
		return writes[0].position
	}
	return endOfLog
}
