package forward

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// A gateway sends an EpochCheck to the gateways of the data nodes on host.ChannelReply, and gets it back with IsAnswer.
//
//	check = marker version router run number epoch membership_version last_tag is_answer node
const epochCheckMarker = 0xfd

// EpochCheck asks whether a node's latest state still has Epoch and MembershipVersion. Only such a node answers.
type EpochCheck struct {
	Stream                   StreamID
	Epoch, MembershipVersion uint64
	// LastTag is that of the last request that the gateway had sent before the query.
	LastTag  uint64
	IsAnswer bool
	// Node has answered.
	Node api.NodeID
}

// IsEpochCheck tells an encoded EpochCheck from an encoded ReplyBatch.
func IsEpochCheck(payload []byte) bool { return len(payload) > 0 && payload[0] == epochCheckMarker }

// EncodeEpochCheck encodes check.
func EncodeEpochCheck(check *EpochCheck) []byte {
	buffer := appendHeader([]byte{epochCheckMarker}, check.Stream)
	buffer = wire.AppendUint(wire.AppendUint(buffer, check.Epoch), check.MembershipVersion)
	buffer = wire.AppendBool(wire.AppendUint(buffer, check.LastTag), check.IsAnswer)
	return append(buffer, byte(check.Node))
}

// DecodeEpochCheck decodes and validates a check.
func DecodeEpochCheck(payload []byte) (EpochCheck, error) {
	reader := wire.NewReader(payload)
	if reader.Byte() != epochCheckMarker {
		return EpochCheck{}, wire.ErrMalformed
	}
	stream, err := readHeader(reader)
	if err != nil {
		return EpochCheck{}, err
	}
	check := EpochCheck{
		Stream: stream, Epoch: reader.Uint(), MembershipVersion: reader.Uint(), LastTag: reader.Uint(),
		IsAnswer: reader.Bool(), Node: readEnum(reader, api.NodeID(api.MaxMembers-1)),
	}
	return check, reader.Err()
}
