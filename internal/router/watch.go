package router

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

const (
	// watchBlock is the BLOCK of a watch's commands. Each reply moves its cursor, so the log is not trimmed past it.
	watchBlock = time.Second
	// Below minUnfetchedBlock a consumer fetches a page first: its own latest write may reach a watch later.
	minUnfetchedBlock = 500 * time.Millisecond
	// endCursorLifetime is how often watchSet.endCursors is emptied.
	endCursorLifetime = 10 * time.Second
)

type watchKey struct {
	login *login
	// table is empty for every table.
	table     string
	partition api.Partition
}

// watch waits at a node for the first change after start, for all blocked consumers of one user, table and partition.
type watch struct {
	start api.Position
	// ended is closed after err and page have been set. page is empty if it was large, so no consumer that waits for
	// its turn keeps one in memory.
	ended chan struct{}
	err   error
	page  api.ChangesPage

	// watchSet.mutex guards these. The table has no change in (start, idleThrough].
	idleThrough   api.Position
	consumerCount int
}

// watchSet holds the watches that have not ended.
type watchSet struct {
	mutex   sync.Mutex
	watches map[watchKey]*watch
	// endCursors holds the Next of each key's last page, if that was small and has reached the end of the log. A consumer
	// that returns with it starts a watch at once, and so needs one command at a node for each page instead of two.
	endCursors map[watchKey]api.Position
}

// recordEndCursor takes a page that a node has returned for request.
func (s *watchSet) recordEndCursor(key watchKey, request *api.ChangesRequest, page *api.ChangesPage) {
	if len(page.Changes) >= request.Limit || page.EstimateSize() > api.SmallPageBytes {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.endCursors == nil {
		s.endCursors = map[watchKey]api.Position{}
		time.AfterFunc(endCursorLifetime, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.endCursors = nil
		})
	}
	s.endCursors[key] = page.Next
}

func (s *watchSet) isEndCursor(key watchKey, after api.Position) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	endCursor, exists := s.endCursors[key]
	return exists && endCursor == after
}

// joinCoveringWatch returns a watch that has passed after, and so proves it to be a valid cursor, or nil.
func (s *watchSet) joinCoveringWatch(key watchKey, after api.Position) *watch {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.watches[key]
	if w == nil {
		return nil
	}
	isInOneEpoch := w.start.Epoch == w.idleThrough.Epoch
	isCovered := after == w.idleThrough || (isInOneEpoch && !after.Less(w.start) && after.Less(w.idleThrough))
	if !isCovered {
		return nil
	}
	w.consumerCount++
	return w
}

// joinWatch takes a cursor that a node has returned. It returns nil if key's watch has started later.
func (f *feed) joinWatch(key watchKey, after api.Position) *watch {
	s := &f.watches
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.watches[key]
	if w == nil {
		if s.watches == nil {
			s.watches = map[watchKey]*watch{}
		}
		w = &watch{start: after, idleThrough: after, ended: make(chan struct{})}
		s.watches[key] = w
		go f.runWatch(key, w)
	}
	if after.Less(w.start) {
		return nil
	}
	w.consumerCount++
	return w
}

func (f *feed) runWatch(key watchKey, w *watch) {
	ctx := fairshare.WithOwner(key.login.ctx, fairshare.Owner{User: key.login.credentials.user})
	ctx, turn := fairshare.WithTurn(ctx, f.discardQueue)
	request := api.ChangesRequest{After: w.start, Table: key.table, Partition: key.partition, Limit: api.DefaultPageLimit, Block: watchBlock}
	for hasEnded := false; !hasEnded; {
		page, err := f.fetchPage(ctx, key.login, request)
		turn.Release()
		if err == nil {
			f.watches.recordEndCursor(key, &request, &page)
		}
		hasEnded = f.watches.advanceWatch(key, page, err)
		request.After = page.Next
	}
}

// advanceWatch takes a reply to the command of key's watch, and reports whether that has ended.
func (s *watchSet) advanceWatch(key watchKey, page api.ChangesPage, err error) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.watches[key]
	switch {
	case err != nil:
		w.err = err
	case len(page.Changes) == 0:
		w.idleThrough = page.Next
		if w.consumerCount > 0 {
			return false
		}
	default:
		// The entry before a write is of the same epoch, since each epoch starts with one that is no write.
		w.idleThrough = page.Changes[0].Position
		w.idleThrough.Index--
		if page.EstimateSize() <= api.SmallPageBytes {
			w.page = page
		}
	}
	delete(s.watches, key)
	close(w.ended)
	return true
}

// waitForPage leaves w when it or ctx ends. After an empty page, the consumer fetches from its Next.
func (s *watchSet) waitForPage(ctx context.Context, w *watch, request api.ChangesRequest) (api.ChangesPage, error) {
	select {
	case <-w.ended:
	case <-ctx.Done():
	}
	background.Yield()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.consumerCount--
	if failure, _ := errors.AsType[*api.Error](w.err); failure != nil && failure.Code == api.CodeErr &&
		w.idleThrough.Less(request.After) {
		return api.ChangesPage{Next: request.After}, nil // The error is of an earlier cursor, perhaps of a dropped table.
	}
	if request.After.Less(w.idleThrough) {
		request.After = w.idleThrough
	}
	return selectChanges(w.page, request), w.err
}

// selectChanges returns the part of page that request asks for. page has every change from request.After to its Next.
func selectChanges(page api.ChangesPage, request api.ChangesRequest) api.ChangesPage {
	first := slices.IndexFunc(page.Changes, func(change api.Change) bool { return request.After.Less(change.Position) })
	if first < 0 {
		return api.ChangesPage{Next: request.After}
	}
	page.Changes = page.Changes[first:]
	for end := request.Limit; end < len(page.Changes); end++ {
		if last := page.Changes[end-1].Position; page.Changes[end].Position != last {
			return api.ChangesPage{Changes: page.Changes[:end], Next: last}
		}
	}
	return page
}
