package kvstore

import (
	"errors"
	"slices"
	"sync"
)

// A snapshot begins as a state of the write buffer over a snapshot of Pebble. A digest or a backup may keep it for
// hours, and each would keep up to two generations in memory. So the drain of a generation stops at the state of each
// open snapshot, and gives it a snapshot of Pebble alone, which then has the same contents.

// snapshotContents is what a bufferSnapshot reads.
type snapshotContents struct {
	// state is acquired. Its view is empty if base has everything.
	state bufferState
	base  snapshotReader
	// referenceCount is guarded by bufferSnapshot.mutex.
	referenceCount int
}

func newSnapshotContents(state bufferState, base snapshotReader) *snapshotContents {
	return &snapshotContents{state: state, base: base, referenceCount: 1}
}

// releaseReference requires bufferSnapshot.mutex.
func (c *snapshotContents) releaseReference() error {
	c.referenceCount--
	if c.referenceCount > 0 {
		return nil
	}
	c.state.view.release()
	return c.base.close()
}

// bufferSnapshot implements snapshotReader.
type bufferSnapshot struct {
	// drainedState is the snapshot's state of the generation that was active.
	drainedState *generationState

	mutex sync.Mutex
	// contents is nil once the snapshot is closed. It has one reference, and one for each read in progress.
	contents *snapshotContents
}

func (w *writeBuffer) newSnapshot() snapshotReader {
	w.viewMutex.Lock()
	defer w.viewMutex.Unlock()
	state := w.acquireView().getState()
	created := &bufferSnapshot{
		drainedState: state.states[0], contents: newSnapshotContents(state, w.separated.newSnapshot(w.pebbleDatabase)),
	}
	active := state.view[0]
	active.snapshots = append(slices.DeleteFunc(active.snapshots, (*bufferSnapshot).isClosed), created)
	return created
}

func (s *bufferSnapshot) useContents(use func(contents *snapshotContents) error) error {
	s.mutex.Lock()
	contents := s.contents
	contents.referenceCount++
	s.mutex.Unlock()
	err := use(contents)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return errors.Join(err, contents.releaseReference())
}

func (s *bufferSnapshot) get(key []byte, visit func(value []byte) error) error {
	return s.useContents(func(contents *snapshotContents) error {
		return contents.state.get(contents.base, key, visit)
	})
}

func (s *bufferSnapshot) scan(keys span, order direction, visit func(key, value []byte) error) error {
	return s.useContents(func(contents *snapshotContents) error {
		base := contents.state.maskBase(contents.base)
		return scanRuns(contents.state.listRuns(keys), base, func() bool { return true }, keys, order, visit)
	})
}

// replaceContents releases the snapshot's generations. It takes ownership of base, which has the same contents.
func (s *bufferSnapshot) replaceContents(base snapshotReader) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	replaced := s.contents
	if replaced == nil {
		return base.close()
	}
	s.contents = newSnapshotContents(bufferState{view: new(bufferView)}, base)
	return replaced.releaseReference()
}

func (s *bufferSnapshot) isClosed() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.contents == nil
}

func (s *bufferSnapshot) close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	closed := s.contents
	s.contents = nil
	return closed.releaseReference()
}
