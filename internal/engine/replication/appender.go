package replication

import (
	"sync"
	"time"

	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
)

// The log's worker never waits for the engine's loop. While it writes one batch, the next is already in its queue,
// and the loop extends that batch with each new frame. The worker closes it when the running write returns. So the
// duration of a write sets the size of the next one.
//
// Writes do not overlap: at a crash at most one is unfinished, on which recovery's distinction between a torn append
// and damage depends. See journal/log-writer.md.

// appendBatch is the frames of one call of storage.Log.Append.
type appendBatch struct {
	frames []logentry.Frame
	// duration is set by the worker.
	duration time.Duration
}

// appender is the state that the loop shares with the log's worker.
type appender struct {
	// The loop owns these. The batchCount batches whose completion it has not seen hold Log.queued[:frameCount].
	batchCount, frameCount int
	// The worker owns writtenAt, the end of its last write.
	writtenAt host.Time

	mutex sync.Mutex
	// isWriting says that the worker has a closed batch to finish.
	isWriting bool
	// openBatch, if not nil, follows that batch. Only its frames may change.
	openBatch *appendBatch
	// failure is the error of a write. The later batches would leave a gap, so they fail too.
	failure error
}

// addFrames assigns the rest of queued to a batch. It returns that batch if it is new.
func (a *appender) addFrames(queued []logentry.Frame) *appendBatch {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	firstOffset := a.frameCount
	if a.batchCount == 0 {
		a.failure = nil
	} else if a.failure != nil {
		return nil
	}
	a.frameCount = len(queued)
	if a.openBatch != nil {
		a.openBatch.frames = queued[firstOffset-len(a.openBatch.frames):]
		return nil
	}
	batch := &appendBatch{frames: queued[firstOffset:]}
	if a.isWriting {
		a.openBatch = batch
	}
	a.isWriting = true
	a.batchCount++
	return batch
}

// writeBatch runs on the worker. It writes the closed batch, and closes the next one.
func (a *appender) writeBatch(batch *appendBatch, write func([]logentry.Frame) error) error {
	a.mutex.Lock()
	err := a.failure
	a.mutex.Unlock()
	if err == nil {
		err = write(batch.frames)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.failure = err
	a.isWriting = a.openBatch != nil
	a.openBatch = nil
	return err
}

// advanceAppend hands the new frames to the worker.
func (l *Log) advanceAppend(now host.Time) {
	a := &l.appender
	isTruncating := l.busySince != 0 && a.batchCount == 0
	if len(l.queued) == a.frameCount || isTruncating || now < l.retryAt {
		return
	}
	batch := a.addFrames(l.queued)
	if batch == nil {
		return
	}
	if l.busySince == 0 {
		l.busySince = now
	}
	var err error
	write := func() {
		startedAt := max(now, a.writtenAt)
		err = a.writeBatch(batch, l.disk.Append)
		a.writtenAt = l.host.Now()
		batch.duration = a.writtenAt - startedAt
	}
	l.host.Run(host.QueueLog, write, func() { l.finishAppend(batch, err) })
}

func (l *Log) finishAppend(batch *appendBatch, err error) {
	a := &l.appender
	a.batchCount--
	l.AppendDuration = batch.duration
	a.frameCount -= len(batch.frames)
	if l.finishChange("append to the log", err) {
		for i := range batch.frames {
			l.recordDurable(&batch.frames[i].Header, len(batch.frames[i].Data))
			l.queuedBytes -= len(batch.frames[i].Data)
		}
		l.queued = l.queued[len(batch.frames):]
		l.tail.evict(l.Durable.Index, l.options.TailBytes)
	}
	if a.batchCount > 0 {
		l.busySince = l.host.Now()
	}
}
