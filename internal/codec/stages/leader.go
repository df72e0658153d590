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
	// recentBatchCount is how far from its end a Timeline is searched first.
	recentBatchCount = 64
)

// LeaderMicros holds the stages from LeaderInbox to Rule, in microseconds. It is zero if they are unknown.
type LeaderMicros [leaderStageCount]uint32

// Run describes consecutive responses of a reply batch that answer one request batch.
type Run struct {
	ResponseCount uint32
	Micros        LeaderMicros
}

// batchRecord holds the times at which one request batch began each stage, or 0.
type batchRecord struct {
	sequence, firstTag, lastTag uint64
	// lastIndex is the end of the log once the batch is sequenced.
	lastIndex uint64
	startTime [leaderStageCount]host.Time
}

func (r *batchRecord) setStart(stage Stage, now host.Time) { r.startTime[stage-LeaderInbox] = now }

// computeMicros charges the time from the last stage that has begun until now to that stage.
func (r *batchRecord) computeMicros(now host.Time) (micros LeaderMicros) {
	start := r.startTime[0]
	for i := range micros {
		end := now
		if i+1 < leaderStageCount && r.startTime[i+1] != 0 {
			end = min(max(r.startTime[i+1], start), now)
		}
		micros[i] = uint32(min(max(end.Microseconds()-start.Microseconds(), 0), math.MaxUint32))
		start = end
	}
	return micros
}

// Timeline is the leader's record of one stream's recent request batches. The zero value is ready to use.
type Timeline struct {
	// records is in order of tags. The counts are of its last records, which have not ended Sequence, Frame and
	// Majority. So unsequencedCount <= unframedCount <= unsafeCount.
	records                                      deque.Deque[batchRecord]
	unsequencedCount, unframedCount, unsafeCount int
}

// AddBatch records a batch that reached this process at arrivedAt. Its tags exceed all earlier ones.
func (t *Timeline) AddBatch(sequence uint64, requests []api.Request, arrivedAt, now host.Time) {
	if len(requests) == 0 {
		return
	}
	if t.records.Len() == maxTimelineLength {
		t.records.PopFront()
	}
	record := batchRecord{sequence: sequence, firstTag: requests[0].Tag, lastTag: requests[len(requests)-1].Tag}
	record.setStart(LeaderInbox, arrivedAt)
	record.setStart(Prefetch, now)
	t.records.PushBack(record)
	t.unsequencedCount = min(t.unsequencedCount+1, t.records.Len())
	t.unframedCount = min(t.unframedCount+1, t.records.Len())
	t.unsafeCount = min(t.unsafeCount+1, t.records.Len())
}

// IsSequencingNew reports whether MarkSequenced would change a record.
func (t *Timeline) IsSequencingNew(sequence uint64) bool {
	return t.unsequencedCount > 0 && t.records.At(t.records.Len()-t.unsequencedCount).sequence <= sequence
}

// MarkSequenced records that the remaining batches up to sequence were sequenced from start to end, up to lastIndex.
func (t *Timeline) MarkSequenced(sequence, lastIndex uint64, start, end host.Time) {
	for ; t.IsSequencingNew(sequence); t.unsequencedCount-- {
		offset := t.records.Len() - t.unsequencedCount
		record := t.records.At(offset)
		record.lastIndex = lastIndex
		record.setStart(Sequence, start)
		record.setStart(Frame, end)
		t.records.Set(offset, record)
	}
}

// MarkProgress records the end of the leader's log and the safe index.
func (t *Timeline) MarkProgress(framedIndex, safeIndex uint64, now host.Time) {
	t.unframedCount = t.markReached(Majority, t.unframedCount, t.unsequencedCount, framedIndex, now)
	t.unsafeCount = t.markReached(Rule, t.unsafeCount, t.unframedCount, safeIndex, now)
}

// markReached begins stage for those of the last count records that end at or below index, except the last minCount.
// It returns how many remain.
func (t *Timeline) markReached(stage Stage, count, minCount int, index uint64, now host.Time) int {
	for ; count > minCount; count-- {
		offset := t.records.Len() - count
		record := t.records.At(offset)
		if record.lastIndex > index {
			break
		}
		record.setStart(stage, now)
		t.records.Set(offset, record)
	}
	return count
}

// findRecord returns a zero record if none has tag.
func (t *Timeline) findRecord(tag uint64) batchRecord {
	length := t.records.Len()
	first := max(length-recentBatchCount, 0)
	if first > 0 && t.records.At(first).firstTag > tag {
		first = 0
	}
	offset := first + sort.Search(length-first, func(i int) bool { return t.records.At(first+i).lastTag >= tag })
	if offset == length || t.records.At(offset).firstTag > tag {
		return batchRecord{}
	}
	return t.records.At(offset)
}

// AppendRuns appends the runs that cover responses, which leave the leader now.
func (t *Timeline) AppendRuns(runs []Run, responses []api.Response, now host.Time) []Run {
	var record batchRecord
	for i := range responses {
		tag := responses[i].Tag
		if i > 0 && record.firstTag <= tag && tag <= record.lastTag {
			runs[len(runs)-1].ResponseCount++
			continue
		}
		record = t.findRecord(tag)
		run := Run{ResponseCount: 1}
		if record.lastTag != 0 {
			run.Micros = record.computeMicros(now)
		}
		runs = append(runs, run)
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
