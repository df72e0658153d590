package forward

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/slicepool"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/flow/overload"
)

// A request batch is encoded as follows. Integers are varints, and byte strings have a length prefix.
//
//	batch     = version router run number epoch sequence state_version deferral_count flags [writes] [report]
//	            reserved reserved operation_count request_count request...
//	report    = write_count refused_count late_count
//	request   = kind tag session id[16] user scope credential [author] [identity] ( write | read )      by kind
//	author    = name credential right table                                 if kind has authorFlag
//	identity  = fingerprint:u64 since contact
//	write     = first_epoch origin [arrival] operation_count operation...   if kind has arrivalFlag
//	arrival   = arrival_time former_epoch [former_time]                     unless former_epoch is 0
//	read      = consistency reverse table key end limit max_staleness reply_byte_limit position [snapshot] [query]
//	query     = index field_count is_count
//	snapshot  = position unix_millis ttl
//	operation = kind condition table key [version] [if_count if...] [value ttl | delta min max]    if condition has fieldsFlag
//	if        = comparison is_now pointer operand
const (
	formatVersion     = 5
	minRequestBytes   = 20
	minOperationBytes = 4
	maxHeaderBytes    = 171
	maxAuthorBytes    = 20 // Without the two names.
	authorFlag        = 0x80
	// arrivalFlag, cancelsIDFlag (api.Request.CancelsID) and noDeleteFlag (RequiresNoDelete) belong to a write.
	arrivalFlag, cancelsIDFlag                     = 0x40, 0x20
	noDeleteFlag                                   = 0x10
	fieldsFlag                                     = 0x80
	minFieldConditionBytes, maxFieldConditionBytes = 4, 12 // Without the pointer and the operand.
)

// Every batch has flagAcceptsNames, without which a leader of release 0.4.0 sends no ReplyBatch.NodeNames.
const flagServedInteractive, flagAcceptsNames byte = 1, 2

// reservedValue fills the two fields that told a leader of release 0.4.0 how much of its log and its refusals the gateway
// knew. With the highest value, that leader defers no write.
const reservedValue uint64 = math.MaxUint64

// flagUnanswered stands for RequestBatch.IsUnanswered.
const flagUnanswered byte = 4

// flagAcceptsWaiting stands for RequestBatch.AcceptsWaiting.
const flagAcceptsWaiting byte = 64

// Only flagMirroredWrites is followed by writes.
const flagEnforcesRetention, flagSharesLeaderMachine, flagMirroredWrites byte = 8, 16, 32

// flagWriteReport is followed by RequestBatch.WriteReport.
const flagWriteReport byte = 128

// testFormatMarker precedes a batch in api.TestClusterVersion. Another build reads it as an unknown version.
const testFormatMarker = 0xfe

// MaxBatchBytes ends a batch with the request that takes the sum of EstimateRequestSize to it, or earlier.
const MaxBatchBytes = 1 << 20

// These bound the memory of a decoded batch, which may be 30 times its encoding.
const (
	requestBytes, operationBytes = 150, 60
	maxRequestCount              = MaxBatchBytes/requestBytes + 1
	maxOperationCount            = MaxBatchBytes/operationBytes + api.MaxOperations
)

// EstimateRequestSize returns an upper bound on the encoded size of request.
func EstimateRequestSize(request *api.Request) int {
	size := requestBytes + len(request.User) + len(request.Scope)
	if author := request.Author; author != nil {
		size += maxAuthorBytes + len(author.Name) + len(author.Table)
	}
	if request.Query != nil {
		size += maxQueryBytes + len(request.Query.Index)
	}
	if request.Kind != api.KindWrite {
		return size + 60 + maxSnapshotBytes + len(request.Table) + len(request.Key) + len(request.End)
	}
	for i := range request.Operations {
		size += EstimateOperationSize(&request.Operations[i])
	}
	return size
}

// EstimateOperationSize returns an upper bound on the encoded size of operation.
func EstimateOperationSize(operation *api.Operation) int {
	return operationBytes + len(operation.Table) + len(operation.Key) + len(operation.Value) +
		len(operation.FieldConditions)*maxFieldConditionBytes + operation.CountConditionBytes()
}

// EncodeRequests encodes batch with one allocation. It keeps no reference to batch.
func EncodeRequests(batch *RequestBatch) []byte { return AppendRequests(nil, batch) }

// AppendRequests appends the result of EncodeRequests to buffer.
func AppendRequests(buffer []byte, batch *RequestBatch) []byte {
	size, operationCount := maxHeaderBytes+estimateWritesSize(batch.MirroredWrites), 0
	for i := range batch.Requests {
		request := &batch.Requests[i]
		size += EstimateRequestSize(request)
		if request.Kind == api.KindWrite {
			operationCount += len(request.Operations)
		}
	}
	buffer = slices.Grow(buffer, size)
	if api.IsTestBuild() && batch.ClusterVersion == api.TestClusterVersion {
		buffer = append(buffer, testFormatMarker)
	}
	buffer = appendHeader(buffer, batch.Stream)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, batch.Epoch), batch.Sequence), batch.StateVersion)
	flags := encodeFlag(batch.HasServedInteractive, flagServedInteractive) | flagAcceptsNames |
		encodeFlag(batch.IsUnanswered, flagUnanswered) | encodeFlag(batch.AcceptsWaiting, flagAcceptsWaiting) |
		encodeFlag(batch.EnforcesRetention, flagEnforcesRetention) |
		encodeFlag(batch.SharesLeaderMachine, flagSharesLeaderMachine) |
		encodeFlag(len(batch.MirroredWrites) > 0, flagMirroredWrites) |
		encodeFlag(batch.WriteReport != overload.WriteReport{}, flagWriteReport)
	buffer = append(wire.AppendUint(buffer, batch.DeferralCount), flags)
	if len(batch.MirroredWrites) > 0 {
		buffer = appendRetainedWrites(buffer, batch.MirroredWrites)
	}
	if flags&flagWriteReport != 0 {
		buffer = appendWriteReport(buffer, batch.WriteReport)
	}
	buffer = wire.AppendUint(wire.AppendUint(buffer, reservedValue), reservedValue)
	buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(operationCount)), uint64(len(batch.Requests)))
	for i := range batch.Requests {
		buffer = appendRequest(buffer, &batch.Requests[i])
	}
	return buffer
}

var (
	requestPool   slicepool.Pool[api.Request]
	operationPool slicepool.Pool[api.Operation]
)

// Recycle lets DecodeRequests reuse the memory of a batch that it has returned. Nothing may refer to the batch's
// requests or operations any longer. The payload stays valid.
func (b *RequestBatch) Recycle() {
	requestPool.Put(b.Requests)
	operationPool.Put(b.operations)
	b.Requests = nil
	b.operations = nil
}

// DecodeRequests decodes and validates a batch. The result aliases payload.
func DecodeRequests(payload []byte) (RequestBatch, error) {
	reader := wire.NewReader(payload)
	batch, requestCount, operationCount, err := readBatchHeader(reader)
	if err != nil {
		return RequestBatch{}, err
	}
	batch.Requests = requestPool.Get(requestCount)
	batch.operations = operationPool.Get(operationCount)
	operations := batch.operations
	previousUser, previousScope := "", []byte(nil)
	for i := range batch.Requests {
		batch.Requests[i].User = previousUser
		operations = readRequest(reader, &batch.Requests[i], operations)
		previousUser = batch.Requests[i].User
		// With one copy of a repeated scope, the sequencer need not load the payload.
		if scope := batch.Requests[i].Scope; scope != nil && bytes.Equal(scope, previousScope) {
			batch.Requests[i].Scope = previousScope
		} else if scope != nil {
			previousScope = scope
		}
		if invalid := batch.Requests[i].ValidateStored(); invalid != nil {
			return RequestBatch{}, fmt.Errorf("%w: request %d: %s", wire.ErrMalformed, i, invalid.Message)
		}
	}
	if err := reader.Err(); err != nil {
		return RequestBatch{}, err
	}
	return batch, nil
}

// CountRequests returns the numbers of requests and operations for which DecodeRequests would allocate.
func CountRequests(payload []byte) (requestCount, operationCount int, err error) {
	_, requestCount, operationCount, err = readBatchHeader(wire.NewReader(payload))
	return requestCount, operationCount, err
}

func readBatchHeader(reader *wire.Reader) (batch RequestBatch, requestCount, operationCount int, err error) {
	clusterVersion := 0
	if rest := *reader; api.IsTestBuild() && rest.Byte() == testFormatMarker {
		*reader, clusterVersion = rest, api.TestClusterVersion
	}
	stream, err := readHeader(reader)
	if err != nil {
		return batch, 0, 0, err
	}
	batch = RequestBatch{
		Stream: stream, Epoch: reader.Uint(), Sequence: reader.Uint(), StateVersion: reader.Uint(),
		DeferralCount: reader.Uint(),
	}
	batch.ClusterVersion = clusterVersion
	flags := reader.Byte()
	batch.HasServedInteractive = flags&flagServedInteractive != 0
	batch.IsUnanswered = flags&flagUnanswered != 0
	batch.AcceptsWaiting = flags&flagAcceptsWaiting != 0
	batch.EnforcesRetention = flags&flagEnforcesRetention != 0
	batch.SharesLeaderMachine = flags&flagSharesLeaderMachine != 0
	if flags&flagMirroredWrites != 0 {
		batch.MirroredWrites = readRetainedWrites(reader)
	}
	if flags&flagWriteReport != 0 {
		batch.WriteReport = readWriteReport(reader)
	}
	_, _ = reader.Uint(), reader.Uint() // The reserved fields.
	operationCount = reader.Count(minOperationBytes)
	requestCount = reader.Count(minRequestBytes)
	if requestCount > maxRequestCount || operationCount > maxOperationCount {
		return batch, 0, 0, fmt.Errorf("%w: a batch has %d requests and %d operations; the limits are %d and %d",
			wire.ErrMalformed, requestCount, operationCount, maxRequestCount, maxOperationCount)
	}
	return batch, requestCount, operationCount, nil
}

func encodeFlag(isSet bool, flag byte) byte {
	if isSet {
		return flag
	}
	return 0
}

func appendHeader(buffer []byte, stream StreamID) []byte {
	buffer = wire.AppendUint(append(buffer, formatVersion), stream.Router)
	return wire.AppendUint(wire.AppendUint(buffer, stream.Run), stream.Number)
}

func readHeader(reader *wire.Reader) (StreamID, error) {
	if version := reader.Byte(); version != formatVersion {
		return StreamID{}, fmt.Errorf("%w: forward format version %d, expected %d", wire.ErrMalformed, version, formatVersion)
	}
	return StreamID{Router: reader.Uint(), Run: reader.Uint(), Number: reader.Uint()}, nil
}

func appendRequest(buffer []byte, request *api.Request) []byte {
	kind := byte(request.Kind) | encodeFlag(request.Author != nil, authorFlag) |
		encodeFlag(request.CancelsID && request.Kind == api.KindWrite, cancelsIDFlag) |
		encodeFlag(request.RequiresNoDelete && request.Kind == api.KindWrite, noDeleteFlag)
	buffer = wire.AppendUint(wire.AppendUint(append(buffer, kind), request.Tag), request.Session)
	buffer = wire.AppendBytes(wire.AppendBytes(append(buffer, request.ID[:]...), request.User), request.Scope)
	buffer = wire.AppendUint(buffer, request.Credential)
	if author := request.Author; author != nil {
		buffer = wire.AppendUint(wire.AppendBytes(buffer, author.Name), author.Credential)
		buffer = wire.AppendBytes(append(buffer, author.Right), author.Table)
	}
	if request.Kind.HasIdentity() {
		buffer = wire.AppendFixed64(buffer, request.Fingerprint)
		buffer = wire.AppendPosition(wire.AppendPosition(buffer, request.Since), request.Contact)
	}
	if request.Kind == api.KindWrite {
		buffer = wire.AppendUint(wire.AppendUint(buffer, request.FirstEpoch), uint64(request.Origin))
		buffer = wire.AppendUint(buffer, uint64(len(request.Operations)))
		for i := range request.Operations {
			buffer = AppendOperation(buffer, &request.Operations[i])
		}
		return buffer
	}
	buffer = wire.AppendBool(append(buffer, byte(request.Consistency)), request.Reverse)
	buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendBytes(buffer, request.Table), request.Key), request.End)
	buffer = wire.AppendInt(wire.AppendInt(buffer, int64(request.Limit)), int64(request.MaxStaleness))
	buffer = wire.AppendPosition(wire.AppendUint(buffer, uint64(request.ReplyByteLimit)), request.Position)
	return appendQuery(appendSnapshot(buffer, request), request)
}

// skipArrival reads the arrival times that a router of release 0.4.0 sends through any node to a leader of that release.
// The leader accepts a write without them.
func skipArrival(reader *wire.Reader) {
	if _, formerEpoch := reader.Int(), reader.Uint(); formerEpoch != 0 {
		reader.Int()
	}
}

// readRequest takes the request's operations from the front of unused, and returns the remainder. It keeps
// request.User if that is the encoded name, which saves an allocation.
func readRequest(reader *wire.Reader, request *api.Request, unused []api.Operation) []api.Operation {
	kind := reader.Byte()
	request.Kind = api.RequestKind(kind &^ authorFlag)
	if request.Kind&^(arrivalFlag|cancelsIDFlag|noDeleteFlag) == api.KindWrite {
		request.Kind, request.CancelsID = api.KindWrite, kind&cancelsIDFlag != 0
		request.RequiresNoDelete = kind&noDeleteFlag != 0
	}
	request.Tag = reader.Uint()
	request.Session = reader.Uint()
	copy(request.ID[:], reader.Fixed(len(request.ID)))
	if user := reader.Bytes(); string(user) != request.User {
		request.User = string(user)
	}
	request.Scope = reader.OptionalBytes()
	request.Credential = reader.Uint()
	if kind&authorFlag != 0 {
		request.Author = &api.Author{
			Name: string(reader.Bytes()), Credential: reader.Uint(), Right: reader.Byte(), Table: string(reader.Bytes()),
		}
	}
	if request.Kind.HasIdentity() {
		request.Fingerprint = reader.Fixed64()
		request.Since = reader.Position()
		request.Contact = reader.Position()
	}
	if request.Kind != api.KindWrite {
		request.Consistency = api.Consistency(reader.Byte())
		request.Reverse = reader.Bool()
		request.Table = reader.OptionalBytes()
		request.Key = reader.OptionalBytes()
		request.End = reader.OptionalBytes()
		request.Limit = int(reader.Int())
		request.MaxStaleness = time.Duration(reader.Int())
		request.ReplyByteLimit = remainingReadCount(reader)
		request.Position = reader.Position()
		readSnapshot(reader, request)
		readQuery(reader, request)
		return unused
	}
	request.FirstEpoch = reader.Uint()
	request.Origin = uint32(reader.Uint())
	if kind&arrivalFlag != 0 {
		skipArrival(reader)
	}
	count := reader.Uint()
	if count > uint64(len(unused)) {
		reader.Fail()
		return nil
	}
	request.Operations = unused[:count:count]
	for i := range request.Operations {
		ReadOperation(reader, &request.Operations[i])
	}
	return unused[count:]
}

// AppendOperation encodes operation. Package lostwrite stores the result, so a change needs a new format there too.
func AppendOperation(buffer []byte, operation *api.Operation) []byte {
	hasFields := len(operation.FieldConditions) > 0
	buffer = append(buffer, byte(operation.Kind), byte(operation.Condition)|encodeFlag(hasFields, fieldsFlag))
	buffer = wire.AppendBytes(wire.AppendBytes(buffer, operation.Table), operation.Key)
	if operation.HasVersion() {
		buffer = wire.AppendPosition(buffer, operation.Version)
	}
	if hasFields {
		buffer = appendFieldConditions(buffer, operation.FieldConditions)
	}
	switch operation.GetOperands() {
	case api.ValueOperands:
		return wire.AppendUint(wire.AppendBytes(buffer, operation.Value), uint64(operation.TTLSeconds))
	case api.CounterOperands:
		return wire.AppendInt(wire.AppendInt(wire.AppendInt(buffer, operation.Delta), operation.Min), operation.Max)
	default:
		return buffer
	}
}

// ReadOperation is the inverse of AppendOperation.
func ReadOperation(reader *wire.Reader, operation *api.Operation) {
	operation.Kind = api.OperationKind(reader.Byte())
	condition := reader.Byte()
	operation.Condition = api.Condition(condition &^ fieldsFlag)
	operation.Table = reader.OptionalBytes()
	operation.Key = reader.OptionalBytes()
	if operation.HasVersion() {
		operation.Version = reader.Position()
	}
	if condition&fieldsFlag != 0 {
		operation.FieldConditions = readFieldConditions(reader)
	}
	switch operation.GetOperands() {
	case api.ValueOperands:
		operation.Value = reader.Bytes()
		seconds := reader.Uint()
		if seconds > math.MaxUint32 {
			reader.Fail()
		}
		operation.TTLSeconds = uint32(seconds)
	case api.CounterOperands:
		operation.Delta = reader.Int()
		operation.Min = reader.Int()
		operation.Max = reader.Int()
	default:
	}
}

func appendFieldConditions(buffer []byte, conditions []api.FieldCondition) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(conditions)))
	for i := range conditions {
		condition := &conditions[i]
		buffer = wire.AppendBool(append(buffer, byte(condition.Comparison)), condition.IsNow)
		buffer = wire.AppendBytes(wire.AppendBytes(buffer, condition.Pointer), condition.Operand)
	}
	return buffer
}

func readFieldConditions(reader *wire.Reader) []api.FieldCondition {
	count := reader.Count(minFieldConditionBytes)
	if count == 0 || count > api.MaxFieldConditions {
		reader.Fail()
		return nil
	}
	conditions := make([]api.FieldCondition, count)
	for i := range conditions {
		conditions[i] = api.FieldCondition{
			Comparison: api.Comparison(reader.Byte()), IsNow: reader.Bool(),
			Pointer: reader.OptionalBytes(), Operand: reader.OptionalBytes(),
		}
	}
	return conditions
}

func remainingReadCount(reader *wire.Reader) int { return int(min(reader.Uint(), api.MaxRangeBytes)) }
