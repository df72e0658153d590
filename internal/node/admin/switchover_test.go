package admin_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
)

// switchingCluster answers a switchover with switchErr. Its leader is a1, in a later epoch at each status.
type switchingCluster struct {
	*mockCluster
	switchErr error
	epoch     uint64
}

func (c *switchingCluster) Execute(_ context.Context, request *api.Request) (api.Response, error) {
	if request.Kind == api.KindSwitchover {
		return api.Response{}, c.switchErr
	}
	c.epoch++
	status := api.LeaderStatus{Epoch: c.epoch, Replicas: []api.ReplicaStatus{{Name: "a1", State: "leader"}}}
	return api.Response{Value: metadata.EncodeJSON(status)}, nil
}

func TestSwitchoverIsRefusedOnlyByTheLeader(t *testing.T) {
	for switchErr, expected := range map[error]string{
		api.Errorf(api.CodeRefused, "not caught up"): "^REFUSED", api.NewNoLeaderError("no reply"): "^UNKNOWN",
		nil: "^UNKNOWN .* a1 leads",
	} {
		cluster := &switchingCluster{mockCluster: newMockCluster(t), switchErr: switchErr}
		handler := admin.New(cluster)
		_, err := handler.Handle(t.Context(), "", api.AdminSwitchover, []byte(`{"name": "a2", "confirm": true}`))
		require.Regexp(t, expected, err)
	}
}

// cancellingCluster stays in epoch 1, whose leader has cancelled a handover to a2.
type cancellingCluster struct{ *mockCluster }

func (cancellingCluster) Execute(context.Context, *api.Request) (api.Response, error) {
	return api.Response{Value: metadata.EncodeJSON(api.LeaderStatus{Epoch: 1, CancelledSuccessor: "a2"})}, nil
}

func TestCancelledSwitchoverIsRefused(t *testing.T) {
	handler := admin.New(cancellingCluster{newMockCluster(t)})
	_, err := handler.Handle(t.Context(), "", api.AdminSwitchover, []byte(`{"name": "a2", "confirm": true}`))
	require.ErrorContains(t, err, "REFUSED the handover was cancelled")
}
