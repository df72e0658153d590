package forward

import (
	"bytes"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/cpucache"
	"github.com/tervola/quorate/internal/base/slicepool"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/stages"
)

// A reply batch is encoded as follows.
//
//	batch    = version router run number sequence sequenced settled credits position stale_index reserved
//	            safe_index write_outage flags [unconfirmed_tag] [time] [names] [retention] [waiting]
//	            [unique_tables] reset response_count response... runs
//	names    = name...                                                                        one for each slot
//	response = kind tag reserved failed ( error | receipt | read | receipt read )             by kind
//	error    = code dependent message reason all_attempts conflict_operation conflict_reason
//	receipt  = position new_rule [rule] confirmed_by results degraded at_risk receipt_flags [zero_bases] reason leader
//	read     = found in_doubt outcome value version next expires_at unix_millis required_byte_limit row_count row...
//	row      = key value version expires_at
//
// A receipt without new_rule repeats the rule of the previous receipt in its batch. Both reserved fields are
// written as 0. Release 0.4.0 sets the first, and would set the second only to defer a write; see reservedValue.
const (
	minResponseBytes = 3
	minRowBytes      = 4
)

// Each of these but the first announces one of the optional fields, in their order. Only a leader of release 0.4.0
// sends its time, which the decoder skips.
const (
	flagInteractiveClients byte = 1 << iota
	flagParallelReads
	flagTime
	flagNodeNames
	flagRetention
	flagWaiting
	flagCatalog
)

// The flags of a receipt.
const (
	flagReplayed byte = 1 << iota
	flagZeroBases
)

// EstimateResponseSize returns an upper bound on the encoded size of response.
func EstimateResponseSize(response *api.Response) int {
	if response.Error != nil {
		return 32 + len(response.Error.Message) + len(response.Error.Reason)
	}
	size := 110 + len(response.Receipt.Rule) + 13*len(response.Receipt.Results) + len(response.Value) + len(response.Next)
	for i := range response.Rows {
		size += 38 + len(response.Rows[i].Key) + len(response.Rows[i].Value)
	}
	return size
}

func hasOnlyReceipt(kind api.RequestKind) bool {
	return kind == api.KindWrite || kind == api.KindAwait || kind == api.KindVerify
}

func hasReceipt(kind api.RequestKind) bool {
	return hasOnlyReceipt(kind) || kind == api.KindOutcome || kind == api.KindCancel
}

var scratchPool slicepool.Pool[byte]

// EncodeReplies encodes batch. It keeps no reference to batch.
func EncodeReplies(batch *ReplyBatch) []byte {
	size := maxHeaderBytes + estimateCreditsSize(batch.Credits) + len(batch.Runs)*stages.MaxEncodedRunBytes
	for i := range batch.Responses {
		size += EstimateResponseSize(&batch.Responses[i])
	}
	// A typical receipt takes a tenth of its estimate.
	scratch := AppendReplies(scratchPool.Get(size)[:0], batch)
	defer scratchPool.Put(scratch)
	return bytes.Clone(scratch)
}

// maxKeptResponseCount bounds the capacity that a small reply passes on to the next.
const maxKeptResponseCount = 128

var responsePool slicepool.Pool[api.Response]

// responseLookahead is how far ahead AddResponse loads the array, which the writer of another core has zeroed.
const responseLookahead = 3

// AddResponse appends a zero response, and returns it. The array of Responses must be zero beyond its length.
func (batch *ReplyBatch) AddResponse() *api.Response {
	count := len(batch.Responses)
	if count == cap(batch.Responses) {
		grown := append(responsePool.Get(max(2*count, 8))[:0], batch.Responses...)
		responsePool.Put(batch.Responses)
		batch.Responses = grown
	}
	if next := count + responseLookahead; next < cap(batch.Responses) {
		cpucache.PrefetchForWrite(&batch.Responses[:next+1][next])
	}
	batch.Responses = batch.Responses[:count+1]
	return &batch.Responses[count]
}

// TakeResponses returns a copy of batch that owns its first count responses and its Waiting. batch keeps the others.
func (batch *ReplyBatch) TakeResponses(count int) *ReplyBatch {
	taken, rest := new(*batch), batch.Responses[count:]
	batch.Waiting = Waiting{}
	if count <= len(rest) {
		// Copying the smaller part keeps the division of a long list linear.
		taken.Responses = append(responsePool.Get(count)[:0], batch.Responses[:count]...)
		clear(batch.Responses[:count])
		batch.Responses = rest
		return taken
	}
	// Replies with a few reads alternate with replies that hold a frame's receipts, which must not regrow the array.
	capacity := max(2*count, min(cap(batch.Responses), maxKeptResponseCount))
	taken.Responses = batch.Responses[:count]
	batch.Responses = append(responsePool.Get(capacity)[:0], rest...)
	clear(rest)
	return taken
}

// Recycle releases the memory of Responses, to which nothing else may refer.
func (batch *ReplyBatch) Recycle() {
	responsePool.Put(batch.Responses)
	batch.Responses = nil
}

// AppendReplies is EncodeReplies into buffer.
func AppendReplies(buffer []byte, batch *ReplyBatch) []byte {
	buffer = wire.AppendUint(appendHeader(buffer, batch.Stream), batch.Sequence)
	buffer = wire.AppendUint(buffer, batch.Sequenced)
	buffer = appendCredits(wire.AppendUint(buffer, batch.Settled), batch.Credits)
	buffer = wire.AppendUint(wire.AppendPosition(buffer, batch.Contact.Position), batch.Contact.StaleIndex)
	buffer = wire.AppendUint(wire.AppendUint(buffer, 0), batch.Contact.SafeIndex)
	buffer = appendFlags(wire.AppendBytes(buffer, batch.Contact.WriteOutage), batch)
	buffer = wire.AppendUint(wire.AppendBool(buffer, batch.Reset), uint64(len(batch.Responses)))
	previousRule := ""
	for i := range batch.Responses {
		response := &batch.Responses[i]
		buffer = wire.AppendUint(append(buffer, byte(response.Kind)), response.Tag)
		buffer = wire.AppendBool(buffer, false)
		buffer = wire.AppendBool(buffer, response.Error != nil)
		if response.Error != nil {
			buffer = appendError(buffer, response.Error)
			continue
		}
		if hasReceipt(response.Kind) {
			buffer = appendReceipt(buffer, &response.Receipt, previousRule)
			previousRule = response.Receipt.Rule
		}
		if !hasOnlyReceipt(response.Kind) {
			buffer = appendReadResult(buffer, response)
		}
	}
	return stages.EncodeRuns(buffer, batch.Runs)
}

func appendFlags(buffer []byte, batch *ReplyBatch) []byte {
	contact := &batch.Contact
	buffer = append(buffer, encodeFlag(contact.HasInteractiveClients, flagInteractiveClients)|
		encodeFlag(contact.HasParallelReads, flagParallelReads)|encodeFlag(batch.NodeNames != nil, flagNodeNames)|
		encodeFlag(batch.Retention.IsEnforced, flagRetention)|encodeFlag(!batch.Waiting.isEmpty(), flagWaiting)|
		encodeFlag(contact.Catalog.Version != 0, flagCatalog))
	if contact.HasParallelReads {
		buffer = wire.AppendUint(buffer, batch.UnconfirmedTag)
	}
	if batch.NodeNames != nil {
		for _, name := range batch.NodeNames {
			buffer = wire.AppendBytes(buffer, name)
		}
	}
	if batch.Retention.IsEnforced {
		buffer = appendRetention(buffer, batch)
	}
	if !batch.Waiting.isEmpty() {
		buffer = appendWaiting(buffer, &batch.Waiting)
	}
	if contact.Catalog.Version != 0 {
		buffer = wire.AppendUint(wire.AppendUint(buffer, contact.Catalog.Version), uint64(contact.Catalog.UniqueTables))
	}
	return buffer
}

func readFlags(reader *wire.Reader, batch *ReplyBatch) {
	flags := readEnum(reader,
		flagInteractiveClients|flagParallelReads|flagTime|flagNodeNames|flagRetention|flagWaiting|flagCatalog)
	batch.Contact.HasInteractiveClients = flags&flagInteractiveClients != 0
	batch.Contact.HasParallelReads = flags&flagParallelReads != 0
	if batch.Contact.HasParallelReads {
		batch.UnconfirmedTag = reader.Uint()
	}
	if flags&flagTime != 0 {
		_, _ = reader.Int(), reader.Int()
	}
	if flags&flagNodeNames != 0 {
		batch.NodeNames = new(api.NodeNames)
		for node := range batch.NodeNames {
			batch.NodeNames[node] = string(reader.Bytes())
		}
	}
	if flags&flagRetention != 0 {
		readRetention(reader, batch)
	}
	if flags&flagWaiting != 0 {
		batch.Waiting = readWaiting(reader)
	}
	if flags&flagCatalog != 0 {
		batch.Contact.Catalog = Catalog{Version: reader.Uint(), UniqueTables: TableFilter(reader.Uint())}
	}
}

// PeekStream returns the Stream of an encoded request or reply batch, without validating the rest.
func PeekStream(payload []byte) StreamID {
	stream, _ := readHeader(wire.NewReader(payload)) // The stream is then zero, and decoding reports the error.
	return stream
}

// DecodeReplies decodes and validates a batch. The result aliases payload.
func DecodeReplies(payload []byte) (ReplyBatch, error) { return DecodeRepliesInto(payload, nil) }

// PeekReplyHeader returns an encoded batch without its Responses and Runs. It does not validate the batch.
func PeekReplyHeader(payload []byte) (batch ReplyBatch, responseCount int) {
	batch, responseCount, _ = readReplyHeader(wire.NewReader(payload)) // DecodeReplies reports the error.
	return batch, responseCount
}

func readReplyHeader(reader *wire.Reader) (batch ReplyBatch, responseCount int, err error) {
	stream, err := readHeader(reader)
	if err != nil {
		return batch, 0, err
	}
	batch = ReplyBatch{Stream: stream, Sequence: reader.Uint(), Sequenced: reader.Uint()}
	batch.Settled = reader.Uint()
	batch.Credits = readCredits(reader)
	batch.Contact = Contact{Position: reader.Position(), StaleIndex: reader.Uint()}
	reader.Uint() // The reserved field.
	batch.Contact.SafeIndex = reader.Uint()
	batch.Contact.WriteOutage = string(reader.Bytes())
	readFlags(reader, &batch)
	batch.Reset = reader.Bool()
	return batch, reader.Count(minResponseBytes), nil
}

// DecodeRepliesInto is DecodeReplies that stores the responses in scratch if they fit its capacity.
func DecodeRepliesInto(payload []byte, scratch []api.Response) (ReplyBatch, error) {
	reader := wire.NewReader(payload)
	batch, responseCount, err := readReplyHeader(reader)
	if err != nil {
		return ReplyBatch{}, err
	}
	batch.Responses = append(scratch[:0], make([]api.Response, responseCount)...)
	previousRule := ""
	for i := range batch.Responses {
		response := &batch.Responses[i]
		response.Kind = readEnum(reader, api.KindCount-1)
		response.Tag = reader.Uint()
		if isReservedSet := reader.Bool(); isReservedSet {
			reader.Fail()
		}
		hasFailed := reader.Bool()
		if hasFailed {
			response.Error = readError(reader)
			continue
		}
		if hasReceipt(response.Kind) {
			readReceipt(reader, &response.Receipt, previousRule)
			response.Receipt.NodeNames = batch.NodeNames
			previousRule = response.Receipt.Rule
		}
		if !hasOnlyReceipt(response.Kind) {
			readReadResult(reader, response)
		}
	}
	batch.Runs = stages.DecodeRuns(reader)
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

func appendError(buffer []byte, err *api.Error) []byte {
	buffer = wire.AppendBytes(wire.AppendBool(append(buffer, byte(err.Code)), err.Dependent), err.Message)
	buffer = wire.AppendBool(wire.AppendBytes(buffer, string(err.Reason)), err.IsForAllAttempts)
	return append(wire.AppendUint(buffer, uint64(err.Conflict.Operation)), byte(err.Conflict.Reason))
}

func readError(reader *wire.Reader) *api.Error {
	err := &api.Error{Code: readEnum(reader, api.CodeLost), Dependent: reader.Bool(), Message: string(reader.Bytes())}
	err.Reason = api.ErrorReason(reader.Bytes())
	err.IsForAllAttempts = reader.Bool()
	err.Conflict.Operation = int(min(reader.Uint(), api.MaxOperations))
	err.Conflict.Reason = readEnum(reader, api.ConflictReasonCount-1)
	return err
}

func appendReceipt(buffer []byte, receipt *api.Receipt, previousRule string) []byte {
	newRule := receipt.Rule != previousRule
	buffer = wire.AppendBool(wire.AppendPosition(buffer, receipt.Position), newRule)
	if newRule {
		buffer = wire.AppendBytes(buffer, receipt.Rule)
	}
	buffer = wire.AppendList(wire.AppendUint(buffer, uint64(receipt.ConfirmedBy)), receipt.Results)
	buffer = wire.AppendBool(wire.AppendBool(buffer, receipt.Degraded), receipt.AtRisk)
	buffer = append(buffer, encodeFlag(receipt.Replayed, flagReplayed)|encodeFlag(receipt.ZeroBases != "", flagZeroBases))
	if receipt.ZeroBases != "" {
		buffer = wire.AppendBytes(buffer, string(receipt.ZeroBases))
	}
	return append(buffer, byte(receipt.Reason), byte(receipt.Leader))
}

func readReceipt(reader *wire.Reader, receipt *api.Receipt, previousRule string) {
	receipt.Position = reader.Position()
	receipt.Rule = previousRule
	if newRule := reader.Bool(); newRule {
		receipt.Rule = string(reader.Bytes())
	}
	receipt.ConfirmedBy = api.NodeSet(reader.Uint())
	receipt.Results = wire.ReadList[int64](reader)
	receipt.Degraded = reader.Bool()
	receipt.AtRisk = reader.Bool()
	flags := readEnum(reader, flagReplayed|flagZeroBases)
	receipt.Replayed, receipt.ZeroBases = flags&flagReplayed != 0, ""
	if flags&flagZeroBases != 0 {
		receipt.ZeroBases = api.ZeroBases(reader.Bytes())
	}
	receipt.Reason = readEnum(reader, api.ReasonOperator)
	receipt.Leader = api.NodeID(reader.Byte())
}

func appendReadResult(buffer []byte, response *api.Response) []byte {
	buffer = append(wire.AppendBool(wire.AppendBool(buffer, response.Found), response.InDoubt), byte(response.Outcome))
	buffer = wire.AppendBytes(wire.AppendPosition(wire.AppendBytes(buffer, response.Value), response.Version),
		response.Next)
	buffer = wire.AppendInt(wire.AppendInt(buffer, response.ExpiresAt), response.UnixMillis)
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(response.RequiredByteLimit)), uint64(len(response.Rows)))
	for i := range response.Rows {
		row := &response.Rows[i]
		buffer = wire.AppendPosition(wire.AppendBytes(wire.AppendBytes(buffer, row.Key), row.Value), row.Version)
		buffer = wire.AppendInt(buffer, row.ExpiresAt)
	}
	return buffer
}

func readReadResult(reader *wire.Reader, response *api.Response) {
	response.Found = reader.Bool()
	response.InDoubt = reader.Bool()
	response.Outcome = readEnum(reader, api.OutcomeLost)
	response.Value = reader.OptionalBytes()
	response.Version = reader.Position()
	response.Next = reader.OptionalBytes()
	response.ExpiresAt = reader.Int()
	response.UnixMillis = reader.Int()
	response.RequiredByteLimit = remainingReadCount(reader)
	if count := reader.Count(minRowBytes); count > 0 {
		response.Rows = make([]api.Row, count)
	}
	for i := range response.Rows {
		response.Rows[i] = api.Row{
			Key: reader.Bytes(), Value: reader.Bytes(), Version: reader.Position(), ExpiresAt: reader.Int(),
		}
	}
}
