package admin_test

import (
	"context"
	"encoding/json"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/control"
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/admin"
	"github.com/tervola/quorate/internal/node/backup"
	"github.com/tervola/quorate/internal/node/history"
	"github.com/tervola/quorate/internal/scope"
)

// mockCluster has the data nodes a1 and a2, of which only a1 answers probes, and no responsive leader.
type mockCluster struct {
	// Cluster is nil, and stands for the methods that no test calls.
	admin.Cluster
	*admin.Handler
	state      *metadata.State
	proposals  []metadata.Command
	proposeErr error
	digests    [2]api.ReplicaDigest
	history    *history.Store
}

func newMockCluster(t *testing.T, users ...metadata.User) *mockCluster {
	members := []metadata.Member{{Name: "a1", Group: "a"}, {Name: "a2", Group: "a"}}
	state, err := metadata.NewState("cluster", members, []metadata.Table{{Name: "events"}}, users)
	require.NoError(t, err)
	cluster := &mockCluster{state: state}
	cluster.Handler = admin.New(cluster)
	return cluster
}

func (*mockCluster) GetBackupSource() *backup.Source { return backup.NewSource(nil, nil) }

func (*mockCluster) GetRoundTrip() time.Duration { return 0 }

func (*mockCluster) GetConsumers() admin.Consumers { return nil }

func (*mockCluster) GetReleases() map[string]api.Release { return nil }

func (*mockCluster) GetPreferredGroup() string   { return "" }
func (*mockCluster) GetName() string             { return "a1" }
func (*mockCluster) GetAwaited() api.NodeSet     { return 0 }
func (c *mockCluster) GetState() *metadata.State { return c.state }

func (c *mockCluster) Propose(_ context.Context, command metadata.Command) error {
	c.proposals = append(c.proposals, command)
	return c.proposeErr
}

func (*mockCluster) Execute(context.Context, *api.Request) (api.Response, error) {
	return api.Response{}, api.Errorf(api.CodeRefused, "no leader")
}

func (*mockCluster) ProbeNode(_ context.Context, member *metadata.Member) (admin.Health, error) {
	if member.Name != "a1" {
		return admin.Health{}, errors.New("timeout")
	}
	return admin.Health{}, nil
}

func (*mockCluster) FetchOldPasswordUses(context.Context, *metadata.Member) map[string]*api.PasswordUse {
	return nil
}

func (c *mockCluster) FetchDigest(
	_ context.Context, member *metadata.Member, _ api.VerifyArgument,
) (api.ReplicaDigest, error) {
	return c.digests[member.ID], nil
}

func runOperation[Result any](t *testing.T, cluster *mockCluster, operation, body string) (result Result) {
	data, err := cluster.Handle(t.Context(), "", operation, []byte(body))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(data, &result))
	assert.NotContains(t, string(data), "null")
	return result
}

func TestChangesNeedTheAdminRight(t *testing.T) {
	cluster := newMockCluster(t, metadata.User{
		Name: "app", PasswordHash: "hash", Rights: map[string]string{"*": "write", "events": "admin"},
	})
	for _, operation := range []string{
		api.AdminTableCreate, api.AdminTableAlter, api.AdminTableDrop, api.AdminScopeCreate, api.AdminScopeAlter,
		api.AdminScopeDrop,
		api.AdminScopeDegrade, api.AdminScopeRestore, api.AdminUserList, api.AdminUserCreate, api.AdminUserAlter,
		api.AdminUserDrop,
		api.AdminNodeAdd, api.AdminNodeRemove, api.AdminDeclareLost, api.AdminSwitchover, api.AdminVerify,
		api.AdminLossAcknowledge, api.AdminHotKeys,
		api.AdminUpgradeFinalize,
	} {
		_, err := cluster.Handle(t.Context(), "app", operation, nil)
		require.ErrorContains(t, err, "NOPERM", operation)
	}
	assert.Empty(t, cluster.proposals)
	_, err := cluster.Handle(t.Context(), "app", api.AdminTableDrop, []byte(`{"name": "events"}`))
	require.NoError(t, err)
	author := &metadata.Author{Name: "app", PasswordHash: "hash", Table: "events"}
	assert.Equal(t, []metadata.Command{{DropTable: "events", Author: author}}, cluster.proposals)
}

func TestRightThatTheGeneralOneOutranksIsRefused(t *testing.T) {
	cluster := newMockCluster(t, metadata.User{
		Name: "app", PasswordHash: "hash", Rights: map[string]string{"*": "admin", "events": "read"},
	})
	for rights, isRefused := range map[string]bool{
		`{"events": "none"}`: true, `{"events": "read", "*": "write"}`: true,
		`{"events": "admin"}`: false, `{"events": "none", "*": "none"}`: false, `{"events": "write", "*": "read"}`: false,
		`{"events": "none", "*": "write"}`: false, `{"salaries": "none", "*": "write"}`: true,
	} {
		_, err := cluster.Handle(t.Context(), "app", api.AdminUserAlter, []byte(`{"name": "app", "rights": `+rights+"}"))
		assert.Equal(t, isRefused, err != nil, "%s: %v", rights, err)
	}
}

func TestPasswordIsNeitherLoggedNorReplicated(t *testing.T) {
	cluster := newMockCluster(t)
	change := runOperation[api.CatalogChange](t, cluster, "USER.CREATE",
		`{"name": "root", "password": "secret", "rights": {"*": "ADMIN"}}`)
	assert.False(t, change.LeaderApplied)
	assert.NotContains(t, cluster.proposals[0].CreateUser.PasswordHash, "secret")
	assert.Equal(t, map[string]string{"*": "admin"}, cluster.proposals[0].CreateUser.Rights)
}

func TestInvalidArgumentsProposeNothing(t *testing.T) {
	cluster := newMockCluster(t)
	for _, test := range [][3]string{
		{"tables", ``, "expected one of"},
		{api.AdminTableCreate, `{"name": "t", "scope": "all"}`, `unknown field "scope"`},
		{api.AdminTableCreate, `{"name": "t", "grant_threshold": "5"}`, "missing unit"},
		{api.AdminTableCreate, `{"name": "t", "name": "u"}`, `field "name" is repeated`},
		{api.AdminTableAlter, `{"name": "events", "minimum_rule": null}`, `field "minimum_rule": null`},
		{api.AdminTableAlter, `{"name": "events", "default_scope": " "}`, "default_scope is empty"},
		{api.AdminScopeCreate, `{"name": "s", "text": "ASYNC", "operator_step": 2}`, `unknown field "operator_step"`},
		{api.AdminScopeDegrade, `{"name": "strict", "text": "ASYNC"}`, `unknown field "text"`},
		{api.AdminUserAlter, `{"name": "app", "password": ""}`, `field "password": the string is empty`},
		{api.AdminUserAlter, `{"name": "app", "password": "\ud800"}`, "surrogate"},
		{api.AdminUserAlter, `{"name": "app", "rights": {"events": "none", "events": "admin"}}`, "is repeated"},
		{api.AdminDeclareLost, `{"name": "a2", "confirm": false, "Confirm": true}`, "is repeated"},
		{api.AdminVerify, `{"position": null}`, `field "position": null`},
		{api.AdminTableDrop, `{}`, "name is required"},
		{api.AdminScopeDegrade, `{"name": "strict", "operator_step": 1}`, "expected 2 or more"},
		{api.AdminScopeExplain, `{"scope": "absent"}`, `unknown scope "absent"`},
		{api.AdminUserCreate, `{"name": "app", "password": "p", "rights": {"*": "write"}}`, "the first user"},
		{api.AdminUserCreate, `{"name": "root", "rights": {"*": "admin"}}`, "needs a password"},
		{api.AdminNodeAdd, `{"name": "a3", "group": "a", "peer_address": "a3:1"}`, "client_address"},
		{api.AdminNodeAdd, `{"name": "a3", "group": "a", "peer_address": "a3:x", "client_address": "a3:2"}`, "port"},
		{api.AdminNodeAdd, `{"name": "a3", "group": "A", "peer_address": "a3:1", "client_address": "a3:2"}`,
			`groups "a" and "A"`},
		{api.AdminNodeAdd, `{"name": "A1", "group": "a", "peer_address": "a3:1", "client_address": "a3:2"}`,
			`nodes "a1" and "A1"`},
		{api.AdminUserAlter, `{"name": "app", "rights": {"Events": "none"}}`, `letter case from "events"`},
		{api.AdminUserAlter, `{"name": "app", "password": "secret\r"}`, "line ending"},
		{api.AdminDeclareLost, `{"name": "a3", "confirm": true}`, `unknown node "a3"`},
	} {
		_, err := cluster.Handle(t.Context(), "", test[0], []byte(test[1]))
		require.ErrorContains(t, err, test[2])
	}
	assert.Empty(t, cluster.proposals)
}

func TestProposalErrorsKeepTheirMeaning(t *testing.T) {
	cluster := newMockCluster(t)
	for proposeErr, expected := range map[error]string{control.ErrTimeout: "UNKNOWN", control.ErrUnavailable: "REFUSED"} {
		cluster.proposeErr = proposeErr
		_, err := cluster.Handle(t.Context(), "", api.AdminTableCreate, []byte(`{"name": "t"}`))
		require.ErrorContains(t, err, expected)
	}
}

func TestStatusWithoutALeaderProbesTheNodes(t *testing.T) {
	cluster := newMockCluster(t)
	cluster.state.Grants = []metadata.Grant{{Rule: scope.NewRule("half", 0b10, 1), Eligible: 0b10}}
	status := runOperation[api.ClusterStatus](t, cluster, api.AdminStatus, "")
	assert.Empty(t, status.Leader)
	assert.Equal(t, []string{"reachable", "unreachable"}, []string{status.Nodes[0].State, status.Nodes[1].State})
	require.Len(t, status.Warnings, 2)
	assert.Contains(t, status.Warnings[0], "no write leader")
	assert.Contains(t, status.Warnings[1], "one disk, that of a2")
}

func TestStatusNamesTheNodeThatHadTheOnlyCurrentLog(t *testing.T) {
	cluster := newMockCluster(t)
	cluster.state.Grants = []metadata.Grant{{Rule: scope.NewRule("half", 0b10, 1), Eligible: 0b10}}
	cluster.state.Members[1].CaughtUp = false
	status := runOperation[api.ClusterStatus](t, cluster, api.AdminStatus, "")
	assert.Regexp(t, "only current log was on a2.*quorate recover", status.Warnings[0])
}

func TestVerifyIsIdenticalOnlyIfEveryReplicaAgrees(t *testing.T) {
	cluster, first := newMockCluster(t), api.ReplicaDigest{State: api.DigestReady, Hash: "01"}
	for expected, second := range map[string]api.ReplicaDigest{
		api.VerifyIdentical: first, api.VerifyDifferent: {State: api.DigestReady, Hash: "02"},
		api.VerifyIncomplete: {State: api.DigestMissing},
		api.VerifyCancelled:  {State: api.DigestCancelled},
	} {
		cluster.digests = [2]api.ReplicaDigest{first, second}
		assert.Equal(t, expected, runOperation[api.Verification](t, cluster, api.AdminVerify, `{"position": "1:5"}`).Result)
	}
}
