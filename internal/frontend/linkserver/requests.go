package linkserver

import (
	"cmp"
	"encoding/binary"
	"errors"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
	"github.com/tervola/quorate/internal/codec/routerlink"
	"github.com/tervola/quorate/internal/codec/storedvalue"
	"github.com/tervola/quorate/internal/flow/fairshare"
	"github.com/tervola/quorate/internal/frontend/nodebackend"
	"github.com/tervola/quorate/internal/frontend/service"
	"github.com/tervola/quorate/internal/host"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// A node checks a router's batch on the link's goroutine, gives each request the user of its session, and passes it to
// the leader, which is normally the node itself. The leader checks that user's rights as it does for a node's batch. The
// fields that remain the router's, such as the fingerprint and the contact, decide only the outcomes of that user's own
// request IDs.

// decodedRequestBytes and decodedOperationBytes approximate the leader's memory beyond the encoded batch.
const decodedRequestBytes, decodedOperationBytes = 512, 128

// Decoding a byte of storedvalue.CountExcessBytes costs less than 1/decodeSpeedFactor of reading one.
const decodeSpeedFactor = 4

// decodeBatch returns a checked batch, for which it has reserved weight bytes of the budget. That excludes
// byte limit, the size of the replies.
func (l *link) decodeBatch(body []byte) (batch forward.RequestBatch, weight, byteLimit int, err error) {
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

func (l *link) checkBatch(batch *forward.RequestBatch) (byteLimit int, err error) {
	if err := l.access.restrictBatch(batch); err != nil {
		return 0, err
	}
	// The router may have learned a dictionary from another node.
	if !l.waitUntil(func() bool { return l.server.service.GetState().Version >= batch.StateVersion }) {
		return 0, nodebackend.ErrStateLag
	}
	if err := cmp.Or(l.awaitSessions(batch), l.checkMirroredWrites(batch.MirroredWrites)); err != nil {
		return 0, err
	}
	batch.Stream = forward.StreamID{Router: l.router, Number: batch.Stream.Number}
	if l.isShared {
		batch.Stream.Run = metadata.SharedRouterRun
	}
	for i := range batch.Requests {
		request := &batch.Requests[i]
		if !usesInternalTable(request) {
			l.assignUser(request)
		} else if err := l.assignReportUser(request); err != nil {
			return 0, err
		}
		if err := l.checkRequest(request); err != nil {
			return 0, err
		}
		byteLimit += request.ReplyByteLimit
	}
	return byteLimit, nil
}

func (l *link) checkRequest(request *api.Request) error {
	switch {
	case request.Kind.HasIdentity() == (request.ID == api.RequestID{}):
		return errors.New("a request's ID is missing or unexpected")
	case request.Kind.IsRead() != (request.ReplyByteLimit > 0):
		return errors.New("a request's reply byte limit is missing or unexpected")
	case !request.Kind.IsRead() && request.Consistency != api.Linearizable:
		return errors.New("only a read has a consistency level")
	case request.Kind != api.KindWrite:
		l.auditRequest(request)
		return nil
	case request.Fingerprint == 0:
		return errors.New("a write has no fingerprint")
	}
	err := cmp.Or(service.CheckOperations(request.Operations, true), storedvalue.CheckSizes(request.Operations))
	if err != nil {
		return err
	}
	if l.mustDecode(request) {
		byteCount := storedvalue.CountExcessBytes(request.Operations) / decodeSpeedFactor
		if err := l.connection.PaceInput(request.User, byteCount); err != nil {
			return err
		}
		l.server.service.GetCodec().ReplaceUndecodable(request.Operations)
	}
	if l.auditRequest(request) {
		l.server.service.GetCodec().SampleStored(request.Operations)
	}
	return nil
}

// auditRequest records a denial or an export by this node's state, because a router need not keep an audit log. The
// leader decides the reply.
func (l *link) auditRequest(request *api.Request) (isAllowed bool) {
	s := l.server.service
	denial := auth.CheckRequest(s.GetState(), request)
	if denial != nil && denial.Code == api.CodeNoPerm {
		s.AuditRequest(l.newAuditRecord(request.User), request, denial)
	} else if denial == nil && service.IsExport(request) && s.GetState().FindTable(string(request.Table)) != nil {
		s.AuditRequest(l.newAuditRecord(request.User), request, nil)
	}
	return denial == nil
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

func (l *link) forwardBatch(body []byte) error {
	s := l.server
	if l.stream == nil && !l.joinStream() && (!l.changeOwner() || !l.joinStream()) {
		return errLinkOverload
	}
	batch, weight, byteLimit, err := l.decodeBatch(body)
	if err != nil {
		return err
	}
	// checkBatch has replaced the stream, each request's user and credential, and the values that fail to decode.
	byteCount := len(body) + 2*binary.MaxVarintLen64
	for i := range batch.Requests {
		byteCount += len(batch.Requests[i].User) + 2*binary.MaxVarintLen64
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
	l.recordBatch(&batch, weight+byteLimit)
	if leader := s.service.GetState().Leader; leader != api.NoNode {
		s.config.SendRequests(leader, &batch, byteCount)
	}
	return nil
}

func (l *link) startLocalRead(tag uint64, body []byte) error {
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
	owner := fairshare.Owner{User: request.User, Address: l.owner.Address}
	if auth.CheckRequest(s.service.GetState(), request) != nil || !s.budget.TryAcquire(owner, weight, 0) {
		l.answerLocalRead(tag, request, api.Response{}, false)
		return nil
	}
	s.backend.ReadLocal(request, func(response api.Response, isServed bool) {
		s.service.Post(func() {
			s.budget.Release(owner, weight)
			if service.CheckRead(s.service.GetState(), request) != nil {
				response, isServed = api.Response{}, false
			}
			l.answerLocalRead(tag, request, response, isServed)
		})
	})
	return nil
}

func (l *link) answerLocalRead(tag uint64, request *api.Request, response api.Response, isServed bool) {
	var answer []byte
	// A router of an earlier release would pass a Dependent error to its client, instead of asking the leader.
	if isServed || l.release.MaxClusterVersion >= api.ClusterVersion5 {
		answer = routerlink.EncodeLocalRead(request, response, isServed)
	}
	l.enqueue(routerlink.KindLocalRead, tag, answer)
}
