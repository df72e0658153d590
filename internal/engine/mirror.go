package engine

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/lostwrite"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
)

// The list of lost writes comes from the gateways, and a gateway on the leader's machine fails together with the
// leader. So the gateway of a data node on another machine, the mirror, retains the writes of such a gateway as well:
//
//	gateway                    leader                     mirror
//	   <── receipt, NeedsMirror ──
//	   ── MirroredWrites ─────────>  ── forward.Mirror ──>  retains them in memory
//	   <── MirroredSequence ───────  <── forward.Mirror ──
//	answers its client
//
// The control state then records the mirror in place of that gateway, so fences, reports and loss checks treat it like
// any gateway that has acknowledged a write. The writes start at the gateway, because only it has the text of their IDs.
// It also resends them until they are confirmed, and mirror_copies.go takes over from there. A receipt at or below the safe index takes no part in this.
// See journal/bugs/f297-incomplete-list.md.

const (
	// mirrorTimeout ends before the first resend, so that the resend goes to another node.
	mirrorTimeout = forward.MirrorResendInterval * 4 / 5
	// mirrorPenalty is how long the other nodes are preferred to one that has not answered.
	mirrorPenalty = 10 * time.Second
	// maxMirrorSilence is four of an idle gateway's probe intervals.
	maxMirrorSilence = time.Second
	// minMirrorGain keeps the noise of short round trips from changing the mirror.
	minMirrorGain = time.Millisecond
	// smallMirrorBytes is a size of whole records that a link of 100 kB/s carries within mirrorTimeout. A message with
	// more takes host.ConnectionBulkReply, because it would delay the replies to the mirror's own clients. See
	// journal/bugs/f387-mirror-on-slow-links.md.
	smallMirrorBytes = 16 << 10
)

// mirrorSelector chooses the mirror.
type mirrorSelector struct {
	// colocated holds the data nodes on the leader's machine. If that has them all, as in a development cluster, each
	// counts as a machine of its own, and hasOtherMachine is false.
	colocated       api.NodeSet
	hasOtherMachine bool
	// candidates holds the other data nodes in order of preference.
	candidates []api.NodeID
	// nearGroup, unless it is empty, is preferred for its short round trip.
	nearGroup   string
	penaltyEnds [api.MaxMembers]host.Time
	// lateSince is when the last message was sent that a mirror has answered late.
	lateSince host.Time
	transfer  mirrorTransfer
}

// streamMirror is the progress of one stream's writes.
type streamMirror struct {
	// sharesLeaderMachine is that of the last request batch.
	sharesLeaderMachine bool
	// receiptIndex is the highest index of a receipt that was sent with forward.Retention.NeedsMirror.
	receiptIndex uint64
	// sentSequence is the last request batch with writes. retainer retains those of retainedSequence, and is nil once a
	// reply has said so.
	sentSequence, retainedSequence uint64
	retainer                       *recipient
	// forwarded holds the writes of the batch forwardedSequence until that is answered. They include those of each earlier
	// batch whose receipts still wait.
	forwarded         []forward.RetainedWrite
	forwardedSequence uint64
	// unansweredSince is when target was first sent this stream's writes after its last answer to them, or 0. Its answers
	// to other streams prove nothing, because their small messages pass a large one.
	target          api.NodeID
	unansweredSince host.Time
}

// setState prefers another group, which outlasts the loss of the leader's, and avoids a node that is about to be removed.
func (m *mirrorSelector) setState(state *metadata.State) {
	m.colocated = state.GetColocatedNodes(state.Leader)
	if m.hasOtherMachine = state.GetVotingReplicas()&^m.colocated != 0; !m.hasOtherMachine {
		m.colocated = api.NodeSet(0).With(state.Leader)
	}
	getRank := func(node api.NodeID) int {
		switch member := state.GetMember(node); {
		case member.Leaving:
			return 3
		case member.Group == m.nearGroup:
			return 0
		case member.Group == state.GetMember(state.Leader).Group:
			return 2
		}
		return 1
	}
	m.candidates = slices.SortedStableFunc((state.GetVotingReplicas() &^ m.colocated).All(), func(a, b api.NodeID) int {
		return cmp.Compare(getRank(a), getRank(b))
	})
}

// reviewMirrorDelay returns the round trip to the preferred mirror, and prefers another group if that halves it. The
// leader's own group counts only with trust_clocks, whose purpose is that no write waits for a distant one. The round trips
// omit queues, which are mostly those of the log's connection: a mirror does not use that one.
func (l *leader) reviewMirrorDelay() (delay time.Duration) {
	m, view := &l.mirrors, &l.engine.view
	nearGroup, ownGroup := m.nearGroup, view.State.GetMember(view.Self).Group
	for _, node := range m.candidates {
		roundTrip, member := l.engine.sender.GetBaseRoundTrip(node), view.State.GetMember(node)
		switch {
		case roundTrip == 0 || member == nil:
		case delay == 0:
			delay = roundTrip
		case 2*roundTrip+minMirrorGain < delay && !member.Leaving && (member.Group != ownGroup || view.IsConfirmedByTwoClocks):
			delay, nearGroup = roundTrip, member.Group
		}
	}
	if nearGroup != m.nearGroup {
		m.nearGroup = nearGroup
		m.setState(view.State)
	}
	return delay
}

// penalizeLateTarget precedes each selection for the stream of progress. The penalty counts from the timeout, because
// the stream may have been idle since.
func (m *mirrorSelector) penalizeLateTarget(now host.Time, progress *streamMirror) {
	if since := progress.unansweredSince; since != 0 && now-since >= mirrorTimeout {
		m.penaltyEnds[progress.target] = max(m.penaltyEnds[progress.target], since+mirrorTimeout+mirrorPenalty)
		m.lateSince, progress.unansweredSince = max(m.lateSince, since), 0
	}
}

// selectMirror returns the stream of the first candidate without a penalty, or else of the one whose penalty ends
// first. A group can fail as a whole, so it prefers one that has been heard since lateSince. It returns nil if no
// candidate's gateway reaches the leader.
func (m *mirrorSelector) selectMirror(now host.Time, streams *streamSet) (selected *stream) {
	for _, node := range m.candidates {
		s := streams.byGateway[gatewayKey{node: node}]
		switch {
		case s == nil || now-s.receivedAt > maxMirrorSilence:
		case now >= m.penaltyEnds[node] && s.receivedAt > m.lateSince:
			return s
		case selected == nil || max(m.penaltyEnds[node], now) < m.penaltyEnds[selected.node]:
			selected = s
		}
	}
	return selected
}

// getValueLimit returns how many bytes of whole records one message may carry. A late answer may mean that the links
// are too slow for the values, which would then make every resend late too.
func (m *mirrorSelector) getValueLimit(now host.Time) int {
	if now < slices.Max(m.penaltyEnds[:]) {
		return smallMirrorBytes
	}
	return math.MaxInt
}

// needsMirror reports whether the gateway of s would fail together with the leader, while a second machine could
// retain its writes. None can while the leader's log alone is safe: the cluster then runs on one data node.
func (l *leader) needsMirror(s *stream) bool {
	if !s.reply.Retention.IsEnforced || len(l.mirrors.candidates) == 0 ||
		l.grants.GetReleasedIndex() < l.grants.SafeIndex {
		return false
	}
	if s.reply.Stream.Router == 0 {
		return l.mirrors.colocated.Contains(s.node)
	}
	// If every data node is on the router's machine, a mirror would outlast nothing that the router does not.
	return s.mirror.sharesLeaderMachine && l.mirrors.hasOtherMachine
}

// findReplicatedIndex returns forward.Contact.ReplicatedIndex.
func (l *leader) findReplicatedIndex() uint64 {
	index := l.grants.SafeIndex
	for _, node := range l.mirrors.candidates {
		index = max(index, l.progress.Durable[node])
	}
	return index
}

// forwardMirroredWrites passes the writes of a batch that s has accepted to the mirror. A router is a client, so it can
// name no index above its receipts, and no user that it does not serve. Package linkserver checks the users of a shared
// gateway.
func (l *leader) forwardMirroredWrites(now host.Time, s *stream, batch *forward.RequestBatch) {
	writes := batch.MirroredWrites
	batch.MirroredWrites = nil
	for i := range writes {
		if writes[i].Index > s.mirror.receiptIndex {
			l.engine.host.CountEvent("malformed_message")
			return
		}
		if batch.Stream.Router != 0 && batch.Stream.Run != metadata.SharedRouterRun {
			writes[i].User = s.user
		}
	}
	s.mirror.sentSequence = batch.Sequence
	l.mirrors.penalizeLateTarget(now, &s.mirror)
	mirror := l.mirrors.selectMirror(now, &l.streams)
	if mirror == nil || s.mirror.receiptIndex <= l.grants.GetReleasedIndex() {
		return
	}
	l.sendToMirror(now, mirror, &s.mirror, &forward.Mirror{
		Stream: batch.Stream, Node: s.node, Sequence: batch.Sequence, Writes: writes,
	})
	s.mirror.forwarded = l.mirrors.transfer.cloneWrites(writes, l.engine.config.Options.MaxMirrorCopyBytes)
	s.mirror.forwardedSequence = batch.Sequence
}

// sendToMirror completes message, and abridges some of its writes in place.
func (l *leader) sendToMirror(now host.Time, mirror *stream, progress *streamMirror, message *forward.Mirror) {
	if progress.unansweredSince == 0 || progress.target != mirror.node {
		progress.target, progress.unansweredSince = mirror.node, now
	}
	writes := message.Writes
	replicatedIndex, isLinkScarce := l.findReplicatedIndex(), l.engine.sender.IsLinkScarce()
	valueBytes, valueLimit := 0, l.mirrors.getValueLimit(now)
	for i := range writes {
		// The log needs the same links, and only the log prevents a loss. So a value is sent a second time only if it
		// is at risk and there is capacity.
		if isLinkScarce || writes[i].Index <= replicatedIndex || valueBytes+len(writes[i].Record) > valueLimit {
			writes[i].Record = lostwrite.AbridgeRecord(writes[i].Record)
		} else {
			valueBytes += len(writes[i].Record)
		}
	}
	connection := host.ChannelReply
	if valueBytes > smallMirrorBytes {
		connection = host.ConnectionBulkReply
	}
	message.Epoch, message.SafeIndex, message.ReplicatedIndex = l.batcher.epoch, l.grants.GetReleasedIndex(), replicatedIndex
	l.engine.host.Send(mirror.node, connection, forward.EncodeMirror(message))
}

// receiveMirrorAnswer accepts the answer of any node, also one that is no longer the mirror.
func (e *Engine) receiveMirrorAnswer(from api.NodeID, payload []byte) error {
	answer, err := forward.DecodeMirror(payload)
	l := e.leader
	if err != nil || l == nil || answer.Epoch != l.batcher.epoch {
		return err
	}
	retainer := describeGateway(from, forward.StreamID{Run: answer.MirrorRun}, "", e.view.State)
	if answer.Stream == (forward.StreamID{}) {
		l.receiveTransferAnswer(e.host.Now(), from, retainer, answer.Sequence)
		return nil
	}
	s := l.streams.byGateway[newGatewayKey(answer.Node, answer.Stream)]
	if s == nil || s.reply.Stream != answer.Stream {
		return nil
	}
	if from == s.mirror.target {
		s.mirror.unansweredSince = 0
	}
	if answer.Sequence <= s.mirror.retainedSequence {
		return nil
	}
	e.host.CountEvent("writes_mirrored")
	s.mirror.retainer = l.recipients.requireMirror(e.host.Now(), retainer, s.mirror.receiptIndex)
	l.mirrors.transfer.addCopies(s.mirror.retainer, s.mirror.forwarded, e.config.Options.MaxMirrorCopyBytes)
	if answer.Sequence >= s.mirror.forwardedSequence {
		s.mirror.forwarded = nil
	}
	s.mirror.retainedSequence = answer.Sequence
	s.markReady()
	return nil
}

// confirmMirroredWrites makes a reply due once the gateway of s may release its delayed receipts.
func (l *leader) confirmMirroredWrites(now host.Time, s *stream) {
	m, confirmed := &s.mirror, &s.reply.Retention.MirroredSequence
	if m.sentSequence <= *confirmed {
		return
	}
	if !s.reply.Retention.NeedsMirror {
		// The last other data node has failed. The gateway retains the writes itself, and must be recorded instead.
		m.retainer = l.recipients.requireRecipient(now, s.describeGateway(l.engine.view.State), m.receiptIndex)
		m.retainedSequence = m.sentSequence
	}
	isSafe := m.receiptIndex <= l.grants.GetReleasedIndex()
	if isSafe {
		m.retainedSequence, m.forwarded = m.sentSequence, nil
	}
	if isSafe || (m.retainer != nil && m.retainer.isRecorded) {
		*confirmed, m.retainer = m.retainedSequence, nil
		s.isReplyDue = true
	}
}
