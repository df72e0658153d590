package replication

import (
	"errors"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// readAhead holds the next frames of one subscriber's backlog. The log files bypass the page cache, so with one read
// for each message a busy disk's latency would limit the catch-up, possibly to less than the write rate.
type readAhead struct {
	cache tail
	// nextIndex follows the last frame that was read.
	nextIndex uint64
	isReading bool
}

// readBacklog returns the next message's frames for target, or none while they are being read.
func (s *Sender) readBacklog(target *subscriber) []logentry.Frame {
	chunkBytes, lastIndex := target.flow.getChunkBytes(), s.getSendLimit(target)
	if s.log.tail.startsAtOrBefore(target.nextIndex) {
		target.readAhead = nil
		return s.log.tail.read(target.nextIndex, lastIndex, chunkBytes)
	}
	if target.readAhead == nil || target.readAhead.nextIndex < target.nextIndex {
		target.readAhead = &readAhead{nextIndex: target.nextIndex}
	}
	ahead, readBytes := target.readAhead, s.log.options.WindowBytes/2+1
	ahead.cache.evict(target.nextIndex-1, 0)
	if !ahead.isReading && ahead.cache.bytes < readBytes && !s.log.tail.startsAtOrBefore(ahead.nextIndex) {
		ahead.isReading = true
		s.readFrames(ahead.nextIndex, readBytes, ahead.addFrames)
	}
	return ahead.cache.read(target.nextIndex, lastIndex, chunkBytes)
}

func (r *readAhead) addFrames(frames []logentry.Frame) {
	r.isReading = false
	for _, frame := range frames {
		r.cache.push(frame)
		r.nextIndex = frame.LastIndex + 1
	}
}

// readFrames reads the log files on a worker. It calls done without frames if index has been trimmed.
func (s *Sender) readFrames(index uint64, maxBytes int, done func([]logentry.Frame)) {
	h := s.log.host
	var frames []logentry.Frame
	var err error
	h.Run(host.QueueBulk, func() { frames, err = s.log.disk.Read(index, maxBytes) }, func() {
		if s.subscribed == 0 || errors.Is(err, storage.ErrTrimmed) {
			done(nil)
		} else if host.CheckError(h, "read the log for a replica", err) {
			h.CountEvent("catch_up_from_disk")
			done(frames)
		}
	})
}
