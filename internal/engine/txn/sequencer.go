// Package txn is the write leader's sequencer. It admits requests, evaluates them in log order against the
// store and an overlay of unapplied writes, and hands them to the commit tracker.
package txn

import (
	"math"
	"reflect"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/monitor"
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

// Sequencer serves one epoch. Requests reach it only after every inherited entry has been applied, and it
// sequences them only while the leader holds the lease.
type Sequencer struct {
	// safeIndexScope commits the writes of unused_ids.go.
	safeIndexScope *commit.Scope
	Scopes         *Scopes
	Hints          HintSource
	// WriteRefusal, if set, answers every new write.
	WriteRefusal *api.Error
	// DiscardsRevocable leaves each new write under a revocable scope unanswered, with the later requests of its session.
	// Their gateway resends them in the next epoch.
	DiscardsRevocable bool
	// DiskFullNodes explains a floor that is unreachable.
	DiskFullNodes api.NodeSet
	// UnixMillis is the time from which a TTL counts, and PassedMillis the time by which it ends.
	UnixMillis, PassedMillis int64
	ReadLoad                 ReadLoad
	// ttlWriteCount counts the operations with a TTL since the Expirer's last scan began.
	ttlWriteCount int
	// WeakIndex is the last write that a table grant could acknowledge.
	WeakIndex uint64
	// ElectedAt is the zero of api.Request.ArrivalTime.
	ElectedAt       host.Time
	EarlierRefusals *metadata.EarlierRefusals
	// Administer handles the requests that concern the leader and not the data.
	Administer func(caller commit.Caller, request *api.Request) *api.Error

	host          host.Host
	store         storage.Store
	awaitedTables *awaitedTableReader
	appender      Appender
	tracker       *commit.Tracker
	// overlayBytes counts overlay and outcomes, and suspendedBytes their suspended entries.
	overlayBytes, suspendedBytes fairshare.Accounts
	state                        *metadata.State
	catalog                      *catalog
	seed                         hashSeed
	overlay                      overlay
	outcomes                     outcomeOverlay
	merged                       mergedIDs
	// batches holds the open batches, in order of OpenBatch, from the first that is not released. Their indexes ascend.
	batches      deque.Deque[*Batch]
	appliedIndex uint64
	// evictedIndex is at or above every write that the overlays have dropped.
	evictedIndex uint64
	// applyMarks holds the applied indexes of the last evictionDelay, and the one before.
	applyMarks deque.Deque[applyMark]
	spill      spill
	snapshots  snapshotQueue
	failed     failedAttempts

	// The remaining fields are scratch state of one request.
	now           host.Time
	horizon       storage.RequestHorizon
	caller        commit.Caller
	dependencies  dependencySet
	predecessors  []*commit.KeyOrder
	writtenTables []*table
	tableIDs      []api.TableID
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
		outcomes:       newOutcomeOverlay(),
		snapshots:      newSnapshotQueue(store, appender),
		safeIndexScope: newSafeIndexScope("lost ID"),
	}
	tracker.ObserveAbort = s.failed.addAttempt
	s.Hints = HintSource{
		host: h, appender: appender, readLocally: s.prefetchRequest,
		filterSlotCount: maxOverlayBytes/overlayBytesPerSlot + 1,
	}
	return s
}

// SetState follows the control state, and logs the changes that affect apply. The first call therefore logs
// the epoch's first entry. getAwaited returns the nodes that a fence waits for.
func (s *Sequencer) SetState(state *metadata.State, getAwaited func(*metadata.Fence) api.NodeSet) {
	previous := s.catalog
	s.state, s.catalog = state, newCatalog(state, s.seed, getAwaited)
	s.Scopes.setState(state)
	s.Hints.setState(state.Epoch, s.catalog.logged.Fenced)
	if previous == nil || !reflect.DeepEqual(previous.logged, s.catalog.logged) {
		s.appender.Append(&logentry.Entry{Kind: logentry.KindCatalog, Catalog: s.catalog.logged})
	}
}

func (s *Sequencer) prepareSequencing(now host.Time) {
	s.now, s.horizon = now, s.store.GetRequestHorizon()
	s.Scopes.expireInline(now)
}

// sequenceOnce evaluates a prefetched request, or discards it if it follows a deferral.
func (s *Sequencer) sequenceOnce(q *Queue, request *prefetchedRequest) {
	request.isSequenced = true
	request.batch.sequencedCount++
	deferrals := &q.Deferrals
	deferrals.knownCount = request.batch.DeferralCount
	if request.Session != 0 && deferrals.isBlocked(request.Session) {
		return
	}
	s.caller = commit.Caller{Client: q.client, Tag: request.Tag, Kind: request.Kind, User: request.User}
	s.dependencies = s.dependencies[:0]
	s.predecessors = s.predecessors[:0]
	if err := s.sequenceRequest(request); err != nil {
		s.caller.Respond().Error = err
	} else if request.isDiscarded {
		deferrals.setLastNumber(request.Session, math.MaxUint64)
	} else if request.requiredByteLimit > 0 || request.needsRenewal {
		response := s.caller.Respond()
		response.RequiredByteLimit = request.requiredByteLimit
		response.NeedsRenewal = request.needsRenewal
		if request.Session != 0 {
			deferrals.blockSession(request.Session)
		}
	}
}

// sequenceRequest returns an error that depends on no unresolved write, defers the request, or
// arranges the response itself.
func (s *Sequencer) sequenceRequest(request *prefetchedRequest) *api.Error {
	if request.checks.catalog != s.catalog {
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
		return s.sequenceAttempt(request)
	case api.KindGet, api.KindRange:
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
