package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
)

// slowCluster has the leader a1, the slow node a2 and the stopped node a3.
type slowCluster struct {
	mockCluster
	// slowState is the leader's description of a2, and slowProbeErr the result of its probe.
	slowState    string
	slowProbeErr error
}

func (c *slowCluster) Execute(context.Context, *api.Request) (response api.Response, err error) {
	response.Value, err = json.Marshal(api.LeaderStatus{Epoch: 1, Replicas: []api.ReplicaStatus{
		{Name: "a1", State: "leader"}, {Name: "a2", State: c.slowState}, {Name: "a3", State: "unreachable"},
	}})
	return response, err
}

func (c *slowCluster) ProbeNode(_ context.Context, member *metadata.Member) (admin.Health, error) {
	return admin.Health{}, map[string]error{"a2": c.slowProbeErr, "a3": syscall.ECONNREFUSED}[member.Name]
}

func TestSlowNodeDoesNotExcuseACommandThatStopsWrites(t *testing.T) {
	for name, cluster := range map[string]*slowCluster{
		"lagging": {slowState: "catching_up"},
		"silent":  {slowState: "streaming", slowProbeErr: context.DeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "a3", Group: "a"}}
			tables := []metadata.Table{{Name: "events", DefaultScope: "majority"}, {Name: "logs", DefaultScope: "all"}}
			state, err := metadata.NewState("cluster", members, tables, nil)
			require.NoError(t, err)
			state.Leader = state.FindMember("a1").ID
			cluster.state, cluster.Handler = state, admin.New(cluster)
			setDefaultScope := func(table, scope string) error {
				body := fmt.Appendf(nil, `{"name": %q, "default_scope": %q}`, table, scope)
				_, err := cluster.Handle(t.Context(), "", api.AdminTableAlter, body)
				return err
			}
			require.ErrorContains(t, setDefaultScope("events", "all"), "with a3 down or behind")
			require.Empty(t, cluster.proposals)

			// Repairs need no confirmation, although they take effect only once a2 has recovered.
			require.NoError(t, setDefaultScope("logs", "majority"))
			_, err = cluster.Handle(t.Context(), "", api.AdminNodeRemove, []byte(`{"name": "a3"}`))
			require.NoError(t, err)
		})
	}
}

// interruptedCluster ends the caller's context during the probes, as a node's stop or a closed connection does.
type interruptedCluster struct {
	slowCluster
	cancel context.CancelFunc
}

func (c *interruptedCluster) ProbeNode(ctx context.Context, _ *metadata.Member) (admin.Health, error) {
	c.cancel()
	return admin.Health{}, ctx.Err()
}

func (c *interruptedCluster) Execute(ctx context.Context, request *api.Request) (api.Response, error) {
	if request.Kind != api.KindStatus {
		return api.Response{}, fmt.Errorf("unexpected request of kind %v", request.Kind)
	}
	return c.slowCluster.Execute(ctx, request)
}

func TestOperationWhoseProbesAreCancelledIsRefused(t *testing.T) {
	for operation, body := range map[string]string{
		api.AdminTableAlter: `{"name": "events", "default_scope": "all"}`,
		api.AdminNodeRemove: `{"name": "a2"}`,
		api.AdminSwitchover: `{"name": "a2"}`,
		api.AdminPlan:       `{"down": ["a2"]}`,
		api.AdminStatus:     "",
	} {
		t.Run(operation, func(t *testing.T) {
			members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "a3", Group: "a"}}
			state, err := metadata.NewState("cluster", members, []metadata.Table{{Name: "events", DefaultScope: "majority"}}, nil)
			require.NoError(t, err)
			state.Leader = state.FindMember("a1").ID
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			cluster := &interruptedCluster{slowCluster{slowState: "streaming"}, cancel}
			cluster.state, cluster.Handler = state, admin.New(cluster)
			_, err = cluster.Handle(ctx, "", operation, []byte(body))
			require.Equal(t, api.ErrorClosing, api.GetErrorReason(err), err)
			require.Empty(t, cluster.proposals)
		})
	}
}
