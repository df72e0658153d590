package routerlink

import (
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/forward"
)

// Two answers to a KindLocalRead leave the read to the leader. An empty one says that the node lacks the read's snapshot,
// if there is one; a node of release 0.4.0 sends no other. errDeclined says that it may serve that snapshot later.
var (
	errDeclined     = &api.Error{Code: api.CodeRefused, Dependent: true}
	errSnapshotLost = &api.Error{Code: api.CodeLost}
)

// EncodeLocalRead returns the answer for a result of gateway.Config.ReadLocal.
func EncodeLocalRead(request *api.Request, response api.Response, isServed bool) []byte {
	if !isServed {
		if request.Consistency != api.AtSnapshot || response.HasError(api.CodeLost) {
			return nil
		}
		response = api.Response{Error: errDeclined}
	}
	response.Kind = request.Kind
	return forward.EncodeReplies(&forward.ReplyBatch{Responses: []api.Response{response}})
}

// DecodeLocalRead returns the result of gateway.Config.ReadLocal for an answer.
func DecodeLocalRead(answer []byte) (response api.Response, isServed bool) {
	batch, err := forward.DecodeReplies(answer)
	if err != nil || len(batch.Responses) != 1 {
		return api.Response{Error: errSnapshotLost}, false
	}
	response = batch.Responses[0]
	return response, response.Error == nil || !response.Error.Dependent
}
