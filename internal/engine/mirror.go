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
// It also resends them, so the leader stores none. A receipt at or below the safe index takes no part in this.
// See journal/bugs/f297-incomplete-list.md.

const (
	// mirrorTimeout ends before the first resend, so that the resend goes to another node.
	mirrorTimeout = forward.MirrorResendInterval * 4 / 5
	// mirrorPenalty is how long the other nodes are preferred to one that has not answered.
	mirrorPenalty = 10 * time.Second
	// maxMirrorSilence is four of an idle gateway's probe intervals.
	maxMirrorSilence = time.Second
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
	candidates  []api.NodeID
	penaltyEnds [api.MaxMembers]host.Time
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
	// unansweredSince is when target was first sent this stream's writes after its last answer to them, or 0. Its answers
	// to other streams prove nothing, because their small messages pass a large one.
	target          api.NodeID
	unansweredSince host.Time
}

// setState prefers the leader's group, which is nearest, and avoids a node that is about to be removed.
func (m *mirrorSelector) setState(state *metadata.State) {
	m.colocated = state.GetColocatedNodes(state.Leader)
	if m.hasOtherMachine = state.GetVotingReplicas()&^m.colocated != 0; !m.hasOtherMachine {
		m.colocated = api.NodeSet(0).With(state.Leader)
	}
	getRank := func(node api.NodeID) int {
		switch member := state.GetMember(node); {
		case member.Leaving:
			return 2
		case member.Group != state.GetMember(state.Leader).Group:
			return 1
		}
		return 0
	}
	m.candidates = slices.SortedStableFunc((state.GetVotingReplicas() &^ m.colocated).All(), func(a, b api.NodeID) int {
		return cmp.Compare(getRank(a), getRank(b))
	})
}

// penalizeLateTarget precedes each selection for the stream of progress. The penalty counts from the timeout, because
// the stream may have been idle since.
func (m *mirrorSelector) penalizeLateTarget(now host.Time, progress *streamMirror) {
	if since := progress.unansweredSince; since != 0 && now-since >= mirrorTimeout {
		m.penaltyEnds[progress.target] = max(m.penaltyEnds[progress.target], since+mirrorTimeout+mirrorPenalty)
		progress.unansweredSince = 0
	}
}

// selectMirror returns the stream of the first candidate without a penalty, or else of the one whose penalty ends
// first. It returns nil if no candidate's gateway reaches the leader.
func (m *mirrorSelector) selectMirror(now host.Time, streams *streamSet) (selected *stream) {
	for _, node := range m.candidates {
		s := streams.byGateway[gatewayKey{node: node}]
		switch {
		case s == nil || now-s.receivedAt > maxMirrorSilence:
		case now >= m.penaltyEnds[node]:
			return s
		case selected == nil || m.penaltyEnds[node] < m.penaltyEnds[selected.node]:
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
	if s.mirror.unansweredSince == 0 || s.mirror.target != mirror.node {
		s.mirror.target, s.mirror.unansweredSince = mirror.node, now
	}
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
	l.engine.host.Send(mirror.node, connection, forward.EncodeMirror(&forward.Mirror{
		Stream: batch.Stream, Node: s.node, Sequence: batch.Sequence, Epoch: l.batcher.epoch,
		SafeIndex: l.grants.GetReleasedIndex(), ReplicatedIndex: replicatedIndex, Writes: writes,
	}))
}

// receiveMirrorAnswer accepts the answer of any node, also one that is no longer the mirror.
func (e *Engine) receiveMirrorAnswer(from api.NodeID, payload []byte) error {
	answer, err := forward.DecodeMirror(payload)
	l := e.leader
	if err != nil || l == nil || answer.Epoch != l.batcher.epoch {
		return err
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
	retainer := describeGateway(from, forward.StreamID{Run: answer.MirrorRun}, "", e.view.State)
	s.mirror.retainer = l.recipients.requireRecipient(e.host.Now(), retainer, s.mirror.receiptIndex)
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
		m.retainedSequence = m.sentSequence
	}
	if isSafe || (m.retainer != nil && m.retainer.isRecorded) {
		*confirmed, m.retainer = m.retainedSequence, nil
		s.isReplyDue = true
		if !isSafe {
			l.weakReceiptCount++
		}
	}
}
