package engine

import (
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/engine/storeread"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// localReadTimeout is how long an AFTER or AT read waits for the local apply before it goes to the leader.
const localReadTimeout = 10 * time.Millisecond

type localRead struct {
	request  *api.Request
	done     func(response api.Response, served bool)
	deadline host.Time
	// peerMillis, unless 0, is a cluster time that another node has read after the request arrived.
	peerMillis int64
}

// ReadLocal answers a STALE, AFTER or AT read from the node's own store. If the store is not recent enough, it
// calls done with served false, and the read must go to the leader. It implements gateway.Config.ReadLocal.
func (e *Engine) ReadLocal(request *api.Request, done func(response api.Response, served bool)) {
	byteCount := storeread.EstimateReadBytes(request)
	if byteCount == 0 {
		e.queueLocalRead(request, done)
		return
	}
	var reservation *fairshare.Reservation
	queue := func() {
		e.queueLocalRead(request, func(response api.Response, served bool) {
			reservation.Release()
			done(response, served)
		})
	}
	if reservation = e.reserver.Reserve(request.User, byteCount, queue); reservation.IsGranted() {
		queue()
	}
}

func (e *Engine) queueLocalRead(request *api.Request, done func(response api.Response, served bool)) {
	now := e.host.Now()
	read := localRead{request: request, done: done, deadline: now + localReadTimeout}
	if e.queueStaleRead(now, read) {
		return
	}
	if !e.startLocalRead(now, read) {
		e.localReads = append(e.localReads, read)
	}
}

func (e *Engine) advanceLocalReads(now host.Time) (deadline host.Time) {
	waiting := e.localReads
	e.localReads = nil
	waiting = slices.DeleteFunc(waiting, func(read localRead) bool { return e.startLocalRead(now, read) })
	e.localReads = append(waiting, e.localReads...)
	if len(e.localReads) == 0 {
		return math.MaxInt64
	}
	return e.localReads[0].deadline
}

// startLocalRead serves or declines read, or returns false if it should wait for the apply.
func (e *Engine) startLocalRead(now host.Time, read localRead) bool {
	state, request := e.view.State, read.request
	// Until it has heard a leader, the node has only its own clock for a reply's TTLs and time.
	hasClusterTime := e.view.Time.MeasuredAt != 0
	if state == nil || !hasClusterTime || !e.isCaughtUp() || state.FindTable(string(request.Table)) == nil {
		e.declineLocalRead(read)
		return true
	}
	tables, unresolved := storeread.ResolveTables(state, state.FindTable(string(request.Table)), request)
	if unresolved != nil {
		e.declineLocalRead(read) // The leader may know a later index.
		return true
	}
	if request.Consistency == api.AtSnapshot {
		return e.startSnapshotRead(now, tables, read)
	}
	table := tables.Rows
	isFenced := state.IsFenced(table) || e.config.Store.IsFenced(table)
	var isRecent bool
	if request.Consistency == api.Stale {
		isRecent = e.freshness.IsWithin(now, request.MaxStaleness)
	} else if !isFenced && isSurviving(state, request.Position) && state.History.Contains(e.log.Applied) {
		// Two positions of one history lie in one log, so their indexes are comparable.
		isRecent = request.Position.Index <= e.log.Applied.Index
		if !isRecent && now < read.deadline {
			return false
		}
	}
	if !isRecent {
		e.declineLocalRead(read)
		return true
	}
	store, unixMillis := e.config.Store, e.readClusterTime(e.host.Now())
	var response api.Response
	var isUndecided bool
	host.RunChecked(e.host, host.QueueRead, "read the store", func() (err error) {
		if isUndecided, err = isAfterSkipped(store, request); isUndecided || err != nil {
			return err
		}
		hasIntent, addedBefore := findIntent(store, table, request)
		applied := store.GetApplied()
		response, err = storeread.ReadRows(store, tables, request, store.IsFenced(table))
		_, addedAfter := findIntent(store, table, request)
		isUndecided = hasIntent || addedAfter != addedBefore || (request.Kind == api.KindQuery && !storeread.IsOfOneState(&response, applied))
		if response.RequiredByteLimit == 0 {
			response.InDoubt = isFenced || store.IsFenced(table)
			response.UnixMillis = unixMillis
		}
		return err
	}, func() {
		// The log can drop a table, and even fill another of the same name, before the control state shows it.
		if isUndecided || isDropped(store, tables) {
			read.done(response, false)
			return
		}
		e.finishLocalRead(read, response)
	})
	return true
}

// declineLocalRead leaves read to the leader, and reports a snapshot that this node neither holds nor will get.
func (e *Engine) declineLocalRead(read localRead) {
	var response api.Response
	if request := read.request; request.Consistency == api.AtSnapshot && !e.isSnapshotUnapplied(request) {
		var unixMillis int64 // Without the cluster's time, no lease counts as ended.
		if e.view.Time.MeasuredAt != 0 {
			unixMillis = e.readClusterTime(e.host.Now())
		}
		if e.config.Store.FindSnapshot(request.Snapshot.ID, unixMillis) == nil {
			response.Error = storeread.ErrSnapshotLost
		}
	}
	read.done(response, false)
}

func isDropped(store storage.Store, tables storeread.Tables) bool {
	return store.IsDropped(tables.Rows) || (tables.Index != 0 && store.IsDropped(tables.Index))
}

// isAfterSkipped reports whether request is an AFTER read of an applied entry that was aborted, or is suspended.
// It blocks.
func isAfterSkipped(store storage.Store, request *api.Request) (bool, error) {
	if request.Consistency != api.After {
		return false, nil
	}
	skipped, err := store.ListAborted(request.Position.Index, request.Position.Index)
	if len(skipped) == 0 || err != nil {
		return false, err
	}
	resumedIndex, err := store.GetMergedIndex(request.Position)
	return resumedIndex == 0, err
}

// isSurviving reports whether state alone shows that no failover or restore has lost the write at position.
func isSurviving(state *metadata.State, position api.Position) bool {
	return state.History.Contains(position) && !state.MayBeLost(position)
}

func (e *Engine) isCaughtUp() bool {
	member := e.view.State.GetMember(e.view.Self)
	return member != nil && member.CaughtUp
}

func findIntent(store storage.Store, table api.TableID, request *api.Request) (isFound bool, addedCount uint64) {
	switch request.Kind {
	case api.KindQuery:
		return store.FindIntent(table, nil, nil) // A write of any key may change the result.
	case api.KindRange:
		return store.FindIntent(table, request.Key, request.End)
	default:
		return store.FindIntent(table, request.Key, append(slices.Clip(request.Key), 0))
	}
}

// isSnapshotUnapplied reports whether this node may still apply the entry of request's snapshot. The node may have
// missed a failover, so its history rules out only positions of the epochs that have ended.
func (e *Engine) isSnapshotUnapplied(request *api.Request) bool {
	state, position := e.view.State, request.Snapshot.ID.Position
	isOutsideHistory := state != nil && position.Epoch < state.Epoch && !state.History.Contains(position)
	return position.Index > e.log.Applied.Index && !isOutsideHistory
}

// startSnapshotRead is startLocalRead for a read with api.AtSnapshot. The leader may still hold a snapshot that this
// node has lost, and knows the outcome of a waiting write. Any other error is final, and the leader may lack the snapshot.
func (e *Engine) startSnapshotRead(now host.Time, tables storeread.Tables, read localRead) bool {
	if e.isSnapshotUnapplied(read.request) && now < read.deadline {
		return false
	}
	store, unixMillis := e.config.Store, e.readClusterTime(now)
	var result storeread.SnapshotResult
	host.RunChecked(e.host, host.QueueRead, "read a snapshot", func() (err error) {
		result, err = storeread.ReadSnapshot(store, tables, read.request, unixMillis)
		return err
	}, func() {
		if result.Response.Error == storeread.ErrSnapshotLost || result.UndecidedIndex != 0 || isDropped(store, tables) {
			e.host.CountEvent("snapshot_read_forwarded")
			e.declineLocalRead(read)
		} else {
			read.done(result.Response, true)
		}
	})
	return true
}
