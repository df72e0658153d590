package forward

import (
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
)

// LinkProbeKind is the first byte of a LinkProbe. These share host.ChannelHint with the hints, from
// api.ClusterVersion4 on.
//
//	probe = kind epoch id peer byte_count time padding
type LinkProbeKind byte

// The messages of one probe, in their order.
const (
	// LinkProbeRequest asks a node to send ByteCount bytes to Peer.
	LinkProbeRequest LinkProbeKind = iota + hintsKind + 1
	// LinkProbeData carries those bytes. Its Time is the sender's clock.
	LinkProbeData
	// LinkProbeEcho returns that Time.
	LinkProbeEcho
	// LinkProbeResult tells the leader, in Time, how long the two took.
	LinkProbeResult
)

// MaxLinkProbeBytes bounds LinkProbe.ByteCount.
const MaxLinkProbeBytes = 8 << 20

// LinkProbe is a message of the measurement of a node's outbound bandwidth.
type LinkProbe struct {
	Kind      LinkProbeKind
	Epoch, ID uint64
	Peer      api.NodeID
	ByteCount uint64
	Time      time.Duration
}

// IsLinkProbe tells an encoded LinkProbe from the other messages of its channel.
func IsLinkProbe(payload []byte) bool {
	return len(payload) > 0 && payload[0] >= byte(LinkProbeRequest) && payload[0] <= byte(LinkProbeResult)
}

// EncodeLinkProbe encodes probe, with the padding of a LinkProbeData.
func EncodeLinkProbe(probe *LinkProbe) []byte {
	buffer := wire.AppendUint(wire.AppendUint([]byte{byte(probe.Kind)}, probe.Epoch), probe.ID)
	buffer = wire.AppendInt(wire.AppendUint(append(buffer, byte(probe.Peer)), probe.ByteCount), int64(probe.Time))
	if probe.Kind == LinkProbeData {
		buffer = append(buffer, make([]byte, probe.ByteCount)...)
	}
	return buffer
}

// DecodeLinkProbe decodes a payload for which IsLinkProbe holds.
func DecodeLinkProbe(payload []byte) (LinkProbe, error) {
	reader := wire.NewReader(payload)
	probe := LinkProbe{
		Kind: LinkProbeKind(reader.Byte()), Epoch: reader.Uint(), ID: reader.Uint(), Peer: api.NodeID(reader.Byte()),
		ByteCount: reader.Uint(), Time: time.Duration(reader.Int()),
	}
	if probe.Peer >= api.MaxMembers || probe.ByteCount > MaxLinkProbeBytes {
		return LinkProbe{}, wire.ErrMalformed
	}
	if probe.Kind == LinkProbeData {
		reader.Fixed(int(probe.ByteCount))
	}
	return probe, reader.Err()
}
