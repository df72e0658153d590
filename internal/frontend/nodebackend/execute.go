package nodebackend

import (
	"context"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/gateway"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// This file runs the requests that the node makes itself, such as those of an ADMIN operation. They are not admitted.

// Execute runs request, which needs only the access of ctx's api.Author, if there is one. Its error is a *api.Error, also
// in Response.Error. If ctx ends first, a write's outcome is unknown and request's byte slices may still be read.
func (b *Backend) Execute(ctx context.Context, request *api.Request) (api.Response, error) {
	call := &gateway.Call{Request: *request}
	call.Request.Author = auth.GetAuthor(ctx)
	return b.service.ExecuteCall(ctx, call)
}

// Resubmit implements lostwrites.Cluster.
func (b *Backend) Resubmit(ctx context.Context, requests []api.Request) []api.Response {
	session := new(gateway.Session)
	var waiters []func() api.Response
	for i := range requests {
		requests[i].Author = auth.GetAuthor(ctx)
		b.service.GetCodec().EncodeRequest(&requests[i])
		waiters = append(waiters, b.service.SubmitSingleCall(ctx, &gateway.Call{
			Request: requests[i], IsResubmission: true, Session: session,
		}))
	}
	responses := make([]api.Response, len(requests))
	for i, waitForResponse := range waiters {
		responses[i] = waitForResponse()
	}
	return responses
}
