package engine

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/overload"
	"github.com/tervola/quorate/internal/host"
)

// This file is the leader's side of package overload.

// streamCredits holds what a stream's replies say about admission.
type streamCredits struct {
	overload.Recipient
	// unsettled holds the values of forward.ReplyBatch.Sequenced above Settled. Both fields of its elements ascend.
	unsettled    deque.Deque[sequencedMark]
	lastSequence uint64
}

// sequencedMark says that the entries of the batches up to sequence are at or below lastIndex.
type sequencedMark struct{ sequence, lastIndex uint64 }

// listLoadUsers returns the user of each run of requests with the same one. It ignores the kinds that servers send by
// themselves.
func listLoadUsers(requests []api.Request) (users []string) {
	for i := range requests {
		request := &requests[i]
		isLoad := request.Kind == api.KindWrite || request.Kind.IsRead()
		if isLoad && (len(users) == 0 || users[len(users)-1] != request.User) {
			users = append(users, request.User)
		}
	}
	return users
}

func (c *streamCredits) updateReply(reply *forward.ReplyBatch, lastIndex, commitIndex uint64) {
	if reply.Sequenced > c.lastSequence {
		c.lastSequence = reply.Sequenced
		if c.unsettled.Len() > 0 && c.unsettled.Back().lastIndex == lastIndex {
			c.unsettled.PopBack()
		}
		c.unsettled.PushBack(sequencedMark{reply.Sequenced, lastIndex})
	}
	for c.unsettled.Len() > 0 && c.unsettled.Front().lastIndex <= commitIndex {
		reply.Settled = c.unsettled.PopFront().sequence
	}
}

// advanceCredits precedes the replies of each pass.
func (l *leader) advanceCredits(now host.Time) {
	for _, s := range l.streams.ready {
		s.credits.updateReply(&s.reply, l.batcher.lastIndex, l.batcher.commitIndex)
	}
	if l.issuer.IsDue(now) {
		l.issuer.IssueCredits(now, l.measureDebt(), l.visitRecipients)
	}
}

func (l *leader) visitRecipients(visit func(*overload.Recipient) bool) {
	for _, s := range l.streams.listStreams() {
		if !visit(&s.credits.Recipient) {
			return
		}
	}
}

// measureDebt returns the used fraction of the fullest budget at whose end writes are refused or stall. The stores
// of a minority of the replicas do not count, because scopes can degrade around those.
func (l *leader) measureDebt() float64 {
	config := &l.engine.config
	return max(
		float64(l.sequencer.GetOverlayBytes())/float64(config.Options.MaxOverlayBytes),
		float64(l.batcher.unreplicated.Bytes)/float64(config.Options.MaxUnreplicatedBytes),
		config.Store.GetPressure(),
		l.progress.GetMajorityPressure(),
	)
}

// getLoopDelay returns the age of the oldest batch that the sequencer has not reached.
func (set *streamSet) getLoopDelay(now host.Time) (delay time.Duration) {
	for _, s := range set.ready {
		if s.admittedCount < s.openCount {
			delay = max(delay, now-s.batches.At(s.admittedCount).receivedAt)
		}
	}
	return delay
}
