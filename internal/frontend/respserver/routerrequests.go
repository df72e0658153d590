package respserver

import (
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A node checks a router's batch on the link's goroutine, gives it the link's user, and passes it to the leader, which is
// normally the node itself. The leader checks that user's rights as it does for a node's batch. The fields that remain
// the router's, such as the fingerprint and the contact, decide only the outcomes of that user's own request IDs.

// decodedRequestBytes and decodedOperationBytes approximate the leader's memory beyond the encoded batch.
const decodedRequestBytes, decodedOperationBytes = 512, 128

// reservedBatch holds weight bytes of the links' budget until the leader has sequenced or discarded the batch.
type reservedBatch struct {
	streamNumber, sequence uint64
	weight                 int
	sentAt                 host.Time
}

// decodeBatch returns a batch of the link's user, with its share of the budget.
func (l *routerLink) decodeBatch(body []byte) (batch forward.RequestBatch, weight int, err error) {
	batch, err = forward.DecodeRequests(body)
	if err != nil {
		return batch, 0, err
	}
	// The router may have learned a dictionary from another node.
	if !l.waitUntil(func() bool { return l.server.GetState().Version >= batch.StateVersion }) {
		return batch, 0, errStateLag
	}
	batch.Stream = forward.StreamID{Router: l.router, Number: batch.Stream.Number}
	batch.HasHints = false
	credential := l.identity.GetCredential()
	for i := range batch.Requests {
		request := &batch.Requests[i]
		request.User, request.Credential = l.identity.Name, credential
		if err := l.checkRequest(request); err != nil {
			return batch, 0, err
		}
		weight += decodedRequestBytes + len(request.Operations)*decodedOperationBytes + request.ReplyAllowance
	}
	return batch, weight + len(body) + decodedRequestBytes, nil
}

func isRead(request *api.Request) bool {
	return request.Kind == api.KindGet || request.Kind == api.KindRange
}

func (l *routerLink) checkRequest(request *api.Request) error {
	switch {
	case request.Kind.HasIdentity() == (request.ID == api.RequestID{}):
		return errors.New("a request's ID is missing or unexpected")
	case isRead(request) != (request.ReplyAllowance > 0):
		return errors.New("a request's reply allowance is missing or unexpected")
	case !isRead(request) && request.Consistency != api.Linearizable:
		return errors.New("only a read has a consistency level")
	case request.Kind != api.KindWrite:
		return nil
	case request.Fingerprint == 0:
		return errors.New("a write has no fingerprint")
	}
	if err := checkOperations(request.Operations, true); err != nil {
		return err
	}
	return l.server.codec.CheckRequest(request)
}

func (l *routerLink) forwardBatch(body []byte) error {
	s := l.server
	batch, weight, err := l.decodeBatch(body)
	if err != nil {
		return err
	}
	payload := forward.EncodeRequests(&batch)
	if len(payload) > host.MaxMessageBytes {
		return errors.New("a batch exceeds the size limit of a message")
	}
	if err := l.reserveBytes(weight); err != nil {
		return err
	}
	reserved := reservedBatch{batch.Stream.Number, batch.Sequence, weight, s.readClock()}
	s.config.PostAndRun(func() {
		s.links.byRouter[l.router] = l
		l.unsequenced.PushBack(reserved)
	})
	if leader := s.GetState().Leader; leader != api.NoNode {
		s.config.SendRequests(leader, payload)
	}
	return nil
}

// forwardReplies runs on the loop, and reports whether payload is a router's.
func (r *routerLinks) forwardReplies(payload []byte) bool {
	stream, sequenced := forward.PeekReplies(payload)
	if l := r.byRouter[stream.Router]; l != nil {
		l.enqueue(routerlink.KindBatch, 0, payload)
		l.releaseBatches(func(batch reservedBatch) bool {
			return batch.streamNumber < stream.Number || (batch.streamNumber == stream.Number && batch.sequence <= sequenced)
		})
	}
	return stream.Router != 0
}

func (l *routerLink) releaseBatches(hasEnded func(reservedBatch) bool) {
	for l.unsequenced.Len() > 0 && hasEnded(l.unsequenced.Front()) {
		l.releaseBytes(l.unsequenced.PopFront().weight)
	}
}

func (l *routerLink) startLocalRead(tag uint64, body []byte) error {
	s := l.server
	batch, weight, err := l.decodeBatch(body)
	if err != nil {
		return err
	}
	if len(batch.Requests) != 1 || batch.Requests[0].Consistency == api.Linearizable {
		return errors.New("a local read must be one request that needs no leader")
	}
	request := &batch.Requests[0]
	if auth.CheckRequest(s.GetState(), request) != nil || !s.links.budget.TryAcquire(l.owner, weight, 0) {
		l.runOnLoop(func() { l.enqueue(routerlink.KindLocalRead, tag, nil) })
		return nil
	}
	s.config.ReadLocal(request, func(response api.Response, isServed bool) {
		response.Kind = request.Kind
		s.config.Post(func() {
			l.releaseBytes(weight)
			var answer []byte
			if isServed && checkRead(s.GetState(), request) == nil {
				answer = forward.EncodeReplies(&forward.ReplyBatch{Responses: []api.Response{response}})
			}
			l.enqueue(routerlink.KindLocalRead, tag, answer)
		})
	})
	return nil
}
