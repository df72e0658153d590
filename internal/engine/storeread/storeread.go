// Package storeread answers a GET, a RANGE or a QUERY from a store or one of its snapshots, without the leader's overlay.
// Its functions block, and return an error only if the store has failed.
package storeread

import (
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/storage"
)

// ErrSnapshotLost answers a request for a snapshot that the store lacks.
var ErrSnapshotLost = api.Errorf(api.CodeLost,
	"the snapshot has expired, was lost in a restart, or belongs to another cluster: take a new SNAPSHOT")

// ReadRows returns the rows that request selects, or only a RequiredByteLimit, or an Error for a QUERY. isFenced is as in
// ReadPage.
func ReadRows(source storage.RowReader, tables Tables, request *api.Request, isFenced bool) (response api.Response, err error) {
	if request.Kind.IsPage() {
		response, err = readPageResponse(source, tables, request, isFenced)
	} else {
		response, err = readKey(source, tables.Rows, request)
	}
	if required := max(response.RequiredByteLimit, forward.FindRequiredByteLimit(request, &response)); required > 0 {
		response = api.Response{RequiredByteLimit: required}
	}
	return response, err
}

// ErrRowMissing answers a QUERY for which JoinRows has failed.
var ErrRowMissing = api.Errorf(api.CodeRefused,
	"the index has an entry without a row: repeat the query, and run 'quorate verify' if that fails too")

func readPageResponse(source storage.RowReader, tables Tables, request *api.Request, isFenced bool) (api.Response, error) {
	page, err := ReadPage(source, tables, request, PageOptions{}, isFenced)
	response := api.Response{Rows: page.Rows, Next: page.Next, RequiredByteLimit: page.RequiredByteLimit}
	getRow := func(offset int, _ []byte) storedvalue.Value { return page.Targets[offset].Value }
	switch {
	case err != nil || request.Kind == api.KindRange:
	case page.IsNotReady:
		response.Error = NewNotReadyError(request)
	case !JoinRows(request, &response, getRow):
		response = api.Response{Error: ErrRowMissing}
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
	store storage.Store, tables Tables, request *api.Request, unixMillis int64,
) (SnapshotResult, error) {
	snapshot := store.FindSnapshot(request.Snapshot.ID, unixMillis)
	if snapshot == nil {
		return newFailure(ErrSnapshotLost), nil
	}
	status := snapshot.GetTableStatus(tables.Rows)
	switch status {
	case storage.TableAbsent:
		return newFailure(api.Errorf(api.CodeErr, "table %.128q%s", request.Table, api.NewerTableSuffix)), nil
	case storage.TableIncomplete:
		return newFailure(api.Errorf(api.CodeRefused,
			"table %.128q is fenced in the snapshot, because acknowledged writes may be missing: take a new SNAPSHOT once the fence is lifted",
			request.Table)), nil
	}
	response, err := ReadRows(snapshot, tables, request, false)
	if errors.Is(err, storage.ErrSnapshotClosed) {
		return newFailure(ErrSnapshotLost), nil
	}
	if undecided, isUndecided := errors.AsType[*storage.UndecidedError](err); isUndecided {
		refusal := api.Errorf(api.CodeRefused, "%v, and precedes the snapshot: repeat the read", undecided)
		refusal.Dependent = true
		return SnapshotResult{Response: api.Response{Error: refusal}, UndecidedIndex: undecided.Version.Index}, nil
	}
	if response.RequiredByteLimit == 0 && response.Error == nil {
		response.InDoubt = status == storage.TableInDoubt
		response.UnixMillis = request.Snapshot.ID.UnixMillis
	}
	return SnapshotResult{Response: response}, err
}

func newFailure(err *api.Error) SnapshotResult {
	return SnapshotResult{Response: api.Response{Error: err}}
}
