package admin

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func TestOutageDependsOnTheNodesThatAreDown(t *testing.T) {
	members := []metadata.Member{{Name: "w1", Role: metadata.RoleWitness}}
	for _, name := range []string{"a1", "a2", "b1", "b2", "c1"} {
		members = append(members, metadata.Member{Name: name, Group: name[:1]})
	}
	state, err := metadata.NewState("test", members, []metadata.Table{
		{Name: "local", DefaultScope: "ALL ORIGIN_GROUP"},
	}, nil)
	require.NoError(t, err)
	state.Leader = state.FindMember("a1").ID
	selectNodes := func(names []string) (nodes api.NodeSet) {
		for _, name := range names {
			nodes = nodes.With(state.FindMember(name).ID)
		}
		return nodes
	}
	for name, test := range map[string]struct {
		down, behind, full      []string
		removed, leader, expect string
	}{
		"healthy removal":          {removed: "a1"},
		"removal of a failed node": {down: []string{"b1", "b2"}, removed: "b1"},
		"replicas that lag": {
			behind: []string{"b1", "b2"}, down: []string{"w1"}, removed: "c1", expect: "majority of the data nodes",
		},
		"half and the witness":     {down: []string{"b1", "b2"}, removed: "c1", expect: `floor MAJORITY CLUSTER of scope`},
		"leader in a broken group": {down: []string{"b2"}, leader: "b1", expect: `ALL ORIGIN_GROUP of table "local"`},
		"successor may be there":   {down: []string{"b2"}, removed: "a1", expect: `ALL ORIGIN_GROUP of table "local"`},
		"leader in a whole group":  {down: []string{"b2"}, leader: "a2"},
		"leader with a full disk":  {full: []string{"a2"}, leader: "a2", expect: "the disk of the leader, a2"},
	} {
		t.Run(name, func(t *testing.T) {
			after := new(*state)
			if test.removed != "" {
				after, err = state.PreviewCommand(metadata.Command{RemoveMember: test.removed})
				require.NoError(t, err)
			} else {
				after.Leader = state.FindMember(test.leader).ID
			}
			reachable := ^selectNodes(test.down)
			confirming := reachable & state.GetVotingReplicas() &^ selectNodes(test.behind)
			err := checkOutage(state, after, availability{reachable, confirming, selectNodes(test.full)})
			if test.expect == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expect)
			}
		})
	}
}
