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

// probedCluster has no leader, and answers each probe with the member's element of healths.
type probedCluster struct {
	*mockCluster
	healths map[string]admin.Health
}

func (c probedCluster) ProbeNode(_ context.Context, member *metadata.Member) (admin.Health, error) {
	return c.healths[member.Name], nil
}

func TestStatusWithoutALeaderNamesEmptyDisks(t *testing.T) {
	cluster := newMockCluster(t)
	cluster.Handler = admin.New(probedCluster{cluster, map[string]admin.Health{"a2": {IsWithoutRecords: true}}})
	warnings := strings.Join(runOperation[api.ClusterStatus](t, cluster, api.AdminStatus, "{}").Warnings, "\n")
	require.Contains(t, warnings, "a2 runs, but has no vote, because its disk was empty")
	require.NotContains(t, warnings, "a1 runs")
}

func TestDeclarationKeepsAVoteThatTheMajorityNeeds(t *testing.T) {
	cluster := newMockCluster(t)
	members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "w1", Role: metadata.RoleWitness}}
	state, err := metadata.NewState("cluster", members, nil, nil)
	require.NoError(t, err)
	awaited := api.NodeSet(0).With(state.FindMember("a2").ID)
	state.Epoch, state.Fences = 2, []metadata.Fence{{Epoch: 1, Grants: []metadata.Grant{{Rule: scope.NewRule("ANY 1", awaited, 1), Eligible: awaited}}}}
	healths := map[string]admin.Health{"a1": {Epoch: 2}, "a2": {Epoch: 2}}
	cluster.state, cluster.Handler = state, admin.New(probedCluster{cluster, healths})
	const argument = `{"name": "a2", "confirm": true}`
	_, err = cluster.Handle(t.Context(), "", api.AdminDeclareLost, []byte(argument))
	require.ErrorContains(t, err, "first start w1")
	healths["w1"] = admin.Health{Epoch: 2}
	_, err = cluster.Handle(t.Context(), "", api.AdminDeclareLost, []byte(argument))
	require.NoError(t, err)
}
