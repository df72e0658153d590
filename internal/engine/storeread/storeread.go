// Package storeread answers a GET or a RANGE from a store or one of its snapshots, without the leader's overlay.
// Its functions block, and return an error only if the store has failed.
package storeread

import (
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/storage"
)

// ErrSnapshotLost answers a request for a snapshot that the store lacks.
var ErrSnapshotLost = api.Errorf(api.CodeLost,
	"the snapshot has expired, was lost in a restart, or belongs to another cluster: take a new SNAPSHOT")

// ReadRows returns the rows that request selects from table, or only a RequiredByteLimit.
func ReadRows(source storage.RowReader, table api.TableID, request *api.Request) (response api.Response, err error) {
	if request.Kind == api.KindRange {
		response.Rows, response.Next, err = source.ReadRange(storage.RangeQuery{
			Table: table, Start: request.Key, End: request.End, Limit: forward.GetRowLimit(request), Reverse: request.Reverse,
			StopBytes: request.ReplyByteLimit, MaxStepCount: forward.GetMaxStepCount(request),
		})
		if errors.Is(err, storage.ErrStepLimit) {
			return api.Response{RequiredByteLimit: forward.FindStepByteLimit(request)}, nil
		}
	} else {
		response, err = readKey(source, table, request)
	}
	if required := max(response.RequiredByteLimit, forward.FindRequiredByteLimit(request, &response)); required > 0 {
		response = api.Response{RequiredByteLimit: required}
	}
	return response, err
}

func readKey(source storage.RowReader, table api.TableID, request *api.Request) (api.Response, error) {
	value, err := source.Get(table, request.Key, forward.NewReadOptions(request))
	return api.Response{
		Found: value.Found, Value: value.Data, Version: value.Version, ExpiresAt: value.ExpiresAt,
		RequiredByteLimit: forward.FindValueByteLimit(&value),
	}, err
}

// SnapshotResult is the result of a read with api.AtSnapshot.
type SnapshotResult struct {
	Response api.Response
	// UndecidedIndex, if not 0, is a write whose outcome the read needs. Response.Error then allows a resend.
	UndecidedIndex uint64
}

// ReadSnapshot answers a read with api.AtSnapshot. unixMillis is the cluster's time.
func ReadSnapshot(
	store storage.Store, table api.TableID, request *api.Request, unixMillis int64,
) (SnapshotResult, error) {
	snapshot := store.FindSnapshot(request.Snapshot.ID, unixMillis)
	if snapshot == nil {
		return newFailure(ErrSnapshotLost), nil
	}
	status := snapshot.GetTableStatus(table)
	switch status {
	case storage.TableAbsent:
		return newFailure(api.Errorf(api.CodeErr, "table %.128q%s", request.Table, api.NewerTableSuffix)), nil
	case storage.TableIncomplete:
		return newFailure(api.Errorf(api.CodeRefused,
			"table %.128q is fenced in the snapshot, because acknowledged writes may be missing: take a new SNAPSHOT once the fence is lifted",
			request.Table)), nil
	}
	response, err := ReadRows(snapshot, table, request)
	if errors.Is(err, storage.ErrSnapshotClosed) {
		return newFailure(ErrSnapshotLost), nil
	}
	if undecided, isUndecided := errors.AsType[*storage.UndecidedError](err); isUndecided {
		refusal := api.Errorf(api.CodeRefused, "%v, and precedes the snapshot: repeat the read", undecided)
		refusal.Dependent = true
		return SnapshotResult{Response: api.Response{Error: refusal}, UndecidedIndex: undecided.Version.Index}, nil
	}
	if response.RequiredByteLimit == 0 {
		response.InDoubt = status == storage.TableInDoubt
		response.UnixMillis = request.Snapshot.ID.UnixMillis
	}
	return SnapshotResult{Response: response}, err
}

func newFailure(err *api.Error) SnapshotResult {
	return SnapshotResult{Response: api.Response{Error: err}}
}
