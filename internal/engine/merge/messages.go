package merge

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/wire"
	"github.com/tervola/quorate/internal/codec/logentry"
	"github.com/tervola/quorate/internal/metadata"
)

// Kind is the first byte of a message on host.ChannelMerge.
type Kind uint8

// Message kinds.
const (
	KindReport         Kind = iota + 1 // To the leader: every field but Start and Frames.
	KindFetch                          // To a holder: Start.
	KindFrames                         // To the leader: Incarnation, Start and Frames.
	KindCopy                           // To a node that must add Frames to its orphan log, which will end at Start.
	KindCopyProbe                      // To that node: Start, whose Index numbers the last KindCopy.
	KindCopyProbeReply                 // To the leader, once no earlier KindCopy is pending: the probe's Start.
)

// cleanStopFlag is Message.FollowsCleanStop in the first byte. CrashRecoveryEpoch then precedes the frames.
const cleanStopFlag = 0x80

// Message is a message of the leader of Epoch, or to it.
type Message struct {
	Kind        Kind
	Epoch       uint64
	Incarnation uint64
	// Start is the orphan log's epoch and the index to read from.
	Start api.Position
	// Orphans holds the last position of each of the sender's orphan logs.
	Orphans []api.Position
	// DurableIndex is the end of the sender's log, which lies in the history.
	DurableIndex uint64
	// CompleteEpoch is the first epoch in which the sender's process has led or caught up, or 0. The orphan log of an
	// earlier epoch may be too short.
	CompleteEpoch uint64
	// TornEpoch, unless 0, is the earliest epoch from which a discarded last append may have held entries.
	TornEpoch uint64
	// FollowsCleanStop and CrashRecoveryEpoch are those of the sender's metadata.View.
	FollowsCleanStop   bool
	CrashRecoveryEpoch uint64
	// InheritedStamps holds the last stamp of each earlier incarnation whose whole log the sender has.
	InheritedStamps []metadata.Stamp
	// SetAsideBytes is the size of the files that the sender keeps outside its log and store.
	SetAsideBytes uint64
	Frames        []logentry.Frame
}

func (m *Message) encode() [][]byte {
	header := wire.AppendUint(wire.AppendUint([]byte{byte(m.Kind)}, m.Epoch), m.Incarnation)
	header = wire.AppendUint(wire.AppendPosition(header, m.Start), uint64(len(m.Orphans)))
	for _, orphan := range m.Orphans {
		header = wire.AppendPosition(header, orphan)
	}
	header = wire.AppendUint(header, m.DurableIndex)
	header = wire.AppendUint(wire.AppendUint(header, m.CompleteEpoch), m.TornEpoch)
	header = wire.AppendUint(wire.AppendUint(header, m.SetAsideBytes), uint64(len(m.InheritedStamps)))
	for _, stamp := range m.InheritedStamps {
		header = wire.AppendUint(wire.AppendUint(header, stamp.Run), stamp.Counter)
	}
	if m.FollowsCleanStop {
		header[0] |= cleanStopFlag
		header = wire.AppendUint(header, m.CrashRecoveryEpoch)
	}
	parts := [][]byte{header}
	for i := range m.Frames {
		parts = append(parts, m.Frames[i].Data)
	}
	return parts
}

// DecodeMessage decodes a payload of host.ChannelMerge. Frames alias payload.
func DecodeMessage(payload []byte) (message Message, err error) {
	reader := wire.NewReader(payload)
	message = Message{
		Kind: Kind(reader.Byte()), Epoch: reader.Uint(), Incarnation: reader.Uint(), Start: reader.Position(),
	}
	message.FollowsCleanStop = message.Kind&cleanStopFlag != 0
	message.Kind &^= cleanStopFlag
	for range reader.Count(2) {
		message.Orphans = append(message.Orphans, reader.Position())
	}
	message.DurableIndex = reader.Uint()
	message.CompleteEpoch = reader.Uint()
	message.TornEpoch = reader.Uint()
	message.SetAsideBytes = reader.Uint()
	for range reader.Count(2) {
		message.InheritedStamps = append(message.InheritedStamps, metadata.Stamp{Run: reader.Uint(), Counter: reader.Uint()})
	}
	if message.FollowsCleanStop {
		message.CrashRecoveryEpoch = reader.Uint()
	}
	if message.Frames, err = logentry.ParseFrames(reader.Rest()); err != nil {
		return message, err
	}
	return message, reader.Err()
}
