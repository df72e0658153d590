package forward

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/wire"
)

// A reply batch is encoded as follows.
//
//	batch    = version shard run number sequence sequenced reset response_count response...
//	response = kind tag failed ( code dependent message | receipt | read )
//	receipt  = position new_rule [rule] confirmed_by results degraded at_risk reason leader
//	read     = found in_doubt outcome value version next required_allowance row_count ( key value version )...
//
// A receipt without new_rule repeats the rule of the previous receipt in its batch.
const (
	minResponseBytes = 6
	minRowBytes      = 4
)

// EstimateResponseSize returns an upper bound on the encoded size of response.
func EstimateResponseSize(response *api.Response) int {
	if response.Error != nil {
		return 24 + len(response.Error.Message)
	}
	size := 60 + len(response.Receipt.Rule) + 10*len(response.Receipt.Results) + len(response.Value) + len(response.Next)
	for i := range response.Rows {
		size += 28 + len(response.Rows[i].Key) + len(response.Rows[i].Value)
	}
	return size
}

func hasReceipt(kind api.RequestKind) bool {
	return kind == api.KindWrite || kind == api.KindAwait || kind == api.KindVerify
}

// EncodeReplies encodes batch with one allocation. It keeps no reference to batch.
func EncodeReplies(batch *ReplyBatch) []byte {
	size := maxHeaderBytes
	for i := range batch.Responses {
		size += EstimateResponseSize(&batch.Responses[i])
	}
	buffer := wire.AppendUint(appendHeader(make([]byte, 0, size), batch.Stream), batch.Sequence)
	buffer = wire.AppendUint(buffer, batch.Sequenced)
	buffer = wire.AppendUint(wire.AppendBool(buffer, batch.Reset), uint64(len(batch.Responses)))
	previousRule := ""
	for i := range batch.Responses {
		response := &batch.Responses[i]
		buffer = wire.AppendUint(append(buffer, byte(response.Kind)), response.Tag)
		buffer = wire.AppendBool(buffer, response.Error != nil)
		switch {
		case response.Error != nil:
			buffer = wire.AppendBool(append(buffer, byte(response.Error.Code)), response.Error.Dependent)
			buffer = wire.AppendBytes(buffer, response.Error.Message)
		case hasReceipt(response.Kind):
			buffer = appendReceipt(buffer, &response.Receipt, previousRule)
			previousRule = response.Receipt.Rule
		default:
			buffer = appendReadResult(buffer, response)
		}
	}
	return buffer
}

// DecodeReplies decodes and validates a batch. The result aliases payload.
func DecodeReplies(payload []byte) (ReplyBatch, error) { return DecodeRepliesInto(payload, nil) }

// DecodeRepliesInto is DecodeReplies that stores the responses in scratch if they fit its capacity.
func DecodeRepliesInto(payload []byte, scratch []api.Response) (ReplyBatch, error) {
	reader := wire.NewReader(payload)
	stream, err := readHeader(reader)
	if err != nil {
		return ReplyBatch{}, err
	}
	batch := ReplyBatch{Stream: stream, Sequence: reader.Uint(), Sequenced: reader.Uint(), Reset: reader.Bool()}
	batch.Responses = append(scratch[:0], make([]api.Response, reader.Count(minResponseBytes))...)
	previousRule := ""
	for i := range batch.Responses {
		response := &batch.Responses[i]
		response.Kind, response.Tag = readEnum(reader, api.KindSwitchover), reader.Uint()
		switch failed := reader.Bool(); {
		case failed:
			response.Error = &api.Error{Code: readEnum(reader, api.CodeLost), Dependent: reader.Bool(), Message: string(reader.Bytes())}
		case hasReceipt(response.Kind):
			readReceipt(reader, &response.Receipt, previousRule)
			previousRule = response.Receipt.Rule
		default:
			readReadResult(reader, response)
		}
	}
	if err := reader.Err(); err != nil {
		return ReplyBatch{}, err
	}
	return batch, nil
}

func readEnum[T ~uint8](reader *wire.Reader, last T) T {
	value := T(reader.Byte())
	if value > last {
		reader.Fail()
	}
	return value
}

func appendReceipt(buffer []byte, receipt *api.Receipt, previousRule string) []byte {
	newRule := receipt.Rule != previousRule
	buffer = wire.AppendBool(wire.AppendPosition(buffer, receipt.Position), newRule)
	if newRule {
		buffer = wire.AppendBytes(buffer, receipt.Rule)
	}
	buffer = wire.AppendList(wire.AppendUint(buffer, uint64(receipt.ConfirmedBy)), receipt.Results)
	buffer = wire.AppendBool(wire.AppendBool(buffer, receipt.Degraded), receipt.AtRisk)
	return append(buffer, byte(receipt.Reason), byte(receipt.Leader))
}

func readReceipt(reader *wire.Reader, receipt *api.Receipt, previousRule string) {
	receipt.Position, receipt.Rule = reader.Position(), previousRule
	if newRule := reader.Bool(); newRule {
		receipt.Rule = string(reader.Bytes())
	}
	receipt.ConfirmedBy, receipt.Results = api.NodeSet(reader.Uint()), wire.ReadList[int64](reader)
	receipt.Degraded, receipt.AtRisk = reader.Bool(), reader.Bool()
	receipt.Reason, receipt.Leader = readEnum(reader, api.ReasonOperator), api.NodeID(reader.Byte())
}

func appendReadResult(buffer []byte, response *api.Response) []byte {
	buffer = append(wire.AppendBool(wire.AppendBool(buffer, response.Found), response.InDoubt), byte(response.Outcome))
	buffer = wire.AppendBytes(wire.AppendPosition(wire.AppendBytes(buffer, response.Value), response.Version), response.Next)
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(response.RequiredAllowance)), uint64(len(response.Rows)))
	for i := range response.Rows {
		row := &response.Rows[i]
		buffer = wire.AppendPosition(wire.AppendBytes(wire.AppendBytes(buffer, row.Key), row.Value), row.Version)
	}
	return buffer
}

func readReadResult(reader *wire.Reader, response *api.Response) {
	response.Found, response.InDoubt, response.Outcome = reader.Bool(), reader.Bool(), readEnum(reader, api.OutcomeInDoubt)
	response.Value, response.Version, response.Next = readBytes(reader), reader.Position(), readBytes(reader)
	response.RequiredAllowance = readAllowance(reader)
	if count := reader.Count(minRowBytes); count > 0 {
		response.Rows = make([]api.Row, count)
	}
	for i := range response.Rows {
		response.Rows[i] = api.Row{Key: reader.Bytes(), Value: reader.Bytes(), Version: reader.Position()}
	}
}
