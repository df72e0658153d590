// Package feed serves CHANGES from a node's own log, and from the archive before that log. It serves the applied entries that
// no failover can lose. Those are the same on every node, so a cursor stays valid across nodes and
// failovers. See journal/change-feed.md and journal/feed-at-scale.md.
package feed

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/feed/consumers"
	"github.com/tervola/quorate/internal/frontend/feed/cursor"
	"github.com/tervola/quorate/internal/storage"
)

const (
	// maxBacklogReads bounds the cores and the memory that consumers who are behind take from the commit path.
	maxBacklogReads = 2
	pollInterval    = 10 * time.Millisecond
	// applyTimeout bounds the wait for the node to apply writes that a client may already know of.
	applyTimeout = 500 * time.Millisecond
	// scanTimeout ends a page whose changes are far apart in the log, well before a client's timeout would discard the work.
	scanTimeout = 500 * time.Millisecond
)

// Log is the part of storage.Log that the feed reads.
type Log interface {
	LoadState(afterIndex uint64) (storage.LogState, error)
	Read(index uint64, maxBytes int) ([]logentry.Frame, error)
}

// Effects says which logged writes had no effect.
type Effects interface {
	ListAborted(firstIndex, lastIndex uint64) ([]uint64, error)
	ListSuperseded(index uint64) ([]uint32, error)
}

// Store is the part of kvstore.Store that describes the applied log.
type Store interface {
	Effects
	GetAppliedMillis() int64
	GetApplied() api.Position
	GetNextTable() api.TableID
	IsDropped(table api.TableID) bool
	GetLastWriteIndex(table *api.TableID) uint64
}

// Cluster gives access to the control state, the write leader and the dictionaries.
type Cluster interface {
	consumers.Cluster
	DecodeValue(stored []byte) ([]byte, *api.Error)
	// ReportReadFailure takes an error of the log or the store. The client does not get it, since it may name files.
	ReportReadFailure(err error)
}

// Feed implements nodebackend.Feed.
type Feed struct {
	log       Log
	store     *tracedStore
	cluster   Cluster
	consumers *consumers.Registry
	// archiveReader is nil without an archive.
	archiveReader *archiveReader
	// liveReadMutex admits one reader to the end of the log, so each frame is decoded once.
	liveReadMutex    sync.Mutex
	backlogReadSlots fairshare.Queue
	lagMark          lagMark
	cache            chunkCache
	tables           atomic.Pointer[tableIndex]
	unappliedScan    unappliedScan
	waitSet          waitSet
	// failureReports limits the calls of Cluster.ReportReadFailure.
	failureReports rate.Sometimes
	accessTimeout  time.Duration
	pageCount      atomic.Uint64
}

// Stats describes a Feed for the metrics.
type Stats struct {
	// PageCount counts the calls of ReadChanges that have ended. BacklogChunkCount counts the reads of the log for
	// consumers that were behind.
	PageCount, BacklogChunkCount uint64
	CachedBytes                  int
}

// GetStats is safe for concurrent use.
func (f *Feed) GetStats() Stats {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	live, backlog := &f.cache.queues[tierLive], &f.cache.queues[tierBacklog]
	return Stats{f.pageCount.Load(), backlog.addedCount, live.byteCount + backlog.byteCount}
}

// New returns a Feed.
func New(log Log, store Store, cluster Cluster) *Feed {
	limited := &tracedStore{Store: store}
	limited.traced.Store(new(api.Position))
	limited.feed = &Feed{
		log: log, store: limited, cluster: cluster, consumers: consumers.NewRegistry(cluster),
		backlogReadSlots: fairshare.Queue{SlotCount: maxBacklogReads}, cache: chunkCache{store: limited, maxBytes: DefaultCacheBytes},
		failureReports: rate.Sometimes{Interval: time.Second},
	}
	return limited.feed
}

// SetArchive makes the feed read source for cursors that precede the log. Call it before ReadChanges.
func (f *Feed) SetArchive(source Archive) {
	f.archiveReader = &archiveReader{archive: source, downloadSlot: fairshare.Queue{SlotCount: 1}}
}

// SetCacheBytes bounds the decoded frames. Call it before ReadChanges.
func (f *Feed) SetCacheBytes(maxBytes int) { f.cache.maxBytes = maxBytes }

// SetAccessTimeout bounds how long a node that is behind serves pages with changes. The default of 0 is no limit.
// Call it before ReadChanges.
func (f *Feed) SetAccessTimeout(timeout time.Duration) { f.accessTimeout = timeout }

// ReadChanges implements nodebackend.Feed. A page that is not full may end before the log does, but its Next then follows
// the cursor.
// Pages share their keys and values, so the caller must not modify them. A page takes ctx's fairshare.Turn before it
// grows beyond api.SmallPageBytes.
func (f *Feed) ReadChanges(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	page, err := f.readPage(ctx, request)
	f.pageCount.Add(1)
	return page, f.reportDiskError(err, page.Next)
}

// reportDiskError returns err, or the client's error for a diskError after position.
func (f *Feed) reportDiskError(err error, position api.Position) error {
	if failure, isDiskError := errors.AsType[diskError](err); isDiskError {
		f.failureReports.Do(func() { f.cluster.ReportReadFailure(failure.error) })
		return cursor.NewReadError(position)
	}
	return err
}

func (f *Feed) readPage(ctx context.Context, request api.ChangesRequest) (api.ChangesPage, error) {
	blockDeadline := time.Now().Add(request.Block)
	hasReachedLeader := f.store.refreshEnd(ctx)
	if request.Acknowledged != nil {
		return api.ChangesPage{Next: request.After}, f.advancePartitions(ctx, &request)
	}
	var err error
	if request.After, err = f.findStart(ctx, &request); err != nil {
		return api.ChangesPage{}, err
	}
	reader := pageReader{Feed: f, request: request, page: api.ChangesPage{Next: request.After}}
	reader.turn, reader.hasReachedLeader = fairshare.GetTurn(ctx), hasReachedLeader
	table := f.getTables().findTable(request.Table)
	if request.After == (api.Position{}) {
		// A short page must not end among the writes of an earlier table of that name.
		if reader.page.Next, err = f.skipReplacedTable(ctx, request.After, request.Table); err != nil {
			return api.ChangesPage{}, err
		}
	}
	err = f.reportDiskError(reader.fillPage(ctx, blockDeadline), reader.page.Next)
	if cursor.IsTrimmed(err) && reader.page.Next != request.After {
		err = nil // The next command gets the error. Other nodes may have its cursor, but not this page's start.
	}
	if err == nil && len(reader.page.Changes) > 0 {
		err = f.checkLagDuration(ctx)
	}
	if err == nil {
		err = reader.checkNextCursor(ctx, table)
	}
	return reader.page, err
}

func (r *pageReader) fillPage(ctx context.Context, blockDeadline time.Time) (err error) {
	if err := r.readApplied(ctx); err != nil || r.isFull() {
		return err
	}
	request := &r.request
	if !r.hasTimedOut && (len(r.page.Changes) > 0 || request.Block < applyTimeout) {
		err = r.readLatestWrites(ctx)
	}
	if err == nil && len(r.page.Changes) == 0 && request.Block > 0 {
		err = r.waitForChanges(ctx, blockDeadline)
	}
	if applied := r.store.GetApplied(); err == nil &&
		(applied.Index < request.After.Index || applied.Epoch < request.After.Epoch) {
		err = r.store.newBehindError(request.After, applied)
	}
	switch {
	case err != nil || len(r.page.Changes) > 0:
		return err
	case r.hasReachedLeader && request.Block == 0:
		return r.checkLagMark()
	case r.page.Next == request.After:
		return r.checkLeader(ctx)
	default:
		return r.checkLag(ctx)
	}
}

// findLatestWrite sets latestIndex and latestFoundAt, unless they are set.
func (r *pageReader) findLatestWrite() (err error) {
	if r.latestFoundAt.IsZero() {
		r.latestIndex, err = r.findLastUnappliedWrite()
		r.latestFoundAt = time.Now()
	}
	return err
}

// readLatestWrites waits for what is logged but not applied. Apply follows the acknowledgement, so that may include
// the client's own latest write.
func (r *pageReader) readLatestWrites(ctx context.Context) error {
	if err := r.findLatestWrite(); err != nil {
		return err
	}
	index := max(r.latestIndex, r.request.After.Index)
	// The interval grows, so that a cursor from the future costs few wakeups. A longer first one makes the pages of a
	// blocking consumer fewer, but a command without BLOCK may hold one of a router's few slots.
	firstInterval := min(max(r.request.Block, time.Millisecond), pollInterval)
	for waited := time.Since(r.latestFoundAt); waited < applyTimeout && r.store.GetApplied().Index < index; {
		interval := min(max(firstInterval, waited/2), applyTimeout-waited)
		if !sleep.For(ctx, interval) {
			break
		}
		waited += interval
	}
	return r.readApplied(ctx)
}

// waitForChanges returns once the page has a change, deadline has passed or ctx has ended.
func (r *pageReader) waitForChanges(ctx context.Context, deadline time.Time) (err error) {
	blockContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	for isLast := false; !isLast && err == nil && len(r.page.Changes) == 0; {
		if isLast = blockContext.Err() != nil; isLast && r.hasTimedOut {
			break
		}
		wait := r.joinWait(waitKey{r.request.Table, r.request.GetPartitions()})
		err = r.readApplied(ctx)
		var endedAt api.Position
		if !isLast && err == nil && len(r.page.Changes) == 0 {
			var retry <-chan time.Time
			if r.isBehind {
				retry = time.After(pollInterval)
			}
			select {
			case <-wait.ended:
				endedAt, err = wait.endedAt, wait.err
			case <-retry:
			case <-blockContext.Done():
			}
		}
		idleThrough := r.leaveWait(wait)
		isCovered := r.namesAllTables(wait.state) && r.page.Next.Index >= wait.startIndex
		if err == nil && len(r.page.Changes) == 0 && isCovered {
			r.skipTo(idleThrough)
		}
		if err == nil && endedAt.Index > r.page.Next.Index && !r.hasTimedOut {
			// All who wake together read the same chunks. With the latest frames too, they would queue for the one reader.
			err = r.readThrough(ctx, endedAt)
		}
	}
	return err
}
