package forward

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// The messages in this file keep the list of lost writes complete, as engine/mirror.go explains. They need
// api.ClusterVersion5.
//
//	retention = replicated_index needs_mirror mirrored_sequence
//	mirror    = marker version router run number node sequence epoch mirror_run safe_index replicated_index writes
//	writes    = write_count ( index user record )...
const (
	mirrorMarker          = 0xfb
	minRetainedWriteBytes = 3
	// retainedWriteBytes bounds the encoding of a RetainedWrite beyond its user and its record.
	retainedWriteBytes    = 60
	maxRetainedWriteCount = MaxBatchBytes/retainedWriteBytes + 1
)

// MirrorResendInterval is how long a gateway waits for Retention.MirroredSequence before it first resends the writes.
const MirrorResendInterval = 250 * time.Millisecond

// RetainedWrite describes a write whose receipt is above the safe index.
type RetainedWrite struct {
	Index uint64
	User  string
	// Record is an encoded lostwrite.Record whose values are in their stored forms. It is nil if the gateway knows only
	// the position.
	Record []byte
}

// EstimateSize returns an upper bound on the encoded size of w. A batch ends with the write that takes the sum to
// MaxBatchBytes.
func (w *RetainedWrite) EstimateSize() int { return retainedWriteBytes + len(w.User) + len(w.Record) }

// Retention tells a gateway when it may pass a receipt above Contact.SafeIndex to its client.
type Retention struct {
	// IsEnforced answers RequestBatch.EnforcesRetention. Without it, the other fields and Contact.ReplicatedIndex are
	// not sent.
	IsEnforced bool
	// NeedsMirror says that such receipts of this batch wait until the gateway has sent their writes in
	// RequestBatch.MirroredWrites, and MirroredSequence has reached that batch.
	NeedsMirror bool
	// MirroredSequence is the Sequence of the last request batch whose MirroredWrites a recorded gateway retains.
	MirroredSequence uint64
}

// Mirror carries RequestBatch.MirroredWrites from the leader to another node's gateway, on host.ChannelReply or
// host.ConnectionBulkReply. Once that gateway retains them all, it returns the message on host.ChannelRequest, with
// MirrorRun and without Writes.
type Mirror struct {
	// Node is where the leader sends the replies of Stream, whose batch Sequence has carried Writes.
	Stream   StreamID
	Node     api.NodeID
	Sequence uint64
	Epoch    uint64
	// MirrorRun is metadata.View.Run of the answering process.
	MirrorRun uint64
	// SafeIndex and ReplicatedIndex are those of Contact.
	SafeIndex, ReplicatedIndex uint64
	Writes                     []RetainedWrite
}

// IsMirror tells an encoded Mirror from the other messages of its channels.
func IsMirror(payload []byte) bool { return len(payload) > 0 && payload[0] == mirrorMarker }

// EncodeMirror encodes message.
func EncodeMirror(message *Mirror) []byte {
	buffer := make([]byte, 0, maxHeaderBytes+estimateWritesSize(message.Writes))
	buffer = append(appendHeader(append(buffer, mirrorMarker), message.Stream), byte(message.Node))
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, message.Sequence), message.Epoch), message.MirrorRun)
	buffer = wire.AppendUint(wire.AppendUint(buffer, message.SafeIndex), message.ReplicatedIndex)
	return appendRetainedWrites(buffer, message.Writes)
}

// DecodeMirror decodes and validates a message. The result aliases payload.
func DecodeMirror(payload []byte) (Mirror, error) {
	reader := wire.NewReader(payload)
	if reader.Byte() != mirrorMarker {
		return Mirror{}, wire.ErrMalformed
	}
	stream, err := readHeader(reader)
	if err != nil {
		return Mirror{}, err
	}
	message := Mirror{
		Stream: stream, Node: readEnum(reader, api.NodeID(api.MaxMembers-1)), Sequence: reader.Uint(), Epoch: reader.Uint(),
		MirrorRun: reader.Uint(), SafeIndex: reader.Uint(), ReplicatedIndex: reader.Uint(),
		Writes: readRetainedWrites(reader),
	}
	return message, reader.Err()
}

func estimateWritesSize(writes []RetainedWrite) (size int) {
	for i := range writes {
		size += writes[i].EstimateSize()
	}
	return size
}

func appendRetainedWrites(buffer []byte, writes []RetainedWrite) []byte {
	buffer = wire.AppendUint(buffer, uint64(len(writes)))
	for _, write := range writes {
		buffer = wire.AppendBytes(wire.AppendBytes(wire.AppendUint(buffer, write.Index), write.User), write.Record)
	}
	return buffer
}

func readRetainedWrites(reader *wire.Reader) (writes []RetainedWrite) {
	count := reader.Count(minRetainedWriteBytes)
	if count > maxRetainedWriteCount {
		reader.Fail()
		return nil
	}
	for range count {
		writes = append(writes,
			RetainedWrite{Index: reader.Uint(), User: string(reader.Bytes()), Record: reader.OptionalBytes()})
	}
	return writes
}

func appendRetention(buffer []byte, batch *ReplyBatch) []byte {
	buffer = wire.AppendBool(wire.AppendUint(buffer, batch.Contact.ReplicatedIndex), batch.Retention.NeedsMirror)
	return wire.AppendUint(buffer, batch.Retention.MirroredSequence)
}

func readRetention(reader *wire.Reader, batch *ReplyBatch) {
	batch.Contact.ReplicatedIndex = reader.Uint()
	batch.Retention = Retention{IsEnforced: true, NeedsMirror: reader.Bool(), MirroredSequence: reader.Uint()}
}
