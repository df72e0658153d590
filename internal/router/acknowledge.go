package router

import (
	"context"
	"sync"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// A named partition that is at the end of the log gets its pages from a watch, so it needs a node only to save its cursor.
// The cursors of one consumer and group that arrive during a save go into the next one, which is one command and one
// transaction. See journal/feed-partition-groups.md.

type acknowledgementKey struct {
	group    watchKey
	consumer string
}

// acknowledgementBatch is guarded by acknowledgementSet.mutex until it is sent.
type acknowledgementBatch struct {
	request api.ChangesRequest
	// ended is closed after err has been set.
	ended chan struct{}
	err   error
}

type acknowledgementSet struct {
	mutex sync.Mutex
	// nextBatches has an entry, which may be nil, exactly while sendBatches runs for its key.
	nextBatches map[acknowledgementKey]*acknowledgementBatch
}

// addCursor returns the batch that has position, or nil if that has another cursor of the partition. The caller starts
// sendBatches if isFirst is set.
func (s *acknowledgementSet) addCursor(
	key acknowledgementKey, offset int, position api.Position,
) (batch *acknowledgementBatch, isFirst bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.nextBatches == nil {
		s.nextBatches = map[acknowledgementKey]*acknowledgementBatch{}
	}
	batch, isSending := s.nextBatches[key]
	if batch == nil {
		batch = &acknowledgementBatch{ended: make(chan struct{}), request: api.ChangesRequest{
			Consumer: key.consumer, Table: key.group.table, Partition: key.group.partition, Limit: 1,
			Acknowledged: new([api.PartitionGroupSize]api.Position),
		}}
		s.nextBatches[key] = batch
	}
	request := &batch.request
	if request.PartitionMask>>offset&1 != 0 && request.Acknowledged[offset] != position {
		return nil, false
	}
	request.PartitionMask |= 1 << offset
	request.Acknowledged[offset] = position
	if request.After.Less(position) {
		request.After = position
	}
	return batch, !isSending
}

// takeBatch returns nil when sendBatches must end.
func (s *acknowledgementSet) takeBatch(key acknowledgementKey) *acknowledgementBatch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	batch := s.nextBatches[key]
	if s.nextBatches[key] = nil; batch == nil {
		delete(s.nextBatches, key)
	}
	return batch
}

// saveCursor reports whether position is now the cursor of consumer's partition. If it is not, and there is no error, the
// consumer sends its own command: its saved cursor may be later, or it may not exist yet.
func (f *feed) saveCursor(ctx context.Context, key watchKey, consumer string, position api.Position) (isSaved bool, err error) {
	groupKey, offset := key.splitGroup()
	batchKey := acknowledgementKey{groupKey, consumer}
	batch, isFirst := f.acknowledgements.addCursor(batchKey, offset, position)
	if batch == nil {
		return false, nil
	}
	if isFirst {
		go f.sendBatches(batchKey, fairshare.GetOwner(ctx))
	}
	select {
	case <-batch.ended:
	case <-ctx.Done():
		return false, describeRelayError(context.Cause(ctx))
	}
	if isCursorError(batch.err) {
		return false, nil
	}
	return batch.err == nil, batch.err
}

func (f *feed) sendBatches(key acknowledgementKey, owner fairshare.Owner) {
	l := key.group.login
	ctx := fairshare.WithOwner(l.ctx, owner)
	for batch := f.acknowledgements.takeBatch(key); batch != nil; batch = f.acknowledgements.takeBatch(key) {
		_, batch.err = f.fetchInSlot(ctx, l, batch.request)
		close(batch.ended)
	}
}
