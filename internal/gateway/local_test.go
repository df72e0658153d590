package gateway

import (
	"testing"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/routerlink"
)

// F394: the leader's LOST stands only if the connected node has also reported the loss.
func TestSnapshotIsLostOnlyIfTheNodeLacksIt(t *testing.T) {
	lost := api.Errorf(api.CodeLost, "the snapshot has expired")
	for name, test := range map[string]struct {
		localError   *api.Error
		epoch        uint64
		expectedCode api.Code
	}{
		"node declines":            {nil, 1, api.CodeRefused},
		"node lacks the snapshot":  {lost, 1, api.CodeLost},
		"snapshot of leader epoch": {nil, 2, api.CodeLost},
	} {
		t.Run(name, func(t *testing.T) {
			for _, isRouter := range []bool{false, true} {
				f := newFixture(t, Config{ReadLocal: func(request *api.Request, done func(api.Response, bool)) {
					if response := (api.Response{Error: test.localError}); isRouter {
						done(routerlink.DecodeLocalRead(routerlink.EncodeLocalRead(request, response, false)))
					} else {
						done(response, false)
					}
				}})
				f.setLeader(2)
				read := newGet("k")
				read.Consistency = api.AtSnapshot
				read.Snapshot = &api.SnapshotRequest{ID: api.SnapshotID{Position: api.Position{Epoch: test.epoch, Index: 5}}}
				call := f.submitRequest(nil, read)
				f.answerRequests(f.receiveRequests(), lost)
				f.requireCode(call, test.expectedCode)
			}
		})
	}
}
