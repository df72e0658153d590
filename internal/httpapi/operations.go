package httpapi

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/forward"
	"github.com/tervola/quorate/internal/frontend"
	"github.com/tervola/quorate/internal/strictjson"
)

// exchange is one authenticated request.
type exchange struct {
	handler *handler
	request *http.Request
	access  frontend.Access
	body    []byte
	// requestID is set by a write, for its error reply.
	requestID string
	// readBytes is set by a read, to the size of its keys and values.
	readBytes int
}

// operation returns the value to encode as the reply.
type operation func(*exchange) (any, error)

var routes = map[string]operation{
	"POST /v1/put":     newWriteOperation("put"),
	"POST /v1/delete":  newWriteOperation("delete"),
	"POST /v1/add":     newWriteOperation("add"),
	"POST /v1/txn":     newOperation(runTransaction),
	"POST /v1/get":     newOperation(runGet),
	"POST /v1/range":   newOperation(runRange),
	"POST /v1/await":   newOperation(runAwait),
	"POST /v1/outcome": newOperation(runOutcome),
	"POST /v1/changes": newOperation(runChanges),
	"GET /v1/losses":   func(e *exchange) (any, error) { return lossesReply{e.access.ListLosses()}, nil },
	"GET /v1/status":   func(e *exchange) (any, error) { return runAdmin(e, "status") },

	"POST /v1/admin/{operation}": func(e *exchange) (any, error) { return runAdmin(e, e.request.PathValue("operation")) },
}

var (
	operationKinds     = map[string]api.OperationKind{"put": api.OpPut, "delete": api.OpDelete, "add": api.OpAdd, "check": api.OpCheck}
	errMissingPosition = errors.New("position is required")
)

func newOperation[T any](run func(*exchange, *T) (any, error)) operation {
	return func(e *exchange) (any, error) {
		var message T
		if err := e.runCodec(len(e.body), func() error { return strictjson.Decode(e.body, &message) }); err != nil {
			return nil, fmt.Errorf("invalid JSON request body: %w", err)
		}
		return run(e, &message)
	}
}

func newWriteOperation(name string) operation {
	return newOperation(func(e *exchange, message *writeRequest) (any, error) {
		return runTransaction(e, &transactionRequest{message.writeOptions, []transactionOperation{{name, message.operationFields}}})
	})
}

func runTransaction(e *exchange, message *transactionRequest) (any, error) {
	request := api.Request{Scope: []byte(message.Scope)}
	for i := range message.Operations {
		converted, err := message.Operations[i].convertOperation()
		if err != nil {
			return nil, fmt.Errorf("operation %d: %w", i+1, err)
		}
		request.Operations = append(request.Operations, converted)
	}
	e.requestID = message.ID
	if e.requestID == "" && !slices.ContainsFunc(request.Operations, func(o api.Operation) bool { return o.Kind == api.OpAdd }) {
		e.requestID = rand.Text()
	}
	return e.requestReceipt(&request)
}

func (o *transactionOperation) convertOperation() (api.Operation, error) {
	kind, known := operationKinds[strings.ToLower(o.Operation)]
	converted := api.Operation{Kind: kind, Table: []byte(o.Table), Key: o.Key, Value: getOrDefault(o.Value, nil), TTLSeconds: o.TTLSeconds}
	switch {
	case !known:
		return converted, fmt.Errorf("invalid operation %.32q: expected put, delete, add or check", o.Operation)
	case (kind == api.OpPut) != (o.Value != nil) || kind != api.OpPut && o.TTLSeconds != 0:
		return converted, errors.New("put requires value, and only put allows value and ttl_seconds")
	case (kind == api.OpAdd) != (o.Delta != nil) || kind != api.OpAdd && (o.Min != nil || o.Max != nil):
		return converted, errors.New("add requires delta, and only add allows delta, min and max")
	case o.IfAbsent && (o.IfVersion != nil || kind == api.OpDelete || kind == api.OpAdd):
		return converted, errors.New("if_absent is allowed only on a put or check without if_version")
	case kind == api.OpAdd && o.IfVersion != nil:
		return converted, errors.New("add does not allow if_version")
	case kind == api.OpAdd:
		converted.Delta, converted.Min, converted.Max = *o.Delta, getOrDefault(o.Min, math.MinInt64), getOrDefault(o.Max, math.MaxInt64)
	case o.IfAbsent:
		converted.Condition = api.IfAbsent
	case o.IfVersion != nil:
		converted.Condition, converted.Version = api.IfVersion, *o.IfVersion
	}
	return converted, nil
}

func (e *exchange) requestReceipt(request *api.Request) (any, error) {
	response, err := e.access.Execute(e.request.Context(), request, []byte(e.requestID))
	if err != nil {
		return nil, err
	}
	receipt, state := response.Receipt, e.access.GetState()
	return receiptReply{
		Position: receipt.Position, Rule: receipt.Rule, Degraded: receipt.Degraded, Reason: receipt.Reason.String(),
		ConfirmedBy: state.ListNodeNames(receipt.ConfirmedBy),
		AtRisk:      receipt.AtRisk,
		Leader:      state.GetNodeName(receipt.Leader),
		Results:     append([]int64{}, receipt.Results...),
	}, nil
}

func (e *exchange) executeRead(request *api.Request, options readOptions) (api.Response, error) {
	request.Table = []byte(options.Table)
	switch {
	case options.StaleMillis != nil && options.After != nil:
		return api.Response{}, errors.New("stale_ms and after are mutually exclusive")
	case options.StaleMillis != nil:
		request.Consistency, request.MaxStaleness = api.Stale, time.Duration(*options.StaleMillis)*time.Millisecond
	case options.After != nil:
		request.Consistency, request.Position = api.After, *options.After
	}
	response, err := e.access.Execute(e.request.Context(), request, nil)
	e.readBytes = forward.GetReadSize(&response)
	return response, err
}

func runGet(e *exchange, message *getRequest) (any, error) {
	response, err := e.executeRead(&api.Request{Kind: api.KindGet, Key: message.Key}, message.readOptions)
	return getReply{newOptional(strictjson.ConvertBytes(response.Value), response.Found), newOptional(response.Version, response.Found), response.InDoubt}, err
}

func runRange(e *exchange, message *rangeRequest) (any, error) {
	limit := getOrDefault(message.Limit, api.DefaultPageLimit)
	request := api.Request{Kind: api.KindRange, Key: message.Start, End: message.End, Limit: limit, Reverse: message.Reverse}
	response, err := e.executeRead(&request, message.readOptions)
	rows := make([]rangeRow, len(response.Rows))
	for i, row := range response.Rows {
		rows[i] = rangeRow{row.Key, strictjson.ConvertBytes(row.Value), row.Version}
	}
	return rangeReply{rows, newOptional(byteString(response.Next), len(response.Next) > 0), response.InDoubt}, err
}

func runAwait(e *exchange, message *awaitRequest) (any, error) {
	if message.Position == nil {
		return nil, errMissingPosition
	}
	return e.requestReceipt(&api.Request{Kind: api.KindAwait, Position: *message.Position, Scope: []byte(message.Scope)})
}

func runOutcome(e *exchange, message *outcomeRequest) (any, error) {
	response, err := e.access.Execute(e.request.Context(), &api.Request{Kind: api.KindOutcome}, []byte(message.ID))
	return outcomeReply{response.Outcome.String(), newOptional(response.Version, response.Version != api.Position{})}, err
}

func runChanges(e *exchange, message *changesRequest) (any, error) {
	if message.Position == nil {
		return nil, errMissingPosition
	}
	page, err := e.access.ReadChanges(e.request.Context(), api.ChangesRequest{
		After: *message.Position, Table: message.Table, Limit: getOrDefault(message.Limit, api.DefaultPageLimit),
		Block: time.Duration(message.BlockMillis) * time.Millisecond,
	})
	e.readBytes = page.EstimateSize()
	changes := make([]change, len(page.Changes))
	for i, c := range page.Changes {
		changes[i] = change{c.Position, c.Version, c.Table, c.GetOperation(), c.Key, newOptional(strictjson.ConvertBytes(c.Value), !c.Delete)}
	}
	return changesReply{changes, page.Next}, err
}

func runAdmin(e *exchange, name string) (any, error) {
	result, err := e.access.RunAdmin(e.request.Context(), name, e.body)
	return json.RawMessage(result), err
}
