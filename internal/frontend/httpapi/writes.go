package httpapi

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/service"
)

// operationNames holds the name of each api.OperationKind in JSON.
var operationNames = func() (names []string) {
	for kind := range api.OperationKindCount {
		names = append(names, strings.ToLower(kind.Properties().Name))
	}
	return names
}()

func newWriteOperation(name string) operation {
	return newOperation(func(e *exchange, message *writeRequest) (any, error) {
		operations := []transactionOperation{{name, message.operationFields}}
		return runTransaction(e, &transactionRequest{message.writeOptions, operations})
	})
}

func runTransaction(e *exchange, message *transactionRequest) (any, error) {
	request := api.Request{Scope: []byte(message.Scope), Since: convertSince(message.Since)}
	for i := range message.Operations {
		converted, err := message.Operations[i].convertOperation()
		if err != nil {
			return nil, fmt.Errorf("operation %d: %w", i+1, err)
		}
		request.Operations = append(request.Operations, converted)
	}
	e.requestID = string(message.ID)
	if e.requestID != "" {
		return e.requestReceipt(&request)
	}
	for _, operation := range request.Operations {
		if operation.Kind.Properties().Reads != api.RowNone {
			return nil, fmt.Errorf(`a write that contains %s needs an ID: set "id" to a unique string, such as a UUID`,
				operationNames[operation.Kind])
		}
	}
	return e.requestWithGeneratedID(request)
}

// requestWithGeneratedID chooses the ID here, so that every error can name it. The leader cannot tell such an ID from
// a client's, which a fenced table refuses even with write_while_fenced. The gateway then assigns one instead.
func (e *exchange) requestWithGeneratedID(request api.Request) (any, error) {
	attempt := request
	attempt.Operations = slices.Clone(request.Operations) // An attempt replaces the values with their stored forms.
	e.requestID = rand.Text()
	receipt, err := e.requestReceipt(&attempt)
	if err == nil {
		return receipt, nil
	}
	failure := service.ConvertError(err)
	failure = cmp.Or(failure.Attempt, failure) // The ID has had no other attempt.
	if failure.Code == api.CodeRefused && failure.Reason == api.ErrorFencedResend {
		e.requestID = ""
		return e.requestReceipt(&request)
	}
	return nil, failure
}

// explainEarlyRefusal returns the reply to a request that failed with err before its operation had decoded the body.
// That may be a resend, unless body, which is at its first byte, can be read, and has no ID.
func (e *exchange) explainEarlyRefusal(err error, body io.Reader) error {
	failure := service.ConvertError(err)
	if failure.Code != api.CodeRefused || !slices.Contains(effectPatterns, e.request.Pattern) {
		return failure
	}
	id, isKnown := findRequestID(io.LimitReader(body, maxBodyBytes))
	if isKnown && id == "" {
		return failure
	}
	e.requestID = id
	return failure.ExplainToResender([]byte(id))
}

func convertSince(since *api.Position) api.Position {
	if since == nil {
		return api.Position{}
	}
	return service.ConvertSince(*since)
}

func (o *transactionOperation) convertOperation() (api.Operation, error) {
	index := slices.Index(operationNames, strings.ToLower(o.Operation))
	if index < 0 {
		return api.Operation{}, fmt.Errorf("invalid operation %.32q: expected one of %s", o.Operation,
			strings.Join(operationNames, ", "))
	}
	kind := api.OperationKind(index)
	err := o.validateFields(kind)
	if err != nil {
		return api.Operation{}, err
	}
	converted := api.Operation{
		Kind: kind, Table: []byte(o.Table), Key: o.Key,
		Value: getOrDefault(o.Value, nil), TTLSeconds: getOrDefault(o.TTLSeconds, 0),
	}
	if kind == api.OpPatch {
		converted.Value = o.Patch
	}
	for i := range o.If {
		condition, err := o.If[i].ToCondition()
		if err != nil {
			return api.Operation{}, fmt.Errorf("element %d of if: %w", i+1, err)
		}
		converted.FieldConditions = append(converted.FieldConditions, condition)
	}
	if converted.GetOperands() == api.CounterOperands {
		converted.Delta = *o.Delta
		converted.Min = getOrDefault(o.Min, math.MinInt64)
		converted.Max = getOrDefault(o.Max, math.MaxInt64)
	}
	switch {
	case o.IfAbsent:
		converted.Condition = api.IfAbsent
	case o.IfExists:
		converted.Condition = api.IfExists
	case o.IfVersion != nil:
		converted.Condition = api.IfVersion
		converted.Version = *o.IfVersion
	}
	return converted, nil
}

func (o *operationFields) validateFields(kind api.OperationKind) error {
	operands := kind.Properties().Operands
	hasValue, hasDelta := operands == api.ValueOperands, operands == api.CounterOperands
	switch {
	case o.Table == "":
		return errMissingTable
	case (kind == api.OpPatch) != (o.Patch != nil):
		return errors.New("patch requires the field patch, which no other operation allows")
	case (kind == api.OpPut) != (o.Value != nil) || (!hasValue && o.TTLSeconds != nil):
		return errors.New("put requires value, and only put allows value; only put and patch allow ttl_seconds")
	case o.If != nil && (len(o.If) == 0 || !kind.Properties().AllowsFieldConditions):
		return errors.New("if needs at least one condition, and add does not allow it")
	case o.TTLSeconds != nil && *o.TTLSeconds == 0:
		return errors.New("ttl_seconds is 0; expected 1 or more, or omit the field for no expiry")
	case hasDelta != (o.Delta != nil) || (!hasDelta && (o.Min != nil || o.Max != nil)):
		return errors.New("add requires delta, and only add allows delta, min and max")
	case o.IfAbsent && !kind.Allows(api.IfAbsent):
		return fmt.Errorf("%s does not allow if_absent", operationNames[kind])
	case o.IfExists && !kind.Allows(api.IfExists):
		return fmt.Errorf("%s does not allow if_exists", operationNames[kind])
	case o.IfVersion != nil && !kind.Allows(api.IfVersion):
		return fmt.Errorf("%s does not allow if_version", operationNames[kind])
	case (o.IfAbsent && o.IfExists) || (o.IfVersion != nil && (o.IfAbsent || o.IfExists)):
		return errors.New("if_absent, if_exists and if_version are mutually exclusive")
	default:
		return nil
	}
}

func (e *exchange) requestReceipt(request *api.Request) (any, error) {
	response, err := e.access.Execute(e.request.Context(), request, []byte(e.requestID))
	if err != nil {
		return nil, err
	}
	receipt, state := response.Receipt, e.handler.config.Service.GetState()
	return receiptReply{
		Position: receipt.Position, Rule: receipt.Rule, Degraded: receipt.Degraded, Reason: receipt.Reason.String(),
		ConfirmedBy: state.ListConfirmerNames(&receipt),
		AtRisk:      receipt.AtRisk,
		Leader:      state.GetLeaderName(&receipt),
		Results:     append([]int64{}, receipt.Results...),
		Replayed:    receipt.Replayed,
	}, nil
}

func runAwait(e *exchange, message *awaitRequest) (any, error) {
	if message.Position == nil {
		return nil, errMissingPosition
	}
	return e.requestReceipt(&api.Request{Kind: api.KindAwait, Position: *message.Position, Scope: []byte(message.Scope)})
}

func runOutcome(e *exchange, message *outcomeRequest) (any, error) {
	return e.requestOutcome(&api.Request{Kind: api.KindOutcome}, message)
}

func runCancel(e *exchange, message *cancelRequest) (any, error) {
	request := api.Request{Kind: api.KindCancel, Since: convertSince(message.Since)}
	return e.requestOutcome(&request, &message.outcomeRequest)
}

func (e *exchange) requestOutcome(request *api.Request, message *outcomeRequest) (any, error) {
	request.Key = []byte(message.ForUser)
	response, err := e.access.Execute(e.request.Context(), request, []byte(message.ID))
	if err != nil {
		return nil, err
	}
	return outcomeReply{
		State:       response.Outcome.String(),
		Position:    newOptional(response.Version, response.Version != api.Position{}),
		Rule:        newOptional(response.Receipt.Rule, response.Receipt.Rule != ""),
		ConfirmedBy: e.handler.config.Service.GetState().ListConfirmerNames(&response.Receipt),
		AtRisk:      response.Receipt.AtRisk,
		User:        newOptional(request.GetIDOwner(), request.GetIDOwner() != ""),
	}, nil
}

func runPosition(e *exchange) (any, error) {
	response, err := e.access.Execute(e.request.Context(), &api.Request{Kind: api.KindPosition}, nil)
	return positionReply{response.Version, response.UnixMillis}, err
}
