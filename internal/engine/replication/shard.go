package replication

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
)

// Shard carries a chunk of consecutive frames, or one part of its erasure code, from the leader through a relay to
// many replicas. It belongs to no session: the epoch and the frames' own indexes and checksums say all that matters.
type Shard struct {
	// Recipients is empty once a relay has forwarded the shard.
	Recipients api.NodeSet
	// SentAt is on the leader's clock, and is 0 once a relay has forwarded the shard.
	SentAt host.Time
	chunkID
	Prerequisites
	// Number is at most DataCount. Shard DataCount is the parity.
	Number int
	Data   []byte
}

// chunkID is equal in the shards that can be combined.
type chunkID struct {
	FirstIndex, LastIndex uint64
	// Any DataCount shards yield the ByteCount bytes of the frames. If DataCount is 1, Data is the frames.
	DataCount, ByteCount int
}

// RepairRequest tells the leader that a replica has waited too long for the frame that starts at Index.
type RepairRequest struct {
	Index uint64
	// Senders have delivered their shards of that frame.
	Senders api.NodeSet
}

func (s *Shard) encodeHeader(epoch uint64) []byte {
	return encodeMessage(tagShard, epoch, Session{}, 0, uint64(s.Recipients), uint64(s.SentAt),
		s.FirstIndex, s.LastIndex, uint64(s.DataCount), uint64(s.ByteCount),
		s.LastDictionary, s.AccessVersion, uint64(s.Number))
}

func readShard(reader *wire.Reader) *Shard {
	shard := &Shard{Recipients: api.NodeSet(reader.Uint()), SentAt: host.Time(reader.Uint())}
	shard.chunkID = chunkID{
		FirstIndex: reader.Uint(), LastIndex: reader.Uint(),
		DataCount: readBounded(reader, maxStripeWidth-1), ByteCount: readBounded(reader, 2*logentry.MaxFrameBytes),
	}
	shard.Prerequisites = Prerequisites{LastDictionary: reader.Uint(), AccessVersion: reader.Uint()}
	shard.Number = readBounded(reader, shard.DataCount)
	shard.Data = reader.Rest()
	isEmpty := shard.DataCount == 0 || shard.ByteCount == 0 || shard.LastIndex < shard.FirstIndex
	if isEmpty || len(shard.Data) != shard.getShardBytes() {
		reader.Fail()
	}
	return shard
}

func readBounded(reader *wire.Reader, maximum int) int {
	value := reader.Uint()
	if value > uint64(maximum) {
		reader.Fail()
		return 0
	}
	return int(value)
}

func (c *chunkID) getShardBytes() int { return (c.ByteCount + c.DataCount - 1) / c.DataCount }

// Forward sends the shard to its recipients. A relay needs neither a role in the epoch nor the preceding frames.
func (s *Shard) Forward(h host.Host, epoch uint64) {
	if s.Recipients == 0 {
		return
	}
	forwarded := *s
	forwarded.Recipients = 0
	forwarded.SentAt = 0
	parts := [][]byte{forwarded.encodeHeader(epoch), s.Data}
	for node := range s.Recipients.All() {
		h.Send(node, host.ChannelReplication, parts...)
	}
}

func (r *RepairRequest) encode(epoch uint64, session Session) []byte {
	return encodeMessage(tagRepairRequest, epoch, session, 0, r.Index, uint64(r.Senders))
}
