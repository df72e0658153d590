package feed

import (
	"context"
	"sync/atomic"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sharedcall"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
)

// With an odd number of data nodes, an entry is applied only once a majority has it. With an even number, exactly half of
// them can commit, and no frame says whether they have. So the feed then ends where the leader has last reported a majority.
// See journal/feed-majority.md.

// majorityStore is the Store that the feed reads. It is safe for concurrent use.
type majorityStore struct {
	Store
	feed *Feed
	// majority is the latest position that a majority is known to have. It is never nil.
	majority atomic.Pointer[api.Position]
	queries  sharedcall.Group
	// isQuerying says that GetApplied has started a query that has not ended.
	isQuerying atomic.Bool
}

// GetApplied returns the last applied position that a majority is known to have. If the node has applied more, it asks the
// leader in the background, so a caller that polls sees the position advance.
func (s *majorityStore) GetApplied() api.Position {
	applied, majority := s.Store.GetApplied(), *s.majority.Load()
	if !majority.Less(applied) || !s.mayCommitOnHalf() {
		return applied
	}
	if s.isQuerying.CompareAndSwap(false, true) {
		go func() {
			defer s.isQuerying.Store(false)
			_ = s.queries.AwaitCall(context.Background(), s.fetchMajority) // checkLeader reports a missing leader.
		}()
	}
	return majority
}

// mayCommitOnHalf uses the control state of the last page or poll.
func (s *majorityStore) mayCommitOnHalf() bool {
	if tables := s.feed.tables.Load(); tables != nil {
		return tables.mayCommitOnHalf
	}
	return s.feed.getTables().mayCommitOnHalf
}

// refreshEnd makes GetApplied current, unless the leader takes longer than applyTimeout.
func (s *majorityStore) refreshEnd(ctx context.Context) {
	if s.feed.getTables().mayCommitOnHalf && s.majority.Load().Less(s.Store.GetApplied()) {
		ctx, cancel := context.WithTimeout(ctx, applyTimeout)
		defer cancel()
		_ = s.queries.AwaitCall(ctx, s.fetchMajority) // The page then has what is known to be on a majority.
	}
}

// fetchMajority runs in s.queries.
func (s *majorityStore) fetchMajority() error {
	response, err := s.feed.cluster.Execute(context.Background(), &api.Request{Kind: api.KindPosition})
	position := api.Position{Epoch: response.Version.Epoch, Index: api.DecodeLogEnds(&response).MajorityIndex}
	// Without the leader's epoch, the history would admit applied entries that the failover has discarded.
	if err == nil && s.majority.Load().Less(position) && s.feed.cluster.GetState().History.Contains(position) {
		s.majority.Store(&position)
	}
	return err
}

// newBehindError returns the refusal of a feed that ends at end, before position.
func (s *majorityStore) newBehindError(position, end api.Position) *api.Error {
	if applied := s.Store.GetApplied(); applied.Less(position) || !s.mayCommitOnHalf() {
		return cursor.NewBehindError(position, end)
	}
	return api.Errorf(api.CodeRefused, "the feed waits until a majority of the data nodes has position %v", position).
		WithReason(api.ErrorCursorAhead)
}
