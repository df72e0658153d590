package replication

import (
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/host"
)

// The first byte of a message on host.ChannelReplication. The epoch follows it.
const (
	tagAppend = iota + 1
	tagConfirm
	tagDirective
	tagAgeQuery
	tagAgeReply
	tagShard
	tagRepairRequest
	tagCommitNotice
)

// pressureShift is the position of Confirm.PressurePercent in the flags, whose unknown bits every release ignores.
const pressureShift = 14

// Session identifies one subscription of a replica. A gap or a change of source starts a new one.
type Session struct{ Run, Number uint64 }

func (s Session) isOlderThan(other Session) bool {
	return s.Run < other.Run || (s.Run == other.Run && s.Number < other.Number)
}

// Message is a decoded replication message. Exactly one of its pointers is set.
type Message struct {
	Epoch         uint64
	Session       Session
	Append        *Append
	Confirm       *Confirm
	Directive     *Directive
	Shard         *Shard
	RepairRequest *RepairRequest
	// CommitNotice belongs to no session.
	CommitNotice *CommitNotice
	// These two belong to no epoch. Session.Run identifies the process that asks.
	AgeQuery *AgeQuery
	AgeReply *AgeReply
}

// Prerequisites are the fields of a source's Log that a replica's control state must reach before it takes frames.
type Prerequisites struct{ LastDictionary, AccessVersion uint64 }

// Append carries frames from a source to a replica. Without frames it is a heartbeat that reveals a gap.
type Append struct {
	NextIndex uint64
	Prerequisites
	// RelayedIndex is the last index that this session has sent through relays. The Append may overtake those frames.
	RelayedIndex uint64
	// SentAt is on the source's clock.
	SentAt host.Time
	// Trimmed says that the source no longer holds NextIndex, so the replica needs a checkpoint.
	Trimmed bool
	// IsLast answers Confirm.IsDraining: no frame follows in this session.
	IsLast bool
	Frames []logentry.Frame
}

// Confirm reports a replica's progress to the leader and to its source.
type Confirm struct {
	Incarnation                      uint64
	Base, Received, Durable, Applied uint64
	Source                           api.NodeID
	// SilentSources recently failed to answer this replica.
	SilentSources api.NodeSet
	Rebuilding    bool
	// IsDraining asks Source to end the session.
	IsDraining bool
	// IsReadReplica asks Source for committed frames only. The source's own control state may not show the role yet.
	IsReadReplica bool
	// SentAt is on the replica's clock.
	SentAt host.Time
	// Echo is the source's latest SentAt plus the time for which the replica has held it; 0 if there is no new one.
	Echo host.Time
	// HeardRelays have sent the replica a Shard since its last Confirm.
	HeardRelays api.NodeSet
	// PressurePercent is the replica's storage.Store.GetPressure.
	PressurePercent uint64
	// StagedSources holds the node from which the replica has a part of a checkpoint, if any. It needs api.ClusterVersion6.
	StagedSources api.NodeSet
	Diagnostics
}

// Diagnostics is the part of a Confirm that only explains a lag.
type Diagnostics struct {
	// ReceivedBytes counts the frames that the process has accepted.
	ReceivedBytes uint64
	// StagedBytes of CheckpointBytes have been copied, while the replica is rebuilding.
	StagedBytes, CheckpointBytes uint64
	// LackingBytes is the disk space for which that copy waits. It needs api.ClusterVersion6.
	LackingBytes uint64
	// WriteDuration is how long the last log write took, or the age of the running one if that is more.
	WriteDuration time.Duration
	// IsDiskSlow says that the backlog waits for the disk, not for the link.
	IsDiskSlow bool
	IsDiskFull bool
	Memory     api.MemoryState
	// AwaitsControlState says that the last frames needed a dictionary or a revocation that the replica lacks.
	AwaitsControlState bool
}

// Directive goes from the leader to a replica.
type Directive struct {
	Source api.NodeID
	// ShouldDrain says that the present source is responsive, so its frames in flight are worth waiting for.
	ShouldDrain bool
	// NeedsCheckpoint says that no usable source retains the replica's next entry.
	NeedsCheckpoint bool
	// AwaitsPeer says that the replica needs a checkpoint, but waits for its source's copy. It needs api.ClusterVersion5.
	AwaitsPeer bool
	// Every write acknowledged before FreshAt, an echoed Confirm.SentAt, is at or below FreshIndex.
	// FreshAt is 0 if the leader cannot assert that.
	FreshAt    host.Time
	FreshIndex uint64
	// RejoinIndex is the end of the leader's log when it first heard the replica's process.
	RejoinIndex uint64
	// MemberIndexes is set once per trimInterval. It needs api.ClusterVersion6.
	MemberIndexes []MemberIndex
}

// AgeQuery asks any data node how stale a state is that has been applied up to an index.
type AgeQuery struct {
	// SentAt is on the sender's clock.
	SentAt  host.Time
	Applied uint64
}

// Encode returns the payload of a query from the process run.
func (q *AgeQuery) Encode(run uint64) []byte {
	return encodeMessage(tagAgeQuery, 0, Session{Run: run}, 0, uint64(q.SentAt), q.Applied)
}

// AgeReply answers the AgeQuery with the same SentAt. Age is a result of Freshness.FindAge.
type AgeReply struct {
	SentAt, Age host.Time
	// UnixMillis is the sender's cluster time, or 0 if it has none. It needs api.ClusterVersion6.
	UnixMillis int64
}

// Encode returns the payload of a reply to the process run.
func (r *AgeReply) Encode(run uint64) []byte {
	fields := []uint64{uint64(r.SentAt), uint64(r.Age), uint64(r.UnixMillis)}
	if r.UnixMillis == 0 {
		fields = fields[:2]
	}
	return encodeMessage(tagAgeReply, 0, Session{Run: run}, 0, fields...)
}

// encodeFlags returns a number with one bit per flag, of which the first is the most significant.
func encodeFlags(flags ...bool) (bits uint64) {
	for _, flag := range flags {
		bits <<= 1
		if flag {
			bits++
		}
	}
	return bits
}

func decodeFlags(bits uint64, flags ...*bool) {
	for _, flag := range slices.Backward(flags) {
		*flag = bits&1 != 0
		bits >>= 1
	}
}

func encodeMessage(tag byte, epoch uint64, session Session, flags uint64, fields ...uint64) []byte {
	buffer := wire.AppendUint(append(make([]byte, 0, 80), tag), epoch)
	buffer = wire.AppendUint(wire.AppendUint(wire.AppendUint(buffer, session.Run), session.Number), flags)
	for _, field := range fields {
		buffer = wire.AppendUint(buffer, field)
	}
	return buffer
}

func (a *Append) encode(epoch uint64, session Session) [][]byte {
	flags := encodeFlags(a.Trimmed, a.IsLast)
	header := encodeMessage(tagAppend, epoch, session, flags, a.NextIndex, a.LastDictionary, a.AccessVersion,
		a.RelayedIndex, uint64(a.SentAt))
	parts := append(make([][]byte, 0, 1+len(a.Frames)), header)
	for i := range a.Frames {
		parts = append(parts, a.Frames[i].Data)
	}
	return parts
}

func (c *Confirm) encode(epoch uint64, session Session) []byte {
	flags := encodeFlags(c.IsReadReplica, c.Rebuilding, c.IsDraining, c.IsDiskSlow, c.IsDiskFull, c.AwaitsControlState)
	flags |= c.PressurePercent<<pressureShift | encodeMemoryFlags(c.Memory)
	buffer := encodeMessage(tagConfirm, epoch, session, flags, c.Incarnation, c.Base, c.Received, c.Durable,
		c.Applied, uint64(c.Source), uint64(c.SilentSources), uint64(c.SentAt), uint64(c.Echo), uint64(c.HeardRelays),
		c.ReceivedBytes, c.StagedBytes, c.CheckpointBytes, uint64(c.WriteDuration))
	if c.StagedSources != 0 || c.LackingBytes != 0 {
		buffer = wire.AppendUint(wire.AppendUint(buffer, uint64(c.StagedSources)), c.LackingBytes)
	}
	return buffer
}

func (d *Directive) encode(epoch uint64, session Session) []byte {
	flags := encodeFlags(d.AwaitsPeer, d.ShouldDrain, d.NeedsCheckpoint)
	buffer := encodeMessage(tagDirective, epoch, session, flags, uint64(d.Source), uint64(d.FreshAt), d.FreshIndex, d.RejoinIndex)
	return appendMemberIndexes(buffer, d.MemberIndexes)
}

// DecodeMessage decodes a payload of host.ChannelReplication. Frames alias payload.
func DecodeMessage(payload []byte) (Message, error) {
	reader := wire.NewReader(payload)
	tag := reader.Byte()
	message := Message{Epoch: reader.Uint(), Session: Session{reader.Uint(), reader.Uint()}}
	flags := reader.Uint()
	switch tag {
	case tagAppend:
		message.Append = &Append{
			NextIndex: reader.Uint(), Prerequisites: Prerequisites{reader.Uint(), reader.Uint()},
			RelayedIndex: reader.Uint(), SentAt: host.Time(reader.Uint()),
		}
		decodeFlags(flags, &message.Append.Trimmed, &message.Append.IsLast)
		frames, err := logentry.ParseFrames(reader.Rest())
		if err != nil {
			return Message{}, err
		}
		if !areConsecutive(frames, message.Append.NextIndex, message.Epoch) {
			reader.Fail()
		}
		message.Append.Frames = frames
	case tagConfirm:
		c := &Confirm{
			Incarnation: reader.Uint(), Base: reader.Uint(), Received: reader.Uint(),
			Durable: reader.Uint(), Applied: reader.Uint(), Source: readNode(reader),
			SilentSources: api.NodeSet(reader.Uint()), SentAt: host.Time(reader.Uint()),
			Echo: host.Time(reader.Uint()), HeardRelays: api.NodeSet(reader.Uint()),
			Diagnostics: Diagnostics{
				ReceivedBytes: reader.Uint(), StagedBytes: reader.Uint(), CheckpointBytes: reader.Uint(),
				WriteDuration: time.Duration(reader.Uint()),
			},
		}
		if reader.Len() > 0 {
			c.StagedSources, c.LackingBytes = api.NodeSet(reader.Uint()), reader.Uint()
		}
		decodeFlags(flags, &c.IsReadReplica, &c.Rebuilding, &c.IsDraining, &c.IsDiskSlow, &c.IsDiskFull, &c.AwaitsControlState)
		c.PressurePercent = min(flags>>pressureShift, maxPressurePercent)
		c.Memory = decodeMemoryFlags(flags)
		message.Confirm = c
	case tagDirective:
		d := &Directive{
			Source: readNode(reader), FreshAt: host.Time(reader.Uint()),
			FreshIndex: reader.Uint(), RejoinIndex: reader.Uint(), MemberIndexes: readMemberIndexes(reader),
		}
		decodeFlags(flags, &d.AwaitsPeer, &d.ShouldDrain, &d.NeedsCheckpoint)
		message.Directive = d
	case tagCommitNotice:
		message.CommitNotice = &CommitNotice{CommitIndex: reader.Uint(), LastIndex: reader.Uint()}
		decodeFlags(flags, &message.CommitNotice.IsCommitted)
		if message.CommitNotice.CommitIndex > message.CommitNotice.LastIndex || message.Session != (Session{}) {
			reader.Fail()
		}
	case tagShard:
		message.Shard = readShard(reader)
	case tagRepairRequest:
		message.RepairRequest = &RepairRequest{Index: reader.Uint(), Senders: api.NodeSet(reader.Uint())}
	case tagAgeQuery:
		message.AgeQuery = &AgeQuery{host.Time(reader.Uint()), reader.Uint()}
	case tagAgeReply:
		message.AgeReply = &AgeReply{SentAt: host.Time(reader.Uint()), Age: host.Time(reader.Uint())}
		if reader.Len() > 0 {
			message.AgeReply.UnixMillis = int64(reader.Uint())
		}
	default:
		reader.Fail()
	}
	return message, reader.Err()
}

// areConsecutive reports whether frames start at firstIndex, have no gap, and belong to no epoch after maxEpoch.
func areConsecutive(frames []logentry.Frame, firstIndex, maxEpoch uint64) bool {
	for i := range frames {
		if frames[i].FirstIndex != firstIndex || frames[i].Epoch > maxEpoch {
			return false
		}
		firstIndex = frames[i].LastIndex + 1
	}
	return true
}

func readNode(reader *wire.Reader) api.NodeID {
	node := reader.Uint()
	if node >= api.MaxMembers {
		reader.Fail()
	}
	return api.NodeID(node)
}
