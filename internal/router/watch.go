package router

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/background"
	"github.com/tervola/quorate/internal/flow/fairshare"
)

// A watch is the router's cursor at the end of the log, for all consumers of one user, table and partition. One blocked
// command at a node advances the watches of up to api.PartitionGroupSize partitions; see watchgroup.go. So a watch may get
// changes while its consumer is processing the previous page, and buffers them.

const (
	// Below minUnfetchedBlock a consumer fetches a page first: its own latest write may reach a watch later.
	minUnfetchedBlock = 500 * time.Millisecond
	// watchLifetime is how long a watch outlasts its last consumer.
	watchLifetime = 2 * watchBlock
	// watchBufferBytes bounds the changes of all watches. Each has at most api.SmallPageBytes.
	watchBufferBytes = 32 << 20
)

type watchKey struct {
	login *login
	// table is empty for every table.
	table     string
	partition api.Partition
}

// splitGroup returns the key of the first partition of k's group, and the offset of k from that.
func (k watchKey) splitGroup() (groupKey watchKey, offset int) {
	offset = k.partition.Index % api.PartitionGroupSize
	k.partition.Index -= offset
	return k, offset
}

// watch is guarded by watchSet.mutex.
type watch struct {
	// buffered holds every change in (start, through]. It is empty while a consumer waits. It is also empty while no
	// command is running, because only a command learns that the table or the user's right is gone.
	start, through api.Position
	buffered       []api.Change
	bufferedBytes  int
	// wait is nil or has not ended.
	wait *changeWait
	// commandCount counts the running commands that select the watch.
	commandCount int
	usedAt       time.Time
}

func (w *watch) hasConsumers() bool { return w.wait != nil && w.wait.consumerCount > 0 }

func (w *watch) isExpired(now time.Time) bool {
	return !w.hasConsumers() && now.Sub(w.usedAt) >= watchLifetime
}

// coversCursor reports whether w has passed after, and so proves it to be a valid cursor. w may be nil.
func (w *watch) coversCursor(after api.Position) bool {
	return w != nil && (after == w.start || after == w.through ||
		(w.start.Epoch == w.through.Epoch && w.start.Less(after) && after.Less(w.through)))
}

func (w *watch) endWait() {
	if w.wait != nil {
		close(w.wait.ended)
		w.wait = nil
	}
}

// changeWait is shared by the consumers that are blocked on one watch.
type changeWait struct {
	// ended is closed after err and page have been set. page is empty if it was large, so no consumer that waits for
	// its turn keeps one in memory.
	ended chan struct{}
	err   error
	page  api.ChangesPage

	// watchSet.mutex guards these. No change lies between a consumer's cursor and idleThrough.
	idleThrough   api.Position
	consumerCount int
}

// watchSet holds the router's watches.
type watchSet struct {
	bufferBudget fairshare.Budget
	mutex        sync.Mutex
	// removeExpiredWatches is scheduled exactly while groups is not nil.
	groups map[watchKey]*watchGroup
}

// findWatch requires the mutex.
func (s *watchSet) findWatch(key watchKey) *watch {
	groupKey, offset := key.splitGroup()
	if group := s.groups[groupKey]; group != nil {
		return group.watches[offset]
	}
	return nil
}

func (s *watchSet) coversCursor(key watchKey, after api.Position) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.findWatch(key).coversCursor(after)
}

// ensureWatch takes a cursor that a node has returned, and starts key's watch there unless that is in use. It requires
// the mutex.
func (s *watchSet) ensureWatch(key watchKey, after api.Position) *watch {
	if s.groups == nil {
		s.groups = map[watchKey]*watchGroup{}
		time.AfterFunc(watchLifetime, s.removeExpiredWatches)
	}
	groupKey, offset := key.splitGroup()
	group := s.groups[groupKey]
	if group == nil {
		group = &watchGroup{key: groupKey, owner: fairshare.Owner{User: key.login.credentials.user}}
		s.groups[groupKey] = group
	}
	w := group.watches[offset]
	if w == nil || w.commandCount == 0 {
		w = &watch{start: after, through: after}
		group.watches[offset] = w
	} else if !w.hasConsumers() && w.through.Less(after) {
		s.takeBuffered(group, w)
		w.start, w.through = after, after
	}
	w.usedAt = time.Now()
	return w
}

// recordEndCursor takes a page that a node has returned for request. If that is small and has reached the end of the log,
// its consumer needs no fetch when it returns.
func (s *watchSet) recordEndCursor(key watchKey, request *api.ChangesRequest, page *api.ChangesPage) {
	if len(page.Changes) < request.Limit && page.EstimateSize() <= api.SmallPageBytes {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.ensureWatch(key, page.Next)
	}
}

func (s *watchSet) removeExpiredWatches() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	for key, group := range s.groups {
		for offset, w := range &group.watches {
			if w != nil && w.commandCount == 0 && w.isExpired(now) {
				group.watches[offset] = nil
			}
		}
		if group.watches == (groupWatches{}) {
			delete(s.groups, key)
		}
	}
	if len(s.groups) == 0 {
		s.groups = nil
	} else {
		time.AfterFunc(watchLifetime, s.removeExpiredWatches)
	}
}

// addWaiter returns nil if key's watch cannot serve after. isFromNode says that a node has returned that cursor. The
// caller runs command, unless it is nil.
func (s *watchSet) addWaiter(key watchKey, after api.Position, isFromNode bool) (wait *changeWait, command *watchCommand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w := s.findWatch(key)
	if isFromNode {
		w = s.ensureWatch(key, after)
	} else if !w.coversCursor(after) {
		return nil, nil
	}
	if after.Less(w.start) {
		return nil, nil
	}
	groupKey, _ := key.splitGroup()
	group := s.groups[groupKey]
	if w.usedAt = time.Now(); !w.hasConsumers() {
		w.wait = &changeWait{ended: make(chan struct{}), idleThrough: w.through}
	}
	wait = w.wait
	wait.consumerCount++
	if changes := s.takeBuffered(group, w); len(changes) > 0 {
		w.start = changes[len(changes)-1].Position
		if after.Less(w.start) {
			wait.page, wait.idleThrough = api.ChangesPage{Changes: changes, Next: w.through}, after
			w.endWait()
		}
	}
	if w.commandCount == 0 {
		command = group.newCommand(func(other *watch) bool { return other.commandCount == 0 })
	}
	return wait, command
}

// takeBuffered empties the buffer of w. The caller then moves w.start or w.through.
func (s *watchSet) takeBuffered(group *watchGroup, w *watch) []api.Change {
	changes := w.buffered
	if len(changes) > 0 {
		s.bufferBudget.Release(group.owner, w.bufferedBytes)
		w.buffered, w.bufferedBytes = nil, 0
	}
	return changes
}

// advanceWatch takes a page with every change of w's partition from w.through, or earlier, to its Next. It reports false
// if they are too large for w, whose consumers then fetch them.
func (s *watchSet) advanceWatch(group *watchGroup, w *watch, page api.ChangesPage) bool {
	if !w.through.Less(page.Next) {
		return true
	}
	page.Changes = slices.DeleteFunc(page.Changes, func(change api.Change) bool { return !w.through.Less(change.Position) })
	w.through = page.Next
	switch size := page.EstimateSize(); {
	case len(page.Changes) == 0:
		if w.wait != nil {
			w.wait.idleThrough = page.Next
		}
	case w.hasConsumers():
		// The entry before a write is of the same epoch, since each epoch starts with one that is no write.
		w.wait.idleThrough = page.Changes[0].Position
		w.wait.idleThrough.Index--
		if size > api.SmallPageBytes {
			return false
		}
		w.wait.page, w.start = page, page.Next
		w.endWait()
	case w.bufferedBytes+size > api.SmallPageBytes || !s.bufferBudget.TryAcquire(group.owner, size, 0):
		return false
	default:
		w.buffered = append(w.buffered, page.Changes...)
		w.bufferedBytes += size
	}
	return true
}

// waitForPage leaves w when it or ctx ends. After an empty page, the consumer fetches from its Next.
func (s *watchSet) waitForPage(ctx context.Context, w *changeWait, request api.ChangesRequest) (api.ChangesPage, error) {
	select {
	case <-w.ended:
	case <-ctx.Done():
	}
	background.Yield()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	w.consumerCount--
	if isCursorError(w.err) && w.idleThrough.Less(request.After) {
		return api.ChangesPage{Next: request.After}, nil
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
