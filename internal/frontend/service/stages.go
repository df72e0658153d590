package service

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// compressCall compresses the values of a call that was read at readAt and has just been parsed.
func (s *Service) compressCall(call *gateway.Call, input Input) {
	if isTimed(call.Request.Kind) {
		call.Trace.ReadAt = input.ReadAt
	}
	if call.Request.Kind != api.KindWrite {
		return
	}
	call.Trace.ParsedAt = s.ReadClock()
	if input.MayOverwriteValues {
		s.codec.EncodeRequestInPlace(&call.Request)
	} else {
		s.codec.EncodeRequest(&call.Request)
	}
	call.Trace.CompressedAt = s.ReadClock()
}

// RecordStages follows the reply to call, which was encoded at encodedAt and written at now.
func (s *Service) RecordStages(call *gateway.Call, encodedAt, now host.Time) {
	if call.Trace.ReadAt == 0 {
		return
	}
	describe := func() api.SlowRequest { return describeCall(call) }
	if call.Request.Kind == api.KindWrite {
		s.config.Stages.RecordWrite(&call.Trace, encodedAt, now, describe)
	} else {
		s.config.Stages.RecordRead(&call.Trace, encodedAt, now, describe)
	}
}

var timedKindNames = [api.KindCount]string{
	api.KindWrite: "write", api.KindGet: "get", api.KindRange: "range", api.KindQuery: "query",
}

func isTimed(kind api.RequestKind) bool { return timedKindNames[kind] != "" }

func describeCall(call *gateway.Call) api.SlowRequest {
	request := api.SlowRequest{
		Kind: timedKindNames[call.Request.Kind], User: call.Request.User, Result: "OK", Rule: call.Response.Receipt.Rule,
		OperationCount: len(call.Request.Operations), RequestBytes: call.BufferBytes, Rows: listRows(call),
	}
	if call.Address.IsValid() {
		request.Address = call.Address.String()
	}
	if call.Response.Error != nil {
		request.Result = call.Response.Error.Code.String()
	}
	return request
}

// maxListedRowCount bounds the memory of a slow request, whose transaction may have api.MaxOperations keys.
const maxListedRowCount = 4

// listRows returns api.SlowRequest.Rows.
func listRows(call *gateway.Call) (rows []api.RowName) {
	request, operations := &call.Request, call.Request.Operations
	switch failure := call.Response.Error; {
	case request.Kind == api.KindQuery:
		return []api.RowName{api.NewRowName(request.Table, nil)} // Its Key is a bound of index entries.
	case request.Kind != api.KindWrite:
		return []api.RowName{api.NewRowName(request.Table, request.Key)}
	case failure != nil && failure.Conflict.Operation > 0 && failure.Conflict.Operation <= len(operations):
		operations = operations[failure.Conflict.Operation-1:][:1]
	}
	for _, operation := range operations[:min(len(operations), maxListedRowCount)] {
		rows = append(rows, api.NewRowName(operation.Table, operation.Key))
	}
	return rows
}
