package wal

import (
	"slices"

	"github.com/tervola/quorate/internal/api"
)

// Each start and each truncation leaves the rest of a segment unused, until startShrink has freed it. Those bytes hold no
// frames, so they do not count toward the retention, up to the size of maxUnusedSegmentCount segments. That limit keeps a
// node whose shrinks fail from filling its disk. See journal/bugs/f413-restart-shortens-the-log.md.
const maxUnusedSegmentCount = 8

// maxReleasedBytes bounds the released files that await their deletion, beyond those that new frames have displaced.
// The allocator prepares no spare until it has renamed them all, and a long backlog is deleted without pauses. Every
// node releases the log of an absent member at the same time, so either would delay commits.
const maxReleasedBytes = 512 << 20

func (l *Log) getMaxUnusedBytes() int64 { return maxUnusedSegmentCount * l.options.SegmentBytes }

// Trim implements storage.Log. It releases whole segments, never the tail, and does no I/O: after a
// crash the log may start earlier again.
func (l *Log) Trim(maxIndex uint64, retainBytes int64) (api.Position, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sealed := l.segments[:len(l.segments)-1]
	count, usedBytes, fileBytes := len(sealed), l.getTail().end, l.getTail().end
	for count > 0 &&
		(sealed[count-1].last.Index > maxIndex || max(usedBytes, fileBytes-l.getMaxUnusedBytes()) < retainBytes) {
		count--
		usedBytes += sealed[count].usedBytes
		fileBytes += sealed[count].fileBytes
	}
	allowedBytes := maxReleasedBytes + l.untrimmedBytes - l.allocator.estimateBacklogBytes()
	l.untrimmedBytes = 0
	for allowedCount, released := range sealed[:count] {
		if allowedBytes <= 0 {
			count = allowedCount
			break
		}
		allowedBytes -= released.fileBytes
	}
	l.allocator.releaseSegments(sealed[:count]...) // Even with none, it checks the free space.
	l.segments = slices.Delete(l.segments, 0, count)
	return l.segments[0].base, nil
}
