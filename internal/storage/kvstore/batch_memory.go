package kvstore

import (
	"sync/atomic"
	"time"
)

// Pebble keeps a large batch's memory as a memtable, and does not say when it has finished with it. A new allocation
// for each drain would cost more in page faults than the drain's other work. So all drains use the same memory: each
// waits until the previous batch is flushed, and until the reads that may have opened it have ended. That also bounds
// the write buffer to two generations and one batch, however slow the disk is.

// readPollInterval is the pause between two checks for the end of earlier reads.
const readPollInterval = time.Millisecond

// readTracker lets background work wait for the reads in progress, without delaying any read. Waiters share the
// changes of phase, so each waits for at most two reads in series. Every compaction adds a waiter, and a drain must not
// queue behind those. See journal/bugs/f408-drain-behind-pins.md.
type readTracker struct {
	// phase numbers the reads that begin now. It advances only once those of the previous phase have ended, so two
	// counts suffice.
	phase  atomic.Uint64
	counts [2]atomic.Int32
}

// beginRead returns the argument of endRead.
func (t *readTracker) beginRead() (phase uint64) {
	for {
		phase = t.phase.Load()
		t.counts[phase%2].Add(1)
		if t.phase.Load() == phase {
			return phase
		}
		t.endRead(phase)
	}
}

func (t *readTracker) endRead(phase uint64) { t.counts[phase%2].Add(-1) }

// waitForReads returns once the reads that began before the call have ended.
func (t *readTracker) waitForReads() {
	phase := t.phase.Load()
	t.waitForPreviousPhase(phase)
	t.phase.CompareAndSwap(phase, phase+1) // Another waiter may have advanced it.
	t.waitForPreviousPhase(phase + 1)
}

// waitForPreviousPhase returns once the reads before phase have ended. A later phase proves that too.
func (t *readTracker) waitForPreviousPhase(phase uint64) {
	for t.counts[(phase-1)%2].Load() > 0 && t.phase.Load() == phase {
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
