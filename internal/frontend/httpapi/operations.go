package httpapi

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/strictjson"
	"github.com/tervola/quorate/internal/codec/document"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/service"
)

// exchange is one authenticated request.
type exchange struct {
	handler *handler
	request *http.Request
	access  service.Access
	// body is charged to bodyHold until dropBody.
	body     []byte
	bodyHold *fairshare.Hold
	// hasBegun says that the backend's BeginRequest has succeeded.
	hasBegun bool
	// requestID is set by a write, for its error reply.
	requestID string
	// readBytes is set by a read, to the size of its keys and values.
	readBytes int
	// onEncoded, if set, is called once the reply has been encoded.
	onEncoded func()
}

// operation returns the value to encode as the reply.
type operation func(*exchange) (any, error)

const deletePattern, addPattern, cancelPattern = "POST /v1/delete", "POST /v1/add", "POST /v1/cancel"

// effectPatterns holds the routes that have an effect under a request ID.
var effectPatterns = []string{putPattern, patchPattern, deletePattern, addPattern, transactionPattern, cancelPattern}

var routes = map[string]operation{
	putPattern:         newWriteOperation("put"),
	patchPattern:       newWriteOperation("patch"),
	deletePattern:      newWriteOperation("delete"),
	addPattern:         newWriteOperation("add"),
	transactionPattern: newOperation(runTransaction),
	"POST /v1/get":     newOperation(runGet),
	"POST /v1/range":   newOperation(runRange),
	"POST /v1/query":   newOperation(runQuery),
	"POST /v1/await":   newOperation(runAwait),
	"POST /v1/outcome": newOperation(runOutcome),
	cancelPattern:      newOperation(runCancel),
	"GET /v1/position": runPosition,
	"POST /v1/changes": newOperation(runChanges),
	"GET /v1/losses":   func(e *exchange) (any, error) { return runLosses(e, &lossesRequest{}) },
	"POST /v1/losses":  newOperation(runLosses),
	statusPattern:      func(e *exchange) (any, error) { return runAdmin(e, "status") },

	"POST /v1/snapshot": newOperation(runSnapshot),

	adminPattern: func(e *exchange) (any, error) { return runAdmin(e, e.request.PathValue("operation")) },
}

var (
	errMissingTable    = errors.New("table is required")
	errMissingPosition = errors.New("position is required")
)

func newOperation[T any](run func(*exchange, *T) (any, error)) operation {
	return func(e *exchange) (any, error) {
		var message T
		if err := e.decodeBody(&message); err != nil {
			return nil, err
		}
		return run(e, &message)
	}
}

func (e *exchange) executeRead(request *api.Request, options readOptions) (api.Response, error) {
	request.Table = []byte(options.Table)
	switch {
	case options.Table == "":
		return api.Response{}, errMissingTable
	case options.StaleMillis != nil && options.After != nil:
		return api.Response{}, errors.New("stale_ms and after are mutually exclusive")
	case options.At != nil && (options.StaleMillis != nil || options.After != nil):
		return api.Response{}, errors.New("at, stale_ms and after are mutually exclusive")
	case options.At != nil:
		request.Consistency = api.AtSnapshot
		request.Snapshot = &api.SnapshotRequest{ID: *options.At}
	case options.StaleMillis != nil:
		request.Consistency = api.Stale
		request.MaxStaleness = time.Duration(*options.StaleMillis) * time.Millisecond
	case options.After != nil:
		request.Consistency = api.After
		request.Position = *options.After
	}
	response, err := e.access.Execute(e.request.Context(), request, nil)
	e.readBytes = forward.GetReadSize(&response)
	return response, err
}

func runGet(e *exchange, message *getRequest) (any, error) {
	request := api.Request{Kind: api.KindGet, Key: message.Key, Fields: convertFields(message.Fields)}
	response, err := e.executeRead(&request, message.readOptions)
	return getReply{
		Value:     newOptional(convertValue(response.Value, message.AsJSON, message.Fields), response.Found),
		Version:   newOptional(response.Version, response.Found),
		InDoubt:   response.InDoubt,
		TTLMillis: computeTTL(&response, response.ExpiresAt),
	}, err
}

// convertFields returns the api.Request.Fields for the member fields, which is nil if it was omitted.
func convertFields(pointers []string) (fields [][]byte) {
	if pointers != nil {
		fields = make([][]byte, len(pointers))
	}
	for i, pointer := range pointers {
		fields[i] = []byte(pointer)
	}
	return fields
}

// convertValue returns what encodes a row's value. With asJSON, a document is embedded, in the form that a put accepts.
// With fields, value is their projection, which may be nested more deeply than a document.
func convertValue(value []byte, asJSON bool, fields []string) any {
	if fields != nil {
		return strictjson.Raw(value)
	}
	if asJSON {
		if raw := document.ToRaw(value); raw != nil && strictjson.IsDocument(raw) {
			return raw
		}
	}
	return strictjson.ConvertBytes(value)
}

// computeTTL returns nil for a row that does not expire.
func computeTTL(response *api.Response, expiresAt int64) *int64 {
	return newOptional(max(expiresAt-response.UnixMillis, 0), expiresAt != 0)
}

func runRange(e *exchange, message *rangeRequest) (any, error) {
	limit := getOrDefault(message.Limit, api.DefaultPageLimit)
	request := api.Request{
		Kind: api.KindRange, Key: message.Start, End: message.End, Limit: limit, Reverse: message.Reverse,
	}
	response, err := e.executeRead(&request, message.readOptions)
	return newRangeReply(&response, message.AsJSON, nil), err
}

func newRangeReply(response *api.Response, asJSON bool, fields []string) rangeReply {
	rows := make([]rangeRow, len(response.Rows))
	for i, row := range response.Rows {
		rows[i] = rangeRow{row.Key, convertValue(row.Value, asJSON, fields), row.Version, computeTTL(response, row.ExpiresAt)}
	}
	return rangeReply{rows, getNext(response), response.InDoubt}
}

func getNext(response *api.Response) *byteString {
	return newOptional(byteString(response.Next), len(response.Next) > 0)
}

func runChanges(e *exchange, message *changesRequest) (any, error) {
	if message.Position == "" {
		return nil, errMissingPosition
	}
	partition, err := message.Partition.convertPartition()
	if err != nil {
		return nil, err
	}
	request := api.ChangesRequest{
		Consumer: string(message.Consumer), Table: string(message.Table), Partition: partition,
		Limit: getOrDefault(message.Limit, api.DefaultPageLimit),
		Block: time.Duration(message.BlockMillis) * time.Millisecond,
	}
	if err := request.SetStart(string(message.Position)); err != nil {
		return nil, err
	}
	ctx, cancel := e.handler.config.Service.NewHookContext(e.request.Context())
	defer cancel()
	page, turn, err := e.access.ReadChanges(ctx, request)
	e.readBytes = page.EstimateSize()
	stopRelease := context.AfterFunc(e.request.Context(), turn.Release)
	e.onEncoded = func() {
		if stopRelease() {
			go e.access.FinishTurn(turn, e.readBytes, func() bool { return e.request.Context().Err() != nil })
		}
	}
	changes := make([]change, len(page.Changes))
	for i, c := range page.Changes {
		changes[i] = change{
			Position: c.Position, Version: c.Version, Table: c.Table, Operation: c.GetOperation(), Key: c.Key,
			Value: newOptional(strictjson.ConvertBytes(c.Value), c.HasValue()), UnixMillis: c.UnixMillis,
			User: newOptional(c.User, c.User != ""), ExpiresAt: newOptional(c.ExpiresAt, c.ExpiresAt != 0),
			Expired: c.IsExpiry(),
			Error:   c.Error,
		}
	}
	return changesReply{changes, page.Next}, err
}

func runLosses(e *exchange, message *lossesRequest) (any, error) {
	ctx, cancel := e.handler.config.Service.NewHookContext(e.request.Context())
	defer cancel()
	losses, err := e.access.ListLosses(ctx, string(message.Cursor))
	return lossesReply{losses}, err
}

func runAdmin(e *exchange, name string) (any, error) {
	ctx, cancel := e.handler.config.Service.NewHookContext(e.request.Context())
	defer cancel()
	result, err := e.access.RunAdmin(ctx, name, e.body)
	return json.RawMessage(result), err
}
