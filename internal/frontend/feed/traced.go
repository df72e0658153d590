package feed

import (
	"context"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sharedcall"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
)

// No failover loses an applied entry, except with two data nodes. One of them can commit alone, and its disk can roll back
// unnoticed. No frame says whether it has done so. So the feed then ends at the last traced index that the leader has reported.
// See journal/feed-majority.md.

// tracedStore is the Store that the feed reads. It is safe for concurrent use.
type tracedStore struct {
	Store
	feed *Feed
	// traced is the latest position that is known to outlast every failover. It is never nil.
	traced  atomic.Pointer[api.Position]
	queries sharedcall.Group
	// isQuerying says that GetApplied has started a query that has not ended.
	isQuerying atomic.Bool
}

// GetApplied returns the last applied position that no failover can lose. If the node has applied more, it asks the
// leader in the background, so a caller that polls sees the position advance.
func (s *tracedStore) GetApplied() api.Position {
	applied, traced := s.Store.GetApplied(), *s.traced.Load()
	if !traced.Less(applied) || !s.hasTwoDataNodes() {
		return applied
	}
	if s.isQuerying.CompareAndSwap(false, true) {
		go func() {
			defer s.isQuerying.Store(false)
			_ = s.queries.AwaitCall(context.Background(), s.fetchTraced) // checkLeader reports a missing leader.
		}()
	}
	return traced
}

// hasTwoDataNodes uses the control state of the last page or poll.
func (s *tracedStore) hasTwoDataNodes() bool {
	if tables := s.feed.tables.Load(); tables != nil {
		return tables.hasTwoDataNodes
	}
	return s.feed.getTables().hasTwoDataNodes
}

// refreshEnd makes GetApplied current, unless the leader takes longer than applyTimeout. It reports whether it has asked the
// leader, and got an answer.
func (s *tracedStore) refreshEnd(ctx context.Context) bool {
	if !s.feed.getTables().hasTwoDataNodes || !s.traced.Load().Less(s.Store.GetApplied()) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	return s.queries.AwaitCall(ctx, s.fetchTraced) == nil
}

// fetchTraced runs in s.queries.
func (s *tracedStore) fetchTraced() error {
	response, err := s.feed.cluster.Execute(context.Background(), &api.Request{Kind: api.KindPosition})
	if err != nil {
		return err
	}
	position := api.Position{Epoch: response.Version.Epoch, Index: api.DecodeTracedIndex(&response)}
	// Without the leader's epoch, the history would admit applied entries that the failover has discarded.
	if s.traced.Load().Less(position) && s.feed.cluster.GetState().History.Contains(position) {
		s.traced.Store(&position)
	}
	s.feed.markLeaderPosition(response.Version)
	return nil
}

// newBehindError returns the refusal of a feed that ends at end, before position.
func (s *tracedStore) newBehindError(position, end api.Position) *api.Error {
	if applied := s.Store.GetApplied(); applied.Less(position) || !s.hasTwoDataNodes() {
		return cursor.NewBehindError(position, end)
	}
	return api.Errorf(api.CodeRefused, "the feed waits until no failover can lose position %v", position).
		WithReason(api.ErrorCursorAhead)
}
