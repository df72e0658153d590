package stages

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/host"
)

type eventKind uint8

const (
	eventBatch eventKind = iota
	eventLate
	eventRefused
	eventSequenced
	eventProgress
)

// Event is one change of a Timeline. Its fields hold the arguments of the Journal's method for its kind, in their order.
type Event struct {
	kind         eventKind
	requestCount int32
	numbers      [3]uint64
	times        [2]host.Time
}

// Journal lists the events of one stream. The leader's loop only appends to it, and the Timeline that it feeds belongs to
// the loop's output stage. The zero value is ready to use.
type Journal struct {
	Events []Event
	// unsequencedSequence is that of the first batch with requests that has had no turn, or 0. It may name an empty batch
	// after a turn that has left some. lastSequence is that of the last batch with requests.
	unsequencedSequence, lastSequence uint64
	hasLateRequest                    bool
	// turnIndex was the end of the log after the last turn. framedIndex and safeIndex are the progress that an event has
	// had since then.
	turnIndex, framedIndex, safeIndex uint64
	needsProgress                     bool
}

// AddBatch records a batch that reached this process at arrivedAt. Its sequence and its tags exceed all earlier ones.
func (j *Journal) AddBatch(sequence uint64, requests []api.Request, arrivedAt, now host.Time) {
	if len(requests) == 0 {
		return
	}
	if j.unsequencedSequence == 0 {
		j.unsequencedSequence = sequence
	}
	j.lastSequence = sequence
	numbers := [...]uint64{sequence, requests[0].Tag, requests[len(requests)-1].Tag}
	j.Events = append(j.Events, Event{eventBatch, int32(len(requests)), numbers, [...]host.Time{arrivedAt, now}})
}

// MarkLate records that the running turn has sequenced a request after its batch's admission.
func (j *Journal) MarkLate(tag uint64) {
	j.hasLateRequest = true
	j.Events = append(j.Events, Event{kind: eventLate, numbers: [3]uint64{tag}})
}

// MarkRefused records that a request has ended in Prefetch.
func (j *Journal) MarkRefused(tag uint64) {
	j.Events = append(j.Events, Event{kind: eventRefused, numbers: [3]uint64{tag}})
}

// IsSequencingNew reports whether a turn that has admitted the batches up to sequence has sequenced any request.
func (j *Journal) IsSequencingNew(sequence uint64) bool {
	return j.hasLateRequest || (j.unsequencedSequence != 0 && j.unsequencedSequence <= sequence)
}

// MarkSequenced records a turn from start to end. It has admitted the remaining batches up to sequence, and has logged
// entries up to lastIndex.
func (j *Journal) MarkSequenced(sequence, lastIndex uint64, start, end host.Time) {
	j.hasLateRequest = false
	if sequence >= j.lastSequence {
		j.unsequencedSequence = 0
	} else {
		j.unsequencedSequence = max(j.unsequencedSequence, sequence+1)
	}
	j.turnIndex, j.framedIndex, j.safeIndex, j.needsProgress = lastIndex, 0, 0, true
	j.Events = append(j.Events, Event{kind: eventSequenced, numbers: [3]uint64{sequence, lastIndex}, times: [...]host.Time{start, end}})
}

// MarkProgress records the end of the leader's log and the safe index, if a turn may be waiting for them.
func (j *Journal) MarkProgress(framedIndex, safeIndex uint64, now host.Time) {
	// A frame beyond the last turn tells nothing new, so a stream adds a bounded number of events for each turn's entry.
	framedIndex, safeIndex = min(framedIndex, j.turnIndex), min(safeIndex, j.turnIndex)
	if !j.needsProgress && framedIndex == j.framedIndex && safeIndex == j.safeIndex {
		return
	}
	j.framedIndex, j.safeIndex, j.needsProgress = framedIndex, safeIndex, false
	j.Events = append(j.Events, Event{kind: eventProgress, numbers: [3]uint64{framedIndex, safeIndex}, times: [2]host.Time{now}})
}

// Apply brings t up to date with events, which a Journal has listed.
func (t *Timeline) Apply(events []Event) {
	for i := range events {
		switch e := &events[i]; e.kind {
		case eventBatch:
			t.addBatch(batchRecord{e.numbers[0], e.numbers[1], e.numbers[2], e.times[0], e.times[1], 0}, int(e.requestCount))
		case eventLate:
			t.setLateTurn(e.numbers[0], t.lastTurn+1)
		case eventRefused:
			t.setLateTurn(e.numbers[0], 0)
		case eventSequenced:
			t.markSequenced(e.numbers[0], e.numbers[1], e.times[0], e.times[1])
		case eventProgress:
			t.markProgress(e.numbers[0], e.numbers[1], e.times[0])
		}
	}
}
