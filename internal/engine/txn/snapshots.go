package txn

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/engine/commit"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/storage"
)

// A snapshot is a log entry, at which every node keeps its store's state. The entry follows every acknowledged write,
// also one above the commit index, and is answered once the leader has applied it. See journal/snapshots.md.

const (
	// The requests of one snapshotInterval share an entry. That bounds the snapshots up to api.DefaultSnapshotTTL.
	snapshotInterval = 10 * time.Millisecond
	// maxLongLeases bounds the snapshots that last longer. One user may hold half.
	maxLongLeases = 256
	// snapshotTimeout is how long requests wait for their entry to be applied.
	snapshotTimeout = 4 * time.Second
)

var (
	errSnapshotOverdue = api.Errorf(api.CodeRefused,
		"the snapshot was not committed within %v, because a majority of the data nodes is not confirming", snapshotTimeout)
	errTooManySnapshots = api.Errorf(api.CodeRefused,
		"this user's share of the %d snapshots that last over %d seconds is in use: give a lower TTL, or wait for one to expire",
		maxLongLeases, api.DefaultSnapshotTTL/time.Second)
	errSnapshotTooOld = api.Errorf(api.CodeErr, "a snapshot cannot be renewed beyond an age of %v", api.MaxSnapshotAge)
)

// snapshotQueue holds the unanswered api.KindSnapshot requests of one epoch.
type snapshotQueue struct {
	store    storage.Store
	appender Appender

	// waiting is in order of arrival. Its first loggedCount elements have an index.
	waiting     deque.Deque[*snapshotWaiter]
	loggedCount int
	// loggedAt is the time of the last entry.
	loggedAt host.Time
	// overdueIndex is the last entry that has timed out. No request is admitted until it is applied.
	overdueIndex uint64

	longLeases   []longLease
	longAccounts fairshare.Accounts
}

type snapshotWaiter struct {
	caller commit.Caller
	// request.ID of a new snapshot is zero until it is logged.
	request   api.SnapshotRequest
	index     uint64
	arrivedAt host.Time
	// A renewal has one of these. isOwnRenewal says that the leader's store had the snapshot at the request's arrival.
	// heldUntil is the end of its lease on the sender's node.
	isOwnRenewal bool
	heldUntil    int64
	// loggedMillis is the time by which leases ended when the request was logged.
	loggedMillis int64
}

// longLease counts toward account until expiresAt, which no wall clock affects. Its ID is zero until it is logged.
type longLease struct {
	ID        api.SnapshotID
	expiresAt host.Time
	account   *fairshare.Account
}

func newSnapshotQueue(store storage.Store, appender Appender) snapshotQueue {
	return snapshotQueue{
		store: store, appender: appender, longAccounts: fairshare.Accounts{Limit: maxLongLeases, HeadroomDivisor: 1},
	}
}

// admitSnapshotRequest starts a lease from the upper bound of the cluster's time and ends it by the lower, like a TTL.
func (s *Sequencer) admitSnapshotRequest(r *api.Request) *api.Error {
	q, request := &s.snapshots, *r.Snapshot
	if q.overdueIndex > q.store.GetApplied().Index {
		return errSnapshotOverdue
	}
	waiter, finalAge := &snapshotWaiter{caller: s.caller, request: request, arrivedAt: s.now}, request.TTL
	if request.ID != (api.SnapshotID{}) {
		waiter.isOwnRenewal = q.store.FindSnapshot(request.ID, s.PassedMillis) != nil
		if !waiter.isOwnRenewal {
			// This node may have restarted since an earlier epoch.
			waiter.heldUntil = r.GetHeldUntil()
			if request.ID.Position.Epoch >= s.state.Epoch || waiter.heldUntil <= s.PassedMillis {
				return storeread.ErrSnapshotLost
			}
		}
		finalAge += time.Duration(max(s.PassedMillis-request.ID.UnixMillis, 0)) * time.Millisecond
	}
	if finalAge > api.MaxSnapshotAge {
		return errSnapshotTooOld
	}
	if finalAge > api.DefaultSnapshotTTL && !q.admitLongLease(s.caller.User, request, s.now) {
		return errTooManySnapshots
	}
	q.waiting.PushBack(waiter)
	return nil
}

// admitLongLease charges user once for each snapshot, and reports whether its share has capacity.
func (q *snapshotQueue) admitLongLease(user string, request api.SnapshotRequest, now host.Time) bool {
	q.longLeases = slices.DeleteFunc(q.longLeases, func(lease longLease) bool {
		isExpired := lease.expiresAt <= now
		if isExpired {
			lease.account.Add(-1)
		}
		return isExpired
	})
	account, expiresAt := q.longAccounts.GetAccount(user), now+request.TTL
	for i := range q.longLeases {
		if lease := &q.longLeases[i]; lease.ID == request.ID && lease.account == account {
			lease.expiresAt = max(lease.expiresAt, expiresAt)
			return true
		}
	}
	if !account.HasCapacity(1) {
		return false
	}
	account.Add(1)
	q.longLeases = append(q.longLeases, longLease{request.ID, expiresAt, account})
	return true
}

// AdvanceSnapshots logs and answers the api.KindSnapshot requests that are due. Call it after sequencing.
func (s *Sequencer) AdvanceSnapshots(now host.Time) (deadline host.Time) {
	q := &s.snapshots
	if q.waiting.Len() == 0 {
		return math.MaxInt64
	}
	if q.loggedCount < q.waiting.Len() && now >= q.loggedAt+snapshotInterval {
		q.logSnapshots(s.state.Epoch, s.UnixMillis, s.PassedMillis, s.catalog.listIncompleteTables())
		q.loggedAt = now
	}
	q.answerWaiters(now, s.store.GetApplied().Index)
	switch {
	case q.loggedCount < q.waiting.Len():
		return q.loggedAt + snapshotInterval
	case q.loggedCount > 0:
		return q.waiting.Front().arrivedAt + snapshotTimeout
	default:
		return math.MaxInt64
	}
}

// logSnapshots logs one entry for all requests that have none.
func (q *snapshotQueue) logSnapshots(epoch uint64, unixMillis, passedMillis int64, incompleteTables []api.TableID) {
	position := api.Position{Epoch: epoch, Index: q.appender.GetLastIndex() + 1}
	createdID := api.SnapshotID{Position: position, UnixMillis: unixMillis}
	logged := &logentry.Snapshots{IncompleteTables: incompleteTables}
	offsets := map[api.SnapshotID]int{}
	for ; q.loggedCount < q.waiting.Len(); q.loggedCount++ {
		waiter := q.waiting.At(q.loggedCount)
		waiter.index = position.Index
		waiter.loggedMillis = passedMillis
		waiter.request.ID = cmp.Or(waiter.request.ID, createdID)
		id := waiter.request.ID
		if _, hasLease := offsets[id]; !hasLease {
			offsets[id] = len(logged.Leases)
			logged.Leases = append(logged.Leases, logentry.SnapshotLease{ID: id})
		}
		lease := &logged.Leases[offsets[id]]
		lease.ExpiresAt = max(lease.ExpiresAt, unixMillis+waiter.request.TTL.Milliseconds())
	}
	for i := range q.longLeases {
		q.longLeases[i].ID = cmp.Or(q.longLeases[i].ID, createdID)
	}
	q.appender.Append(&logentry.Entry{Kind: logentry.KindSnapshot, Snapshots: logged})
}

func (c *catalog) listIncompleteTables() (ids []api.TableID) {
	for _, id := range c.logged.Fenced {
		if t := c.byID[id]; t != nil && t.hasSynchronousFence {
			ids = append(ids, id)
		}
	}
	return ids
}

// isLateRenewal reports whether the snapshot has expired before waiter's entry, which is applied.
func (q *snapshotQueue) isLateRenewal(waiter *snapshotWaiter) bool {
	if waiter.isOwnRenewal {
		return q.store.FindSnapshot(waiter.request.ID, 0) == nil
	}
	return waiter.heldUntil != 0 && waiter.heldUntil <= waiter.loggedMillis
}

func (q *snapshotQueue) answerWaiters(now host.Time, appliedIndex uint64) {
	for ; q.loggedCount > 0; q.loggedCount-- {
		waiter := q.waiting.Front()
		switch {
		case waiter.index <= appliedIndex && q.isLateRenewal(waiter):
			waiter.caller.Respond().Error = storeread.ErrSnapshotLost
		case waiter.index <= appliedIndex:
			response := waiter.caller.Respond()
			response.Version = waiter.request.ID.Position
			response.UnixMillis = waiter.request.ID.UnixMillis
		case now-waiter.arrivedAt >= snapshotTimeout:
			q.overdueIndex = waiter.index
			waiter.caller.Respond().Error = errSnapshotOverdue
		default:
			return
		}
		q.waiting.PopFront()
	}
}

// sequenceSnapshotRead answers a read that a replica could not. If it needs the outcome of a write, the response waits
// for that, and makes the gateway resend the read.
func (s *Sequencer) sequenceSnapshotRead(r *prefetchedRequest) {
	result := r.snapshotResult
	r.requiredByteLimit = result.Response.RequiredByteLimit
	if r.requiredByteLimit > 0 {
		return
	}
	switch pending := s.overlay.suspended.byIndex[result.UndecidedIndex]; {
	case pending == nil:
	case pending.State == commit.Pending:
		s.host.CountEvent("snapshot_read_waited")
		s.dependencies = append(s.dependencies, &pending.Transaction)
	case pending.State == commit.Aborted && pending.AbortRecord.State == commit.Pending:
		s.dependencies = append(s.dependencies, pending.AbortRecord)
	}
	s.tracker.AddRead(s.caller, &result.Response, s.dependencies)
}
