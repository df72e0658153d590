package admin_test

import (
	"context"
	"encoding/json"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/scope"
)

// restartingCluster has a leader that lists a2 as streaming until a2 has been probed, and then as laterState.
type restartingCluster struct {
	*mockCluster
	health     admin.Health
	probeErr   error
	laterState string
	isProbed   bool
}

func (c *restartingCluster) Execute(context.Context, *api.Request) (response api.Response, err error) {
	replicas := []api.ReplicaStatus{{Name: "a1", State: "leader"}, {Name: "a2", State: "streaming"}}
	if c.isProbed {
		replicas[1].State = c.laterState
	}
	response.Value, err = json.Marshal(api.LeaderStatus{Epoch: 1, Replicas: replicas})
	return response, err
}

func (c *restartingCluster) ProbeNode(context.Context, *metadata.Member) (admin.Health, error) {
	c.isProbed = true
	return c.health, c.probeErr
}

func TestExitedReplicaIsNotStreaming(t *testing.T) {
	for name, test := range map[string]struct {
		cluster       restartingCluster
		expectedState string
	}{
		"running":     {restartingCluster{health: admin.Health{Epoch: 1}, laterState: "streaming"}, "streaming"},
		"exited":      {restartingCluster{probeErr: syscall.ECONNREFUSED, laterState: "streaming"}, "unknown"},
		"starting":    {restartingCluster{laterState: "streaming"}, "unknown"},
		"powered off": {restartingCluster{probeErr: context.DeadlineExceeded, laterState: "unreachable"}, "unreachable"},
		"slow probe":  {restartingCluster{probeErr: context.DeadlineExceeded, laterState: "streaming"}, "streaming"},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := &test.cluster
			cluster.mockCluster = newMockCluster(t)
			cluster.Handler = admin.New(cluster)
			status := runOperation[api.ClusterStatus](t, cluster.mockCluster, api.AdminStatus, "{}")
			require.Equal(t, test.expectedState, status.Nodes[1].State)
		})
	}
}

// reachableCluster has no leader, but every member answers probes.
type reachableCluster struct{ *mockCluster }

func (reachableCluster) ProbeNode(context.Context, *metadata.Member) (admin.Health, error) {
	return admin.Health{Epoch: 1}, nil
}

func TestStatusWithoutALeaderNamesTheHalfThatHoldsTheLog(t *testing.T) {
	cluster := newMockCluster(t)
	cluster.Handler = admin.New(reachableCluster{cluster})
	members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "b1", Group: "b"}, {Name: "b2", Group: "b"}}
	state, err := metadata.NewState("cluster", members, nil, nil)
	require.NoError(t, err)
	cluster.state = state
	getWarnings := func() string {
		return strings.Join(runOperation[api.ClusterStatus](t, cluster, api.AdminStatus, "{}").Warnings, "\n")
	}
	nodes := state.GetTopology().GetNodes()
	state.Grants = []metadata.Grant{{Rule: scope.NewRule("MAJORITY CLUSTER", nodes, 3), Eligible: nodes}}
	require.NotContains(t, getWarnings(), "recover")

	half := api.NodeSet(0).With(state.FindMember("b1").ID).With(state.FindMember("b2").ID)
	state.Grants = append(state.Grants, metadata.Grant{Rule: scope.NewRule("ALL OF HALF THE DATA NODES", half, 2), Eligible: half})
	require.Regexp(t, "The only current log may be on b1.*b2.* run `quorate recover`", getWarnings())
}
