package respserver

import (
	"strings"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/codec/stages"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata"
)

// replyEncoder encodes the replies of one flush.
type replyEncoder struct {
	buffer []byte
	// Consecutive receipts mostly differ only in position and results. sharedFields is the encoding
	// of the other fields of the last one, and sharedKey identifies them.
	sharedKey    receiptKey
	sharedFields []byte
	// valueBuffer holds the decompressed values of a small reply until they are encoded.
	valueBuffer [32 << 10]byte
}

type receiptKey struct {
	state            *metadata.State
	confirmedBy      api.NodeSet
	leader           api.NodeID
	reason           api.Reason
	degraded, atRisk bool
	rule             string
	epoch            uint64
	nodeNames        *api.NodeNames
}

func (e *replyEncoder) encodeReply(cmd *command) {
	if cmd.revocation != nil {
		e.buffer = appendError(e.buffer, cmd.revocation)
		return
	}
	response, protocol := &cmd.call.Response, cmd.protocol
	cmd.connection.service.DecodeResponse(e.valueBuffer[:], cmd.call.Request.Fields, response)
	switch {
	case !cmd.forwarded:
		e.buffer = append(e.buffer, cmd.storage...)
	case response.Error != nil:
		e.buffer = appendError(e.buffer, response.Error)
	case response.Kind == api.KindGet:
		e.buffer = appendGetReply(e.buffer, protocol, response)
	case response.Kind == api.KindRange:
		e.buffer = appendRangeReply(e.buffer, protocol, response, cmd.withTTL)
	case response.Kind == api.KindQuery:
		e.buffer = appendQueryReply(e.buffer, protocol, &cmd.call, cmd.withTTL, cmd.connection.service.GetState().GetClusterVersion())
	case response.Kind == api.KindOutcome || response.Kind == api.KindCancel:
		e.buffer = appendOutcomeReply(e.buffer, protocol, cmd.connection.service.GetState(), &cmd.call)
	case response.Kind == api.KindPosition:
		e.buffer = appendPositionField(resp.AppendMapHeader(e.buffer, protocol, 2), "position", response.Version)
		e.buffer = appendIntegerField(e.buffer, "time", response.UnixMillis)
	case response.Kind == api.KindSnapshot:
		e.buffer = appendSnapshotReply(e.buffer, protocol, response.GetSnapshotID())
	case cmd.call.Trace.IsRequested:
		e.buffer = resp.AppendMapHeader(e.buffer, protocol, receiptFieldCount+1)
		e.encodeReceiptFields(cmd.connection.service.GetState(), &response.Receipt)
		e.buffer = appendStages(e.buffer, cmd)
	default:
		e.buffer = resp.AppendMapHeader(e.buffer, protocol, receiptFieldCount)
		e.encodeReceiptFields(cmd.connection.service.GetState(), &response.Receipt)
	}
}

const receiptFieldCount = 9

func (e *replyEncoder) encodeReceiptFields(state *metadata.State, receipt *api.Receipt) {
	key := receiptKey{
		state, receipt.ConfirmedBy, receipt.Leader, receipt.Reason, receipt.Degraded, receipt.AtRisk, receipt.Rule,
		receipt.Position.Epoch, receipt.NodeNames,
	}
	if key != e.sharedKey {
		fields := appendTextField(e.sharedFields[:0], "rule", receipt.Rule)
		fields = appendFlagField(fields, "degraded", receipt.Degraded)
		fields = appendTextField(fields, "reason", receipt.Reason.String())
		fields = appendTextField(fields, "confirmed_by", strings.Join(state.ListConfirmerNames(receipt), ","))
		fields = appendFlagField(fields, "at_risk", receipt.AtRisk)
		fields = appendTextField(fields, "leader", state.GetLeaderName(receipt))
		e.sharedKey = key
		e.sharedFields = resp.AppendBulk(fields, "results")
	}
	buffer := appendPositionField(e.buffer, "position", receipt.Position)
	buffer = resp.AppendArrayHeader(append(buffer, e.sharedFields...), len(receipt.Results))
	for _, result := range receipt.Results {
		buffer = resp.AppendInteger(buffer, result)
	}
	e.buffer = appendFlagField(buffer, "replayed", receipt.Replayed)
}

func appendOutcomeReply(buffer []byte, protocol resp.Protocol, state *metadata.State, call *gateway.Call) []byte {
	response := &call.Response
	buffer = appendTextField(resp.AppendMapHeader(buffer, protocol, 6), "state", response.Outcome.String())
	buffer = appendOptionalPosition(resp.AppendBulk(buffer, "position"), protocol, response.Version)
	buffer = appendOptionalText(resp.AppendBulk(buffer, "rule"), protocol, response.Receipt.Rule)
	buffer = appendTextField(buffer, "confirmed_by", strings.Join(state.ListConfirmerNames(&response.Receipt), ","))
	buffer = appendFlagField(buffer, "at_risk", response.Receipt.AtRisk)
	return appendOptionalText(resp.AppendBulk(buffer, "user"), protocol, call.Request.GetIDOwner())
}

func appendGetReply(buffer []byte, protocol resp.Protocol, response *api.Response) []byte {
	if !response.Found && !response.InDoubt {
		return resp.AppendNull(buffer, protocol)
	}
	buffer = resp.AppendBulk(resp.AppendMapHeader(buffer, protocol, 4), "value")
	if response.Found {
		buffer = appendPositionField(resp.AppendBulk(buffer, response.Value), "version", response.Version)
	} else {
		buffer = resp.AppendNull(resp.AppendBulk(resp.AppendNull(buffer, protocol), "version"), protocol)
	}
	buffer = appendFlagField(buffer, "in_doubt", response.InDoubt)
	return appendTTL(resp.AppendBulk(buffer, "ttl_ms"), protocol, response.ExpiresAt, response.UnixMillis)
}

// appendTTL appends the milliseconds from now to expiresAt, or null if that is 0. A row that is due has 0 left.
func appendTTL(buffer []byte, protocol resp.Protocol, expiresAt, now int64) []byte {
	if expiresAt == 0 {
		return resp.AppendNull(buffer, protocol)
	}
	return resp.AppendInteger(buffer, max(expiresAt-now, 0))
}

func appendRangeReply(buffer []byte, protocol resp.Protocol, response *api.Response, withTTL bool) []byte {
	fieldCount, columnCount := 3, 3
	if withTTL {
		fieldCount = 4
		columnCount = 4
	}
	buffer = resp.AppendBulk(resp.AppendMapHeader(buffer, protocol, fieldCount), "rows")
	buffer = resp.AppendArrayHeader(buffer, len(response.Rows))
	for _, row := range response.Rows {
		buffer = resp.AppendBulk(resp.AppendArrayHeader(buffer, columnCount), row.Key)
		buffer = appendPosition(resp.AppendBulk(buffer, row.Value), row.Version)
		if withTTL {
			buffer = appendTTL(buffer, protocol, row.ExpiresAt, response.UnixMillis)
		}
	}
	buffer = appendOptionalText(resp.AppendBulk(buffer, "next"), protocol, response.Next)
	buffer = appendFlagField(buffer, "in_doubt", response.InDoubt)
	if withTTL {
		buffer = appendIntegerField(buffer, "time", response.UnixMillis)
	}
	return buffer
}

func appendError(buffer []byte, err error) []byte {
	return resp.AppendError(buffer, service.ConvertError(err).FormatReply())
}

func appendTextField[T resp.Text](buffer []byte, name string, value T) []byte {
	return resp.AppendBulk(resp.AppendBulk(buffer, name), value)
}

func appendOptionalText[T resp.Text](buffer []byte, protocol resp.Protocol, text T) []byte {
	if len(text) == 0 {
		return resp.AppendNull(buffer, protocol)
	}
	return resp.AppendBulk(buffer, text)
}

func appendIntegerField(buffer []byte, name string, value int64) []byte {
	return resp.AppendInteger(resp.AppendBulk(buffer, name), value)
}

func appendFlagField(buffer []byte, name string, value bool) []byte {
	return resp.AppendFlag(resp.AppendBulk(buffer, name), value)
}

func appendPositionField(buffer []byte, name string, position api.Position) []byte {
	return appendPosition(resp.AppendBulk(buffer, name), position)
}

func appendOptionalPosition(buffer []byte, protocol resp.Protocol, position api.Position) []byte {
	if position == (api.Position{}) {
		return resp.AppendNull(buffer, protocol)
	}
	return appendPosition(buffer, position)
}

func appendPosition(buffer []byte, position api.Position) []byte {
	var text [41]byte
	return resp.AppendBulk(buffer, position.AppendTo(text[:0]))
}

// appendStages appends the receipt's field for WITHSTAGES: each stage before the reply's write, in microseconds.
func appendStages(buffer []byte, cmd *command) []byte {
	durations := cmd.call.Trace.ComputeDurations(cmd.connection.service.ReadClock())
	buffer = resp.AppendMapHeader(resp.AppendBulk(buffer, "stages"), cmd.protocol, int(stages.ReplyWrite))
	for stage := range stages.ReplyWrite {
		buffer = appendIntegerField(buffer, stage.String(), durations[stage].Microseconds())
	}
	return buffer
}
