package engine

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/storage"
)

// localReadTimeout is how long an AFTER read waits for the local apply before it goes to the leader.
const localReadTimeout = 10 * time.Millisecond

type localRead struct {
	request  *api.Request
	done     func(response api.Response, served bool)
	deadline host.Time
}

// ReadLocal answers a STALE or AFTER read from the node's own store. If the store is not recent enough, it
// calls done with served false, and the read must go to the leader.
func (e *Engine) ReadLocal(request *api.Request, done func(response api.Response, served bool)) {
	now := e.host.Now()
	read := localRead{request, done, now + localReadTimeout}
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
	if e.localReads = append(waiting, e.localReads...); len(e.localReads) == 0 {
		return math.MaxInt64
	}
	return e.localReads[0].deadline
}

// startLocalRead serves or declines read, or returns false if it should wait for the apply.
func (e *Engine) startLocalRead(now host.Time, read localRead) bool {
	state, request := e.view.State, read.request
	if state == nil || !e.isCaughtUp() || state.FindTable(string(request.Table)) == nil {
		read.done(api.Response{}, false)
		return true
	}
	table := state.FindTable(string(request.Table)).ID
	isFenced := state.IsFenced(table) || e.config.Store.IsFenced(table)
	var isRecent bool
	if request.Consistency == api.Stale {
		isRecent = e.freshness.IsWithin(now, request.MaxStaleness)
	} else if !isFenced && isSurviving(state, request.Position) && state.History.Contains(e.log.Applied) {
		// Two positions of one history lie in one log, so their indexes are comparable.
		if isRecent = request.Position.Index <= e.log.Applied.Index; !isRecent && now < read.deadline {
			return false
		}
	}
	if !isRecent {
		read.done(api.Response{}, false)
		return true
	}
	response := api.Response{Tag: request.Tag, Kind: request.Kind, UnixMillis: e.readClusterTime(e.host.Now())}
	store := e.config.Store
	var isUndecided bool
	host.RunChecked(e.host, host.QueueRead, "read the store", func() error {
		hasIntent, addedBefore := findIntent(store, table, request)
		err := readStore(store, table, request, &response)
		_, addedAfter := findIntent(store, table, request)
		isUndecided = hasIntent || addedAfter != addedBefore
		response.InDoubt = isFenced || store.IsFenced(table)
		if required := max(response.RequiredAllowance, forward.FindRequiredAllowance(request, &response)); required > 0 {
			response = api.Response{RequiredAllowance: required}
		}
		return err
	}, func() {
		// The log can drop a table, and even fill another of the same name, before the control state shows it.
		read.done(response, !isUndecided && !store.IsDropped(table))
	})
	return true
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
	if request.Kind == api.KindRange {
		return store.FindIntent(table, request.Key, request.End)
	}
	return store.FindIntent(table, request.Key, append(slices.Clip(request.Key), 0))
}

func readStore(store storage.Store, table api.TableID, request *api.Request, response *api.Response) (err error) {
	if request.Kind == api.KindRange {
		query := storage.RangeQuery{
			Table: table, Start: request.Key, End: request.End, Limit: forward.GetRowLimit(request), Reverse: request.Reverse, StopBytes: request.ReplyAllowance,
			MaxStepCount: forward.GetMaxStepCount(request),
		}
		response.Rows, response.Next, err = store.ReadRange(query)
		if errors.Is(err, storage.ErrStepLimit) {
			response.RequiredAllowance = forward.FindStepAllowance(request)
			return nil
		}
		return err
	}
	value, err := store.Get(table, request.Key, forward.NewReadOptions(request))
	response.RequiredAllowance = forward.FindValueAllowance(&value)
	response.Found, response.Value, response.Version = value.Found, value.Data, value.Version
	response.ExpiresAt = value.ExpiresAt
	return err
}
