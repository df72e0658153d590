package admin_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/base/sleep"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/scope"
)

// distantCluster answers a request after one round trip, and a probe after three. measured is what the links report.
type distantCluster struct {
	admin.Cluster
	roundTrip, measured time.Duration
}

func (c distantCluster) GetRoundTrip() time.Duration { return c.measured }

func (c distantCluster) Execute(ctx context.Context, request *api.Request) (api.Response, error) {
	if !sleep.For(ctx, c.roundTrip) {
		return api.Response{}, ctx.Err()
	}
	return c.Cluster.Execute(ctx, request)
}

func (c distantCluster) ProbeNode(ctx context.Context, member *metadata.Member) (admin.Health, error) {
	if member.Name != c.GetName() && !sleep.For(ctx, 3*c.roundTrip) {
		return admin.Health{}, ctx.Err()
	}
	return c.Cluster.ProbeNode(ctx, member)
}

// F967.
func TestDistantMembersAnswerProbes(t *testing.T) {
	for roundTrip, measured := range map[time.Duration]time.Duration{
		230 * time.Millisecond: 0, 900 * time.Millisecond: 900 * time.Millisecond,
	} {
		synctest.Test(t, func(t *testing.T) {
			cluster := newMockCluster(t)
			members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}, {Name: "w1", Role: metadata.RoleWitness}}
			state, err := metadata.NewState("cluster", members, nil, nil)
			require.NoError(t, err)
			awaited := api.NodeSet(0).With(state.FindMember("a2").ID)
			grant := metadata.Grant{Rule: scope.NewRule("ANY 1", awaited, 1), Eligible: awaited}
			state.Epoch, state.Fences = 2, []metadata.Fence{{Epoch: 1, Grants: []metadata.Grant{grant}}}
			healths := map[string]admin.Health{"a1": {Epoch: 2}, "a2": {Epoch: 2}}
			cluster.state, cluster.Handler = state, admin.New(distantCluster{probedCluster{cluster, healths}, roundTrip, measured})

			require.False(t, runOperation[api.ClusterStatus](t, cluster, api.AdminStatus, "{}").StateUnknown)
			for _, node := range runOperation[api.UpgradeStatus](t, cluster, api.AdminUpgradeStatus, "{}").Nodes {
				require.True(t, node.Reachable, node.Name)
			}
			const argument = `{"name": "a2", "confirm": true}`
			_, err = cluster.Handle(t.Context(), "", api.AdminDeclareLost, []byte(argument))
			require.ErrorContains(t, err, "first start w1")
			healths["w1"] = admin.Health{Epoch: 2}
			_, err = cluster.Handle(t.Context(), "", api.AdminDeclareLost, []byte(argument))
			require.NoError(t, err)
			require.Len(t, cluster.proposals, 1)
		})
	}
}

// F967.
func TestIndexListTakesFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const indexCount, roundTrip = 1023, 230 * time.Millisecond
		cluster := newMockCluster(t)
		cluster.Handler = admin.New(distantCluster{builtCluster{cluster, nil}, roundTrip, roundTrip})
		for i := range indexCount {
			cluster.state.Tables = append(cluster.state.Tables, metadata.Table{
				ID: api.TableID(i + 2), Name: fmt.Sprint(api.InternalTablePrefix, "index-", i+2),
				Index: &metadata.Index{Parent: 1, Name: fmt.Sprintf("i%04d", i), Fields: []string{"/n"}},
			})
		}
		startTime := time.Now()
		statuses := runOperation[[]api.IndexStatus](t, cluster, api.AdminIndexList, "{}")
		require.Equal(t, 4*roundTrip, time.Since(startTime))
		require.Len(t, statuses, indexCount)
		for i, status := range statuses {
			require.Equal(t, []string{fmt.Sprintf("i%04d", i), api.IndexReady}, []string{status.Name, status.State})
		}
	})
}
