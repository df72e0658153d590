package respserver

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/host"
)

// readClock is safe on any goroutine.
func (s *Server) readClock() host.Time { return s.config.Host.Now() }

// compressCall compresses the values of a call that was read at readAt and has just been parsed.
func (s *Server) compressCall(call *gateway.Call, readAt host.Time) {
	if isTimed(call.Request.Kind) {
		call.Trace.ReadAt = readAt
	}
	if call.Request.Kind != api.KindWrite {
		return
	}
	call.Trace.ParsedAt = s.readClock()
	if !call.IsShed {
		s.codec.EncodeRequestInPlace(&call.Request)
		call.Trace.CompressedAt = s.readClock()
	}
}

// recordStages follows the reply to call, which was encoded at encodedAt and written at now.
func (s *Server) recordStages(call *gateway.Call, encodedAt, now host.Time) {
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

var timedKindNames = [api.KindCount]string{api.KindWrite: "write", api.KindGet: "get", api.KindRange: "range"}

func isTimed(kind api.RequestKind) bool { return timedKindNames[kind] != "" }

func describeCall(call *gateway.Call) api.SlowRequest {
	request := api.SlowRequest{
		Kind: timedKindNames[call.Request.Kind], User: call.Request.User, Result: "OK", Rule: call.Response.Receipt.Rule,
		OperationCount: len(call.Request.Operations), RequestBytes: call.BufferBytes,
	}
	if call.Address.IsValid() {
		request.Address = call.Address.String()
	}
	if call.Response.Error != nil {
		request.Result = call.Response.Error.Code.String()
	}
	return request
}

// appendStages appends the receipt's field for WITHSTAGES: each stage before the reply's write, in microseconds.
func appendStages(buffer []byte, cmd *command) []byte {
	durations := cmd.call.Trace.ComputeDurations(cmd.connection.server.readClock())
	buffer = resp.AppendMapHeader(resp.AppendBulk(buffer, "stages"), cmd.protocol, int(stages.ReplyWrite))
	for stage := range stages.ReplyWrite {
		buffer = appendIntegerField(buffer, stage.String(), durations[stage].Microseconds())
	}
	return buffer
}
