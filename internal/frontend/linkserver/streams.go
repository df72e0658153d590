package linkserver

import (
	"time"

	"github.com/gammazero/deque"

	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/host"
)

// maxRouterStreamCount bounds the streams that one node's links give the leader. A user may have half of them, and a
// third from one address.
const maxRouterStreamCount = 8192

// routerStream holds the charges for what the leader keeps of one forward.StreamID.Router. The leader does not learn
// of a link's end, so they outlast it. Server.streamMutex guards it.
type routerStream struct {
	// owner is charged for the stream itself.
	owner fairshare.Owner
	// link has carried the last batch, and gets the replies. It is nil once it has ended.
	link *link
	// linkCount links have joined and not ended. The last one ended at leftAt.
	linkCount int
	leftAt    host.Time
	// unsequenced holds the batches above forward.ReplyBatch.Sequenced, and waiting the exceptions below it.
	unsequenced, waiting deque.Deque[reservedBatch]
}

// reservedBatch holds weight bytes of the links' budget until the leader has sequenced or discarded the batch.
type reservedBatch struct {
	streamNumber, sequence uint64
	owner                  fairshare.Owner
	weight                 int
	sentAt                 host.Time
}

// joinStream sets l.stream, and reports false if that would exceed the owner's share.
func (l *link) joinStream() bool {
	s := l.server
	s.streamMutex.Lock()
	defer s.streamMutex.Unlock()
	if s.streams[l.router] == nil && s.streamBudget.TryAcquire(l.owner, 1, 0) {
		s.streams[l.router] = &routerStream{owner: l.owner}
	}
	l.stream = s.streams[l.router]
	if l.stream != nil {
		l.stream.linkCount++
	}
	return l.stream != nil
}

func (l *link) leaveStream() {
	l.server.streamMutex.Lock()
	defer l.server.streamMutex.Unlock()
	stream := l.stream
	if stream == nil {
		return
	}
	stream.linkCount--
	stream.leftAt = l.server.service.ReadClock()
	if stream.link == l {
		stream.link = nil
	}
}

// recordBatch precedes the sending of batch, for which the link has reserved weight bytes.
func (l *link) recordBatch(batch *forward.RequestBatch, weight int) {
	reserved := reservedBatch{batch.Stream.Number, batch.Sequence, l.owner, weight, l.server.service.ReadClock()}
	l.server.streamMutex.Lock()
	defer l.server.streamMutex.Unlock()
	l.access.countRequests(batch.Stream.Number, len(batch.Requests))
	l.stream.link = l
	l.stream.unsequenced.PushBack(reserved)
}

// ForwardReplies takes an encoded reply batch, and reports whether it is a router's.
func (s *Server) ForwardReplies(payload []byte) bool {
	if forward.PeekStream(payload).Router == 0 {
		return false
	}
	header, responseCount := forward.PeekReplyHeader(payload)
	s.routeReply(queuedReply{batch: &header, payload: payload, responseCount: responseCount})
	return true
}

// SendReplies is engine.Config.SendRouterReplies.
func (s *Server) SendReplies(batch *forward.ReplyBatch, stateVersion uint64) {
	s.routeReply(queuedReply{batch: batch, responseCount: len(batch.Responses), stateVersion: stateVersion})
}

// GetReplyBytes returns the encoded size of all batches of SendReplies.
func (s *Server) GetReplyBytes() int64 { return s.replyBytes.Load() }

func (s *Server) routeReply(reply queuedReply) {
	s.streamMutex.Lock()
	defer s.streamMutex.Unlock()
	stream := s.streams[reply.batch.Stream.Router]
	if stream == nil {
		return
	}
	// A reset does not say that the leader has discarded the earlier batches.
	if !reply.batch.Reset {
		s.releaseSequenced(stream, reply.batch)
	}
	if stream.link != nil {
		stream.link.access.countResponses(reply.batch, reply.responseCount)
		stream.link.output.addReply(reply)
	}
}

// releaseSequenced releases the batches that the leader no longer keeps, according to reply.
func (s *Server) releaseSequenced(stream *routerStream, reply *forward.ReplyBatch) {
	number := reply.Stream.Number
	releaseUpTo := func(sequence uint64) {
		s.releaseBatches(&stream.unsequenced, func(batch reservedBatch) bool {
			return batch.streamNumber < number || (batch.streamNumber == number && batch.sequence <= sequence)
		})
	}
	for _, started := range reply.Waiting.Started {
		releaseUpTo(started.Sequence - 1)
		if stream.unsequenced.Len() > 0 && stream.unsequenced.Front().hasIdentity(number, started.Sequence) {
			stream.waiting.PushBack(stream.unsequenced.PopFront())
		}
	}
	releaseUpTo(reply.Sequenced)
	s.releaseBatches(&stream.waiting, func(batch reservedBatch) bool { return batch.streamNumber < number })
	for _, sequence := range reply.Waiting.Ended {
		if i := stream.waiting.Index(func(batch reservedBatch) bool { return batch.hasIdentity(number, sequence) }); i >= 0 {
			batch := stream.waiting.Remove(i)
			s.budget.Release(batch.owner, batch.weight)
		}
	}
}

func (b reservedBatch) hasIdentity(streamNumber, sequence uint64) bool {
	return b.streamNumber == streamNumber && b.sequence == sequence
}

func (s *Server) releaseBatches(batches *deque.Deque[reservedBatch], hasEnded func(reservedBatch) bool) {
	for batches.Len() > 0 && hasEnded(batches.Front()) {
		batch := batches.PopFront()
		s.budget.Release(batch.owner, batch.weight)
	}
}

// ExpireStreams runs on the loop. It releases what the leader has dropped by now, although no reply has said so.
func (s *Server) ExpireStreams(now host.Time) {
	if now < s.expireAt {
		return
	}
	s.expireAt = now + time.Second
	s.streamMutex.Lock()
	defer s.streamMutex.Unlock()
	for router, stream := range s.streams {
		isExpired := func(batch reservedBatch) bool { return now-batch.sentAt > forward.HoldTimeout }
		s.releaseBatches(&stream.unsequenced, isExpired)
		s.releaseBatches(&stream.waiting, isExpired)
		if stream.linkCount == 0 && now-stream.leftAt > 2*forward.RouterStreamTimeout {
			delete(s.streams, router)
			s.streamBudget.Release(stream.owner, 1)
		}
	}
}
