package stages

import (
	"math"
	"sort"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/host"
)

const (
	leaderStageCount = int(Rule - LeaderInbox + 1)
	// maxTimelineLength covers 4 s of a fully loaded stream. An older request can only be waiting for its rule.
	maxTimelineLength = 8192
	// maxLateCount bounds the unanswered requests that have a turn of their own. Further ones show that of their batch.
	maxLateCount = 1 << 16
	// recentBatchCount is how far from its end a Timeline is searched first.
	recentBatchCount = 64
)

// LeaderMicros holds the stages from LeaderInbox to Rule, in microseconds. It is zero if they are unknown.
type LeaderMicros [leaderStageCount]uint32

// Run describes consecutive responses of a reply batch whose requests arrived together, and were sequenced together.
type Run struct {
	ResponseCount uint32
	Micros        LeaderMicros
}

// batchRecord holds the times at which one request batch began LeaderInbox and Prefetch.
type batchRecord struct {
	sequence, firstTag, lastTag uint64
	arrivedAt, receivedAt       host.Time
	// turn has sequenced the requests that did not wait. It is 0 until then.
	turn uint64
}

// turnRecord describes one of the stream's turns in the sequencer. They are numbered from 1.
type turnRecord struct {
	// lastIndex was the end of the log after the turn.
	lastIndex uint64
	// startTime holds the times at which the turn's requests began the stages from Sequence to Rule, or 0.
	startTime [Rule - Sequence + 1]host.Time
}

// Timeline is the leader's record of one stream's recent requests, which follows that stream's Journal. The zero value is ready to use.
//
// A request's stages are those of its batch until it is sequenced, and those of its turn from then on. Most requests have
// the turn that admits their batch, so only one that has waited for its reads or its session needs a record of its own.
type Timeline struct {
	// batches is in order of tags. Its last unsequencedCount records have no turn.
	batches          deque.Deque[batchRecord]
	unsequencedCount int
	// turns ends with number lastTurn. The counts are of its last records, which have not ended Frame and Majority.
	turns                      deque.Deque[turnRecord]
	lastTurn                   uint64
	unframedCount, unsafeCount int
	// lateTurns maps the tag of a request that has waited to its turn, or to 0 if it was refused, until its response leaves.
	lateTurns map[uint64]uint64
	// unansweredCount requests have been added and have had no run.
	unansweredCount int
}

func (t *Timeline) addBatch(batch batchRecord, requestCount int) {
	if t.unansweredCount == 0 {
		// A quiet stream then reuses a few cache lines, where it would otherwise cycle through 700 kB.
		t.batches.Clear()
		t.turns.Clear()
		t.unsequencedCount, t.unframedCount, t.unsafeCount = 0, 0, 0
	}
	t.unansweredCount += requestCount
	if t.batches.Len() == maxTimelineLength {
		t.batches.PopFront()
	}
	t.batches.PushBack(batch)
	t.unsequencedCount = min(t.unsequencedCount+1, t.batches.Len())
}

func (t *Timeline) setLateTurn(tag, turn uint64) {
	if t.lateTurns == nil {
		t.lateTurns = map[uint64]uint64{}
	}
	if len(t.lateTurns) < maxLateCount {
		t.lateTurns[tag] = turn
	}
}

func (t *Timeline) hasUnsequencedBatch(sequence uint64) bool {
	return t.unsequencedCount > 0 && t.batches.At(t.batches.Len()-t.unsequencedCount).sequence <= sequence
}

func (t *Timeline) markSequenced(sequence, lastIndex uint64, start, end host.Time) {
	if t.turns.Len() == maxTimelineLength {
		t.turns.PopFront()
	}
	t.turns.PushBack(turnRecord{lastIndex, [...]host.Time{start, end, 0, 0}})
	t.lastTurn++
	t.unframedCount = min(t.unframedCount+1, t.turns.Len())
	t.unsafeCount = min(t.unsafeCount+1, t.turns.Len())
	for ; t.hasUnsequencedBatch(sequence); t.unsequencedCount-- {
		offset := t.batches.Len() - t.unsequencedCount
		batch := t.batches.At(offset)
		batch.turn = t.lastTurn
		t.batches.Set(offset, batch)
	}
}

func (t *Timeline) markProgress(framedIndex, safeIndex uint64, now host.Time) {
	t.unframedCount = t.markReached(Majority, t.unframedCount, 0, framedIndex, now)
	t.unsafeCount = t.markReached(Rule, t.unsafeCount, t.unframedCount, safeIndex, now)
}

// markReached begins stage for those of the last count turns that end at or below index, except the last minCount.
// It returns how many remain.
func (t *Timeline) markReached(stage Stage, count, minCount int, index uint64, now host.Time) int {
	for ; count > minCount; count-- {
		offset := t.turns.Len() - count
		turn := t.turns.At(offset)
		if turn.lastIndex > index {
			break
		}
		turn.startTime[stage-Sequence] = now
		t.turns.Set(offset, turn)
	}
	return count
}

// findBatch returns a zero record if none has tag.
func (t *Timeline) findBatch(tag uint64) batchRecord {
	length := t.batches.Len()
	first := max(length-recentBatchCount, 0)
	if first > 0 && t.batches.At(first).firstTag > tag {
		first = 0
	}
	offset := first + sort.Search(length-first, func(i int) bool { return t.batches.At(first+i).lastTag >= tag })
	if offset == length || t.batches.At(offset).firstTag > tag {
		return batchRecord{}
	}
	return t.batches.At(offset)
}

// computeMicros charges the time from the last stage that has begun until now to that stage. The result is zero if
// the batch or the turn has been forgotten.
func (t *Timeline) computeMicros(batch *batchRecord, turn uint64, now host.Time) (micros LeaderMicros) {
	startTime := [leaderStageCount]host.Time{batch.arrivedAt, batch.receivedAt}
	offset := t.turns.Len() - 1 - int(t.lastTurn-turn)
	switch {
	case batch.lastTag == 0 || (turn != 0 && offset < 0):
		return micros
	case turn != 0 && turn <= t.lastTurn:
		record := t.turns.At(offset)
		copy(startTime[Sequence-LeaderInbox:], record.startTime[:])
	}
	start := startTime[0]
	for i := range micros {
		end := now
		if i+1 < leaderStageCount && startTime[i+1] != 0 {
			end = min(max(startTime[i+1], start), now)
		}
		micros[i] = uint32(min(max(end.Microseconds()-start.Microseconds(), 0), math.MaxUint32))
		start = end
	}
	return micros
}

// AppendRuns appends the runs that cover responses, which leave the leader now.
func (t *Timeline) AppendRuns(runs []Run, responses []api.Response, now host.Time) []Run {
	var batch batchRecord
	var previousTurn uint64
	t.unansweredCount -= len(responses)
	for i := range responses {
		tag := responses[i].Tag
		isSameBatch := i > 0 && batch.firstTag <= tag && tag <= batch.lastTag
		if !isSameBatch {
			batch = t.findBatch(tag)
		}
		turn, isLate := t.lateTurns[tag]
		if isLate {
			delete(t.lateTurns, tag)
		} else {
			turn = batch.turn
		}
		if isSameBatch && turn == previousTurn {
			runs[len(runs)-1].ResponseCount++
			continue
		}
		previousTurn = turn
		runs = append(runs, Run{ResponseCount: 1, Micros: t.computeMicros(&batch, turn, now)})
	}
	return runs
}

// MaxEncodedRunBytes bounds the encoding of one Run.
const MaxEncodedRunBytes = 5 * (1 + leaderStageCount)

// EncodeRuns appends a count, and then each run's fields as varints.
func EncodeRuns(buffer []byte, runs []Run) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(runs)))
	for i := range runs {
		buffer = wire.AppendUint(buffer, uint64(runs[i].ResponseCount))
		for _, micros := range runs[i].Micros {
			buffer = wire.AppendUint(buffer, uint64(micros))
		}
	}
	return buffer
}

// DecodeRuns reads what EncodeRuns wrote. An empty list is nil.
func DecodeRuns(reader *wire.Reader) []Run {
	count := reader.Count(1 + leaderStageCount)
	if count == 0 {
		return nil
	}
	runs := make([]Run, count)
	for i := range runs {
		runs[i].ResponseCount = uint32(reader.Uint())
		for j := range runs[i].Micros {
			runs[i].Micros[j] = uint32(reader.Uint())
		}
	}
	return runs
}

// RunCursor yields the leader's stages for each response of a reply batch in turn.
type RunCursor struct {
	Runs      []Run
	usedCount uint32
}

// Next returns the stages of the next response, which are zero if no run covers it.
func (c *RunCursor) Next() LeaderMicros {
	for len(c.Runs) > 0 && c.usedCount >= c.Runs[0].ResponseCount {
		c.Runs = c.Runs[1:]
		c.usedCount = 0
	}
	if len(c.Runs) == 0 {
		return LeaderMicros{}
	}
	c.usedCount++
	return c.Runs[0].Micros
}
