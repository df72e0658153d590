// Package txn is the write leader's sequencer. It admits requests, evaluates them in log order against the
// store and an overlay of unapplied writes, and hands them to the commit tracker.
package txn

import (
	"math"
	"reflect"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
	"github.com/tervola/quorate/internal/engine/txn/evaluate"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// Appender assigns indexes to entries and logs them.
type Appender interface {
	// Append logs an entry, which is immutable from then on.
	Append(logEntry *logentry.Entry) (index uint64)
	GetLastIndex() uint64
	// Suspend makes the frame of the next entry suspend the entry at index.
	Suspend(index uint64)
}

// Sequencer gives the requests of one epoch their serial order. Requests reach it only after every inherited entry has
// been applied, and it sequences them only while the leader holds the lease.
//
// It runs on the leader's loop, so the time that it spends on one write bounds the throughput of the cluster, and any
// wait would stop every client. It therefore never waits for the disk, for a replica, or for an earlier write to commit.
// Whatever does not depend on the order of requests happens before, on other goroutines. A request has these stages:
//
//  1. Prepare (batch.go, request.go) runs on the goroutine that received the batch. It hashes the keys, checks what
//     follows from the catalog alone, lays out the entry, and makes the reads that memory serves.
//  2. OpenBatch registers the batch. From then on the overlay keeps every write that the batch's reads may miss, which
//     is why this stage precedes the slow reads. If the overlay has already dropped one, the preparation is repeated.
//  3. Prefetch (prefetch.go) has workers make the remaining reads, in batches. Their results may
//     be outdated by the time they are used, and stage 5 corrects that.
//  4. Admit (queue.go) restores the order of each session, because reads finish in any order. Other sessions overtake.
//  5. sequenceOnce handles one request without interruption, and that moment is its position in the serial order. It
//     lays the overlay over the prefetched rows, and answers a read or logs a write.
//  6. commit.Tracker sends the response, once the write's scope is met and everything that the request read is final.
//  7. SetApplied (eviction.go) drops from the overlay the applied writes that no open batch can have missed.
//
// The overlay (overlay.go) indexes the logged writes that a read of the store may not have seen, committed or not. A
// request that reads an uncommitted write there does not wait for it, but records it as a dependency, and aborts with
// it. Otherwise each write to a hot key would cost a round of replication.
//
// Within stage 5, a write (write.go) takes these steps:
//
//   - It checks the user's rights first, so that a user without them learns nothing of the data or of an ID.
//   - It looks up the request ID (identity.go) before any other refusal. A resend must get the outcome of its first
//     attempt, even if the table has since been dropped or fenced, or the leader is overloaded.
//   - It checks the age of an ID that was not found (age.go), because the store may have forgotten its outcome.
//   - It checks fences and admission (checks.go, admit.go), and waits for a round if a table grant could commit it
//     (confirmation.go). Nothing has been logged or read yet, so the write can be refused, or start again later. A
//     refusal under a client's ID cancels that ID (final_errors.go).
//   - If it reads rows as documents, it brings their edits up to date (edits.go). That work has normally been done in
//     stage 1 or 3. If much remains, the write returns to a worker, and starts again later.
//   - Package evaluate computes its rows, or its conflict. A conflict under a client's ID is logged (outcomes.go), so
//     that no other attempt of the request can succeed later.
//   - logWrite gives the entry to the log, the overlay and the tracker together, so the next request sees it.
//
// These invariants hold:
//
//   - A prefetched row with the overlay laid over it is the row at the end of the log, without the aborted writes.
//   - A response that rests on an uncommitted write, or on an abort that is not yet safe, has that as a dependency.
//   - The requests of one session are sequenced in order. After a deferral, its later requests are discarded until the
//     gateway knows of that (deferral.go).
//   - An entry carries whole rows, and is immutable once appended. Nothing after the sequencer evaluates an operation.
//
// The Expirer (expiry.go) proposes deletes from a scan of the store. They are planned, evaluated and logged like a
// client's, but have no session, ID or admission. The IndexBuilder (index_build.go) logs an index's first entries likewise.
type Sequencer struct {
	// safeIndexScope commits the writes of unused_ids.go.
	safeIndexScope *commit.Scope
	Scopes         *Scopes
	// WriteRefusal, if set, answers every new write.
	WriteRefusal *api.Error
	// DiscardsRevocable leaves each new write under a revocable scope unanswered, with the later requests of its session.
	// Their gateway resends them in the next epoch.
	DiscardsRevocable bool
	// DiskFullNodes explains a floor that is unreachable.
	DiskFullNodes api.NodeSet
	// UnixMillis is the time from which a TTL counts, and PassedMillis the time by which it ends.
	UnixMillis, PassedMillis int64
	// LeaseLength is that of the leader's present lease.
	LeaseLength time.Duration
	// ttlWriteCount counts the operations with a TTL since the Expirer's last scan began.
	ttlWriteCount int
	// clientWriteCount counts the logged writes of clients.
	clientWriteCount uint64
	// WeakIndex is the last write that a table grant could acknowledge.
	WeakIndex uint64
	// Administer handles the requests that concern the leader and not the data.
	Administer func(caller commit.Caller, request *api.Request) *api.Error
	// Reserver has the memory for work that grows with a request or its rows. The engine runs its callbacks.
	Reserver *fairshare.Reserver

	host          host.Host
	store         storage.Store
	awaitedTables *awaitedTableReader
	appender      Appender
	tracker       *commit.Tracker
	// overlayBytes counts overlay and outcomes, and suspendedBytes their suspended entries.
	overlayBytes, suspendedBytes fairshare.Accounts
	state                        *metadata.State
	catalog                      *catalog
	environment                  evaluate.Environment
	seed                         hashSeed
	overlay                      overlay
	outcomes                     outcomeOverlay
	merged                       mergedIDs
	recentDeletes                recentDeletes
	// batches holds the open batches, in order of OpenBatch, from the first that is not released. Their indexes ascend.
	batches      deque.Deque[*Batch]
	appliedIndex uint64
	// evictedIndex is at or above every write that the overlays have dropped.
	evictedIndex uint64
	// applyMarks holds the applied indexes of the last evictionDelay, and the one before.
	applyMarks   deque.Deque[applyMark]
	spill        spill
	snapshots    snapshotQueue
	rows         rowCollector
	sharedJobs   sharedJobs
	reservations reservations
	codec        *storedvalue.Codec

	// The remaining fields are scratch state of one request.
	now           host.Time
	horizon       storage.RequestHorizon
	caller        commit.Caller
	currentRows   currentRows
	editWork      int
	dependencies  dependencySet
	predecessors  []*commit.KeyOrder
	writtenTables []*table
	tableIDs      []api.TableID
	// isRefreshing says that an evaluation is reading the overlay.
	isRefreshing bool
}

// NewSequencer returns a Sequencer. Call SetState next.
func NewSequencer(
	h host.Host, store storage.Store, log storage.Log, appender Appender, tracker *commit.Tracker, m *monitor.Monitor,
	maxOverlayBytes int,
) *Sequencer {
	s := &Sequencer{
		Scopes: newScopes(m), host: h, store: store, appender: appender, tracker: tracker,
		awaitedTables:  newAwaitedTableReader(log),
		overlayBytes:   fairshare.Accounts{Limit: maxOverlayBytes, HeadroomDivisor: overlayHeadroomDivisor},
		suspendedBytes: fairshare.Accounts{Limit: maxOverlayBytes / suspendedShare, HeadroomDivisor: overlayHeadroomDivisor},
		overlay:        newOverlay(maxOverlayBytes),
		seed:           hashSeed(h.WallTime().UnixNano()),
		merged:         mergedIDs{indexes: map[api.RequestID]uint64{}},
		reservations:   newReservations(),
		codec:          storedvalue.NewCodec(nil),
		snapshots:      newSnapshotQueue(store, appender),
		safeIndexScope: newSafeIndexScope("lost ID"),
	}
	s.outcomes = newOutcomeOverlay(s.seed)
	s.currentRows = currentRows{sequencer: s, hotRows: new(hotRows)}
	return s
}

// SetState follows the control state, and logs the changes that affect apply. The first call therefore logs
// the epoch's first entry. getAwaited returns the nodes that a fence waits for.
func (s *Sequencer) SetState(state *metadata.State, getAwaited func(*metadata.Fence) api.NodeSet) {
	previous := s.catalog
	s.codec.SetState(state)
	s.state, s.catalog = state, newCatalog(state, s.seed, getAwaited)
	s.catalog.addIndexes(previous)
	s.environment = evaluate.Environment{Epoch: state.Epoch, Refresher: overlayRefresher{s}, RefreshOwner: s.refreshOwner}
	s.environment.Catalog = s.catalog.logged
	s.environment.RecordsZeroBases = state.GetClusterVersion() >= api.ClusterVersion6
	s.Scopes.setState(state)
	if previous == nil || !reflect.DeepEqual(previous.logged, s.catalog.logged) {
		s.appender.Append(&logentry.Entry{Kind: logentry.KindCatalog, Catalog: s.catalog.logged})
	}
}

func (s *Sequencer) prepareSequencing(now host.Time) {
	s.now, s.horizon = now, s.store.GetRequestHorizon()
	s.Scopes.expireInline(now)
}

// sequenceOnce moves a request whose reads are complete to a final state, to stateUnconfirmed or to stateEditing.
func (s *Sequencer) sequenceOnce(q *Queue, request *prefetchedRequest) {
	deferrals := &q.Deferrals
	deferrals.knownCount = request.batch.DeferralCount
	if request.Session != 0 && deferrals.isBlocked(request.Session) {
		request.state = stateDiscarded
		request.finishSequencing()
		return
	}
	request.state = stateSequenced
	s.caller = commit.Caller{Client: q.client, Tag: request.Tag, Kind: request.Kind, User: request.User}
	s.dependencies = s.dependencies[:0]
	s.predecessors = s.predecessors[:0]
	switch err := s.sequenceRequest(request); {
	case err != nil:
		s.caller.Respond().Error = err
	case request.state == stateEditing:
		return
	case request.state == stateUnconfirmed:
		q.unconfirmed = append(q.unconfirmed, request)
		return
	case request.state == stateDiscarded:
		deferrals.setLastNumber(request.Session, math.MaxUint64)
	case request.requiredByteLimit > 0:
		response := s.caller.Respond()
		response.RequiredByteLimit = request.requiredByteLimit
		if request.Session != 0 {
			deferrals.blockSession(request.Session)
		}
	}
	request.finishSequencing()
}

// sequenceRequest returns an error that depends on no unresolved write, defers the request, or
// arranges the response itself.
func (s *Sequencer) sequenceRequest(request *prefetchedRequest) *api.Error {
	if request.checks.catalog != s.catalog {
		request.setIndexes(s.catalog, true)
		request.checks.evaluate(s.catalog, request)
	}
	if request.checks.accessError != nil {
		return request.checks.accessError
	}
	if err := s.checkLegacyRecord(request); err != nil {
		return err
	}
	switch request.Kind {
	case api.KindWrite:
		return s.sequenceWrite(request)
	case api.KindGet, api.KindRange, api.KindQuery:
		return s.sequenceRead(request)
	case api.KindAwait:
		return s.sequenceAwait(request)
	case api.KindOutcome:
		s.sequenceOutcome(request)
		return nil
	case api.KindCancel:
		return s.sequenceCancel(request)
	case api.KindPosition:
		s.sequencePosition()
		return nil
	case api.KindStateVersion:
		s.sequenceStateVersion()
		return nil
	case api.KindSnapshot:
		return s.admitSnapshotRequest(request.Request)
	case api.KindVerify:
		return s.sequenceVerify()
	default:
		return s.Administer(s.caller, request.Request)
	}
}

// GetOverlayBytes returns the memory that unapplied writes hold.
func (s *Sequencer) GetOverlayBytes() int { return s.overlayBytes.GetTotal() }
