package eventloop

import (
	"github.com/tervola/quorate/internal/host"
)

// A replica reads a frame, writes it and confirms it, 2,000 times a second. Waking a worker for the write makes the
// runtime wake a second thread, although the reader is about to block. On a disk with a protected cache, that costs more
// than the write. So a borrowed owner only queues a write, and raises a signal. Unless another thread is polling the
// network, its own thread finds that signal when it looks for the next frame, and writes.
//
// No thread polls the network during such a write, so the previous one must have taken less than maxBorrowedTime. If the
// disk stalls all the same, the runtime polls after 10 ms. The reader could write without a signal, but that stall would
// then stop its link. See journal/log-write-without-wakeup.md.

// runLogTask is called by the owner.
func (l *Loop) runLogTask(t task) {
	pool := &l.pools[host.QueueLog]
	if l.owner.isBorrowed && l.isLogPrompt.Load() {
		pool.queueTask(t)
		l.logSignal.Raise()
		l.owner.hasQueuedWrite = true
	} else {
		pool.submitTask(t)
	}
}

// startQueuedWrite precedes each pass, because an owner that makes another pass has not blocked.
func (l *Loop) startQueuedWrite() {
	if l.owner.hasQueuedWrite {
		l.owner.hasQueuedWrite = false
		l.pools[host.QueueLog].startWorker()
	}
}

func (l *Loop) watchLogSignal() {
	for l.logSignal.Wait() {
		l.pools[host.QueueLog].runQueued()
	}
}
