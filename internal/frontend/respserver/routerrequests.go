package respserver

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A node checks a router's batch on the link's goroutine, gives it the link's user, and passes it to the leader, which
// is normally the node itself. The leader checks that user's rights as it does for a node's batch. The fields that
// remain the router's, such as the fingerprint and the contact, decide only the outcomes of that user's own request
// IDs.

// decodedRequestBytes and decodedOperationBytes approximate the leader's memory beyond the encoded batch.
const decodedRequestBytes, decodedOperationBytes = 512, 128

// Values that expand by at most the factor maxUnpacedExpansion are decoded without a pause. Decoding a byte of the
// others costs less than 1/decodeSpeedFactor of reading one.
const maxUnpacedExpansion, decodeSpeedFactor = 16, 4

// decodeBatch returns a batch of the link's user, for which it has reserved weight bytes of the budget. That excludes
// byte limit, the size of the replies.
func (l *routerLink) decodeBatch(body []byte) (batch forward.RequestBatch, weight, byteLimit int, err error) {
	requestCount, operationCount, err := forward.CountRequests(body)
	weight = len(body) + (requestCount+1)*decodedRequestBytes + operationCount*decodedOperationBytes
	if err == nil {
		err = l.reserveBytes(weight)
	}
	if err != nil {
		return batch, 0, 0, err
	}
	if batch, err = forward.DecodeRequests(body); err == nil {
		byteLimit, err = l.checkBatch(&batch)
	}
	if err != nil {
		l.releaseBytes(weight)
	}
	return batch, weight, byteLimit, err
}

func (l *routerLink) checkBatch(batch *forward.RequestBatch) (byteLimit int, err error) {
	if err := l.access.restrictBatch(batch); err != nil {
		return 0, err
	}
	// The router may have learned a dictionary from another node.
	if !l.waitUntil(func() bool { return l.server.GetState().Version >= batch.StateVersion }) {
		return 0, errStateLag
	}
	batch.Stream = forward.StreamID{Router: l.router, Number: batch.Stream.Number}
	credential := l.identity.GetCredential()
	for i := range batch.Requests {
		request := &batch.Requests[i]
		request.User = l.identity.Name
		request.Credential = credential
		request.Author = nil
		if err := l.checkRequest(request); err != nil {
			return 0, err
		}
		byteLimit += request.ReplyByteLimit
	}
	return byteLimit, nil
}

func (l *routerLink) checkRequest(request *api.Request) error {
	switch {
	case request.Kind.HasIdentity() == (request.ID == api.RequestID{}):
		return errors.New("a request's ID is missing or unexpected")
	case request.Kind.IsRead() != (request.ReplyByteLimit > 0):
		return errors.New("a request's reply byte limit is missing or unexpected")
	case !request.Kind.IsRead() && request.Consistency != api.Linearizable:
		return errors.New("only a read has a consistency level")
	case usesInternalTable(request) && !metadata.IsOwnReport(request):
		return errors.New("a request uses an internal table")
	case request.Kind != api.KindWrite:
		return nil
	case request.Fingerprint == 0:
		return errors.New("a write has no fingerprint")
	}
	err := cmp.Or(checkOperations(request.Operations, true), storedvalue.CheckSizes(request.Operations))
	if err == nil {
		err = l.paceDecoding(request.Operations)
	}
	if err != nil {
		return err
	}
	l.server.codec.ReplaceUndecodable(request.Operations)
	if auth.CheckRequest(l.server.GetState(), request) == nil {
		l.server.codec.SampleStored(request.Operations)
	}
	return nil
}

// paceDecoding charges the user's input pace for the bytes that values expand to beyond maxUnpacedExpansion, because a
// frame of 100 bytes can state 1 MiB.
func (l *routerLink) paceDecoding(operations []api.Operation) error {
	byteCount := 0
	for i := range operations {
		stored := operations[i].Value
		byteCount += max(storedvalue.GetSize(stored)-maxUnpacedExpansion*len(stored), 0)
	}
	return l.decodePacer.paceRead(l.connection.accepted.Context, l.connection, byteCount/decodeSpeedFactor)
}

// usesInternalTable matters in a cluster without users, whose leader checks no right.
func usesInternalTable(request *api.Request) bool {
	for i := range request.Operations {
		if metadata.IsInternalTable(request.Operations[i].Table) {
			return true
		}
	}
	return metadata.IsInternalTable(request.Table)
}

func (l *routerLink) forwardBatch(body []byte) error {
	s := l.server
	if l.stream == nil && !l.joinStream() {
		return errLinkOverload
	}
	batch, weight, byteLimit, err := l.decodeBatch(body)
	if err != nil {
		return err
	}
	// checkBatch has replaced the stream, each request's user and credential, and the values that fail to decode.
	byteCount := len(body) + binary.MaxVarintLen64 + len(batch.Requests)*(len(l.identity.Name)+2*binary.MaxVarintLen64)
	for i := range batch.Requests {
		byteCount += len(batch.Requests[i].Operations) * storedvalue.MaxReplacementGrowth
	}
	if byteCount > host.MaxMessageBytes {
		err = errors.New("a batch exceeds the size limit of a message")
	} else if byteLimit > 0 {
		err = l.reserveBytes(byteLimit)
	}
	if err != nil {
		l.releaseBytes(weight)
		return err
	}
	reserved := reservedBatch{batch.Stream.Number, batch.Sequence, l.owner, weight + byteLimit, s.readClock()}
	requestCount := len(batch.Requests)
	s.config.PostAndRun(func() {
		l.access.countRequests(reserved.streamNumber, requestCount)
		l.stream.link = l
		l.stream.unsequenced.PushBack(reserved)
	})
	if leader := s.GetState().Leader; leader != api.NoNode {
		s.config.SendRequests(leader, &batch, byteCount)
	}
	return nil
}

func (l *routerLink) startLocalRead(tag uint64, body []byte) error {
	s := l.server
	batch, weight, byteLimit, err := l.decodeBatch(body)
	if err != nil {
		return err
	}
	l.releaseBytes(weight)
	weight += byteLimit
	if len(batch.Requests) != 1 || batch.Requests[0].Consistency == api.Linearizable {
		return errors.New("a local read must be one request that needs no leader")
	}
	request := &batch.Requests[0]
	if auth.CheckRequest(s.GetState(), request) != nil || !s.links.budget.TryAcquire(l.owner, weight, 0) {
		l.runOnLoop(func() { l.enqueue(routerlink.KindLocalRead, tag, nil) })
		return nil
	}
	s.readLocal(request, func(response api.Response, isServed bool) {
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
