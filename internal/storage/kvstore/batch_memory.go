package kvstore

import (
	"sync"
	"sync/atomic"
	"time"
)

// Pebble keeps a large batch's memory as a memtable, and does not say when it has finished with it. A new allocation
// for each drain would cost more in page faults than the drain's other work. So all drains use the same memory: each
// waits until the previous batch is flushed, and until the reads that may have opened it have ended. That also bounds
// the write buffer to two generations and one batch, however slow the disk is.

// readPollInterval is the pause between two checks for the end of earlier reads.
const readPollInterval = time.Millisecond

// readTracker lets background work wait for the reads in progress, without delaying any read.
type readTracker struct {
	// waitMutex admits one waiter at a time, because a phase may be reused only once its reads have ended.
	waitMutex sync.Mutex
	// phase, 0 or 1, selects the count of the reads that begin now.
	phase  atomic.Uint32
	counts [2]atomic.Int32
}

// beginRead returns the argument of endRead.
func (t *readTracker) beginRead() (phase uint32) {
	for {
		phase = t.phase.Load()
		t.counts[phase].Add(1)
		if t.phase.Load() == phase {
			return phase
		}
		t.endRead(phase)
	}
}

func (t *readTracker) endRead(phase uint32) { t.counts[phase].Add(-1) }

// waitForReads returns once the reads that began before the call have ended.
func (t *readTracker) waitForReads() {
	t.waitMutex.Lock()
	defer t.waitMutex.Unlock()
	phase := t.phase.Load()
	t.phase.Store(1 - phase)
	for t.counts[phase].Load() > 0 {
		time.Sleep(readPollInterval)
	}
}

// batchMemory is the memory of the last batch that the write buffer gave to Pebble.
type batchMemory struct {
	memory []byte
	reads  *readTracker
	// flushed is closed once that batch is flushed. It is nil before the first.
	flushed <-chan struct{}
}

// reuseMemory waits until Pebble has finished with the last batch, and returns more than minBytes for the next.
func (m *batchMemory) reuseMemory(minBytes int) []byte {
	if m.flushed != nil {
		<-m.flushed
	}
	m.reads.waitForReads()
	minBytes += pageBytes
	if len(m.memory) < minBytes || minBytes < len(m.memory)/(2*idleMemoryDivisor) {
		m.releaseMemory()
		m.memory = mapMemory(2 * minBytes) // Only the part that is used becomes resident.
	}
	// Pebble evicts as many bytes from its block cache as the batch has capacity.
	return m.memory[:minBytes:minBytes]
}

// releaseMemory requires that Pebble has finished with the last batch, or is closed.
func (m *batchMemory) releaseMemory() {
	if m.memory != nil {
		unmapMemory(m.memory)
		m.memory = nil
	}
}
