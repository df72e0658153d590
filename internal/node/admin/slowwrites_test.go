package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func (*mockCluster) ListSlowRequests() []api.SlowRequest {
	return []api.SlowRequest{{Kind: "write", User: "app"}}
}

func (*mockCluster) ListClients() api.ClientList {
	return api.ClientList{Clients: []api.ClientGroup{{User: "app"}}}
}

func TestReportsOnClientsNeedTheAdminRightOnAllTables(t *testing.T) {
	cluster := newMockCluster(t,
		metadata.User{Name: "app", PasswordHash: "hash", Rights: map[string]string{"*": "write", "events": "admin"}},
		metadata.User{Name: "operator", PasswordHash: "hash", Rights: map[string]string{"*": "admin"}})
	for _, operation := range []string{api.AdminSlowWrites, api.AdminSlowRequests, api.AdminClientList} {
		_, err := cluster.Handle(t.Context(), "app", operation, nil)
		require.ErrorContains(t, err, "NOPERM")
		result, err := cluster.Handle(t.Context(), "operator", operation, nil)
		require.NoError(t, err)
		require.Contains(t, string(result), `"user":"app"`)
	}
}
