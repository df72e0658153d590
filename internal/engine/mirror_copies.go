package engine

import (
	"bytes"
	"slices"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// A mirror retains its writes only in memory, and a write can stay above the safe index for hours. So the leader keeps a
// copy of each mirrored write until it is safe. If the mirror restarts or falls silent, the leader sends the copies to
// another. Once the control state names that one, the list of lost writes no longer awaits the first.
// See journal/bugs/f926-mirror-ends-before-the-loss.md.

const (
	// mirrorCopyOverheadBytes approximates the memory of a copy beyond its record.
	mirrorCopyOverheadBytes = 64
	// One message of copies ends before maxTransferBytes, unless it has only one.
	maxTransferBytes = 256 << 10
)

// mirroredWrites describes what one recipient retains for other gateways.
type mirroredWrites struct {
	// lastIndex is the highest index that it has been given, or is about to be.
	lastIndex uint64
	copies    deque.Deque[forward.RetainedWrite]
	// omittedIndex is the highest index of such a write that neither copies nor one of successors has, or 0.
	omittedIndex uint64
	successors   []*recipient
}

// mirrorTransfer sends one message of copies at a time. Its messages have the zero forward.StreamID.
type mirrorTransfer struct {
	// copyBytes is the memory of the copies of all recipients.
	copyBytes int
	// source is nil unless writes, which it has retained, await an answer to one of the messages from firstSequence on.
	source                  *recipient
	writes                  []forward.RetainedWrite
	firstSequence, sequence uint64
	resendAt                host.Time
	progress                streamMirror
}

func getCopyBytes(write *forward.RetainedWrite) int {
	return len(write.Record) + mirrorCopyOverheadBytes
}

// cloneWrites returns writes without their references to a payload. Values get only half of maxBytes, so that a few
// large ones displace no write from the list.
func (t *mirrorTransfer) cloneWrites(writes []forward.RetainedWrite, maxBytes int) []forward.RetainedWrite {
	writes = slices.Clone(writes)
	totalBytes := t.copyBytes
	for i := range writes {
		write := &writes[i]
		if totalBytes+getCopyBytes(write) > maxBytes/2 {
			write.Record = lostwrite.AbridgeRecord(write.Record)
		}
		write.Record = bytes.Clone(write.Record)
		totalBytes += getCopyBytes(write)
	}
	return writes
}

// requireMirror is requireRecipient for a gateway that retains the writes of others, up to lastIndex. A node always has
// an entry.
func (set *recipientSet) requireMirror(now host.Time, gateway metadata.Gateway, lastIndex uint64) *recipient {
	r := set.requireRecipient(now, gateway, 0)
	r.mirrored.lastIndex = max(r.mirrored.lastIndex, lastIndex)
	return r
}

// addCopies records that r retains writes. Above maxBytes it drops r's oldest, which a replica is likeliest to have stored.
func (t *mirrorTransfer) addCopies(r *recipient, writes []forward.RetainedWrite, maxBytes int) {
	mirrored := &r.mirrored
	for i := range writes {
		mirrored.copies.PushBack(writes[i])
		mirrored.lastIndex = max(mirrored.lastIndex, writes[i].Index)
		t.copyBytes += getCopyBytes(&writes[i])
	}
	for t.copyBytes > maxBytes && mirrored.copies.Len() > 0 {
		mirrored.omittedIndex = max(mirrored.omittedIndex, t.popCopy(r).Index)
	}
}

func (t *mirrorTransfer) popCopy(r *recipient) forward.RetainedWrite {
	write := r.mirrored.copies.PopFront()
	t.copyBytes -= getCopyBytes(&write)
	return write
}

// advanceMirrorCopies frees the copies of safe writes, and transfers those of the mirrors that have ended.
func (l *leader) advanceMirrorCopies(now host.Time) {
	t, safeIndex := &l.mirrors.transfer, l.grants.GetReleasedIndex()
	for _, r := range l.recipients.list {
		mirrored := &r.mirrored
		for mirrored.copies.Len() > 0 && mirrored.copies.Front().Index <= safeIndex {
			t.popCopy(r)
		}
		mirrored.successors = slices.DeleteFunc(mirrored.successors, func(successor *recipient) bool { return successor.isRecorded })
		switch {
		case mirrored.lastIndex <= max(safeIndex, mirrored.omittedIndex) && mirrored.copies.Len() == 0:
		case t.source == r || l.isMirrorRunning(now, r):
		case mirrored.copies.Len() > 0:
			if t.source == nil {
				t.startMessage(r, min(l.mirrors.getValueLimit(now), maxTransferBytes))
			}
		case len(mirrored.successors) == 0:
			l.engine.host.CountEvent("mirror_replaced")
			l.recipients.releaseMirror(now, r)
		}
	}
	if t.source == nil || now < t.resendAt {
		return
	}
	l.mirrors.penalizeLateTarget(now, &t.progress)
	if mirror := l.mirrors.selectMirror(now, &l.streams); mirror != nil {
		t.sequence, t.resendAt = t.sequence+1, now+forward.MirrorResendInterval
		message := forward.Mirror{Node: l.engine.view.Self, Sequence: t.sequence, Writes: slices.Clone(t.writes)}
		l.sendToMirror(now, mirror, &t.progress, &message)
	}
}

func (l *leader) isMirrorRunning(now host.Time, r *recipient) bool {
	s := l.streams.byGateway[gatewayKey{node: r.Node}]
	return s != nil && s.reply.Stream.Run == r.Run && now-s.receivedAt <= maxMirrorSilence
}

func (t *mirrorTransfer) startMessage(source *recipient, maxBytes int) {
	t.source, t.firstSequence, t.resendAt = source, t.sequence+1, 0
	copies := &source.mirrored.copies
	for size := 0; copies.Len() > 0; {
		if size += len(copies.Front().Record) + mirrorCopyOverheadBytes; size > maxBytes && len(t.writes) > 0 {
			break
		}
		t.writes = append(t.writes, t.popCopy(source))
	}
}

// receiveTransferAnswer follows the answer of retainer, which runs on the node from, to the message with sequence.
func (l *leader) receiveTransferAnswer(now host.Time, from api.NodeID, retainer metadata.Gateway, sequence uint64) {
	t := &l.mirrors.transfer
	if from == t.progress.target {
		t.progress.unansweredSince = 0
	}
	if t.source == nil || sequence < t.firstSequence {
		return
	}
	l.engine.host.CountEvent("writes_mirrored_again")
	successor := l.recipients.requireMirror(now, retainer, 0)
	t.addCopies(successor, t.writes, l.engine.config.Options.MaxMirrorCopyBytes)
	if successors := &t.source.mirrored.successors; !slices.Contains(*successors, successor) {
		*successors = append(*successors, successor)
	}
	t.source, t.writes, t.progress.unansweredSince = nil, nil, 0
	l.advanceMirrorCopies(now)
}

// releaseMirror removes r at once, unless it has unsafe receipts of its own or writes without a copy.
func (set *recipientSet) releaseMirror(now host.Time, r *recipient) {
	r.mirrored.lastIndex = r.mirrored.omittedIndex
	r.neededAt, set.expiresAt = now-recipientIdleTimeout, now
}
