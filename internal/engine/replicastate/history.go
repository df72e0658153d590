package replicastate

import (
	"sort"

	"github.com/tervola/quorate/internal/host"
)

const maxAppendRecords = 4096

// appendRecord says that the entries up to lastIndex that no earlier record covers were appended at time
// or later. totalBytes counts everything appended before them.
type appendRecord struct {
	lastIndex  uint64
	time       host.Time
	totalBytes int64
}

// appendHistory maps indexes to append times in bounded memory. Its resolution falls with age.
type appendHistory struct {
	records    []appendRecord
	totalBytes int64
	// firstIndex is the lastIndex of the first append.
	firstIndex uint64
}

func (h *appendHistory) add(now host.Time, lastIndex uint64, bytes int) {
	if len(h.records) == 0 {
		h.firstIndex = lastIndex
	}
	if len(h.records) == maxAppendRecords {
		h.coalesce(now)
	}
	h.records = append(h.records, appendRecord{lastIndex, now, h.totalBytes})
	h.totalBytes += int64(bytes)
}

// coalesce joins neighbours whose distance is under 1/64 of their age, which overstates no lag by more.
func (h *appendHistory) coalesce(now host.Time) {
	kept := h.records[:1]
	for _, record := range h.records[1:] {
		if last := &kept[len(kept)-1]; record.time-last.time <= (now-record.time)/64 {
			last.lastIndex = record.lastIndex
		} else {
			kept = append(kept, record)
		}
	}
	h.records = kept
}

// findAfter returns the record of the first entry above index. If there is none, its time is 0.
func (h *appendHistory) findAfter(index uint64) appendRecord {
	offset := sort.Search(len(h.records), func(i int) bool { return h.records[i].lastIndex > index })
	if offset == len(h.records) {
		return appendRecord{totalBytes: h.totalBytes}
	}
	return h.records[offset]
}

// findAppendTime returns when index was appended, or 0 if it precedes the end of the first append.
func (h *appendHistory) findAppendTime(index uint64) host.Time {
	if index == 0 || index < h.firstIndex {
		return 0
	}
	return h.findAfter(index - 1).time
}
