package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestFenceActionKeepsACopyTargetRunning(t *testing.T) {
	members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}}
	state, err := metadata.NewState("cluster", members, nil, nil)
	require.NoError(t, err)
	both := state.GetVotingReplicas()
	target := both.Without(state.FindMember("a1").ID)
	leader := &api.LeaderStatus{}
	action := describeFenceAction(state, leader, target, target)
	require.Contains(t, action, "Keep a2 running")
	require.NotRegexp(t, "Restart|declare-lost|full", action)

	leader.Replicas = []api.ReplicaStatus{{Name: "a2", DiskFull: true}}
	require.Regexp(t, "^Restart or reconnect a1:.*Keep a2 running.*The disk of a2 is full",
		describeFenceAction(state, leader, both, target))
}
