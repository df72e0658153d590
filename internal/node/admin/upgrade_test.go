package admin_test

import (
	"context"
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/node/backup"
)

// upgradingCluster has the answers of the members that are running, and the releases of their last handshakes.
type upgradingCluster struct {
	*mockCluster
	healths  map[string]admin.Health
	releases map[string]api.Release
}

func (c *upgradingCluster) GetReleases() map[string]api.Release { return c.releases }

func (c *upgradingCluster) ProbeNode(_ context.Context, member *metadata.Member) (admin.Health, error) {
	if health, isRunning := c.healths[member.Name]; isRunning {
		return health, nil
	}
	return admin.Health{}, context.DeadlineExceeded
}

func TestFinalizationNeedsEveryNodeAndRouterUpgraded(t *testing.T) {
	current, next := admin.Health{Release: api.GetRelease()}, admin.Health{Release: api.TestRelease}
	withOldRouter := next
	withOldRouter.Routers = []api.RouterRelease{{Address: "192.0.2.7", Release: api.GetRelease()}}
	withOldArchiver, withNextArchiver := next, next
	withOldArchiver.ArchiverRelease, withNextArchiver.ArchiverRelease = api.GetRelease(), api.TestRelease
	for name, test := range map[string]struct {
		healths                 map[string]admin.Health
		argument, expectedState string
		expectedError           string
		raisesVersion           bool
	}{
		"no upgrade": {map[string]admin.Health{"a1": current, "a2": current}, "", api.UpgradeFinalized, "", false},
		"old node": {
			map[string]admin.Health{"a1": current, "a2": next}, `{"confirm": true}`, api.UpgradeInProgress,
			"node a1 runs release " + api.GetRelease().Version, false,
		},
		"stopped node": {
			map[string]admin.Health{"a1": next}, `{"confirm": true}`, api.UpgradeInProgress, "node a2 does not answer", false,
		},
		"old router": {
			map[string]admin.Health{"a1": next, "a2": withOldRouter}, "", api.UpgradeInProgress, "a router at 192.0.2.7", false,
		},
		"old router confirmed": {
			map[string]admin.Health{"a1": next, "a2": withOldRouter}, `{"confirm": true}`, api.UpgradeInProgress, "", true,
		},
		"old archiver": {
			map[string]admin.Health{"a1": next, "a2": withOldArchiver}, "", api.UpgradeInProgress, "read from node a2", false,
		},
		"old archiver confirmed": {
			map[string]admin.Health{"a1": next, "a2": withOldArchiver}, `{"confirm": true}`, api.UpgradeInProgress, "", true,
		},
		"upgraded archiver": {map[string]admin.Health{"a1": next, "a2": withNextArchiver}, "", api.UpgradeReady, "", true},
		"all upgraded":      {map[string]admin.Health{"a1": next, "a2": next}, "", api.UpgradeReady, "", true},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := &upgradingCluster{newMockCluster(t), test.healths, map[string]api.Release{"a2": api.TestRelease}}
			handler := admin.New(cluster)
			encoded, err := handler.Handle(t.Context(), "", api.AdminUpgradeStatus, nil)
			require.NoError(t, err)
			var status api.UpgradeStatus
			require.NoError(t, json.Unmarshal(encoded, &status))
			assert.Equal(t, test.expectedState, status.State)

			_, err = handler.Handle(t.Context(), "", api.AdminUpgradeFinalize, []byte(test.argument))
			if test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			require.Equal(t, test.raisesVersion, len(cluster.proposals) > 0)
			for _, command := range cluster.proposals {
				finalized, err := cluster.state.PreviewCommand(command)
				require.NoError(t, err)
				assert.Equal(t, api.TestClusterVersion, finalized.GetClusterVersion())
				_, err = finalized.PreviewCommand(metadata.Command{FinalizeUpgrade: api.FirstClusterVersion})
				assert.ErrorContains(t, err, "it rises by one")
			}
		})
	}
}

func TestOnlyAnAdministratorSeesTheRoutersAddresses(t *testing.T) {
	const address = "192.0.2.7"
	health := admin.Health{
		Release: api.TestRelease, Routers: []api.RouterRelease{{Address: address, Release: api.GetRelease()}},
	}
	cluster := &upgradingCluster{newMockCluster(t), map[string]admin.Health{"a1": health, "a2": health}, nil}
	cluster.state.Users = []metadata.User{
		{Name: "operator", Rights: map[string]string{"*": "admin"}}, {
			Name: "service", Rights: map[string]string{"*": "write"},
		},
	}
	for user, seesAddress := range map[string]bool{"operator": true, "service": false} {
		encoded, err := admin.New(cluster).Handle(t.Context(), user, api.AdminUpgradeStatus,
			nil)
		require.NoError(t, err)
		assert.Contains(t, string(encoded), "a router at")
		assert.Equal(t, seesAddress, strings.Contains(string(encoded), address), user)
	}
}

func TestEarlierBackupCommandIsRefusedAfterFinalization(t *testing.T) {
	cluster := newMockCluster(t)
	beginBackup := func(request backup.BeginRequest) error {
		body, err := json.Marshal(request)
		require.NoError(t, err)
		_, err = cluster.Handle(t.Context(), "", api.AdminBackupBegin, body)
		return err
	}
	// A request that passes the check fails at the mock's leader.
	cluster.state.ClusterVersion = api.FirstClusterVersion
	require.ErrorContains(t, beginBackup(backup.BeginRequest{}), "no leader")
	cluster.state.ClusterVersion = api.ClusterVersion4
	require.ErrorIs(t, beginBackup(backup.BeginRequest{}), api.ErrUnsupportedVersion)
	require.ErrorContains(t, beginBackup(backup.BeginRequest{Release: api.GetRelease()}), "no leader")
}

func TestFinalizationNeedsTheNodeThatADemotionHasDeleted(t *testing.T) {
	next := admin.Health{Release: api.TestRelease}
	healths := map[string]admin.Health{"a1": next, "a2": next, "a3": {Release: api.GetRelease()}}
	cluster := &upgradingCluster{mockCluster: newMockCluster(t), healths: healths}
	cluster.state.Departing, cluster.state.Demoted = "a3", &metadata.Member{ID: 2, Name: "a3", Group: "a"}
	_, err := admin.New(cluster).Handle(t.Context(), "", api.AdminUpgradeFinalize, nil)
	require.ErrorContains(t, err, "node a3 runs release")
	require.Empty(t, cluster.proposals)
}
