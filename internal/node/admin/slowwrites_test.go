package admin_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/metadata"
)

func (*mockCluster) ListSlowWrites() []api.SlowWrite { return []api.SlowWrite{{User: "app"}} }

func TestSlowWritesNeedTheAdminRightOnAllTables(t *testing.T) {
	cluster := newMockCluster(t,
		metadata.User{Name: "app", PasswordHash: "hash", Rights: map[string]string{"*": "write", "events": "admin"}},
		metadata.User{Name: "operator", PasswordHash: "hash", Rights: map[string]string{"*": "admin"}})
	_, err := cluster.Handle(t.Context(), "app", api.AdminSlowWrites, nil)
	require.ErrorContains(t, err, "NOPERM")
	result, err := cluster.Handle(t.Context(), "operator", api.AdminSlowWrites, nil)
	require.NoError(t, err)
	require.Contains(t, string(result), `"user":"app"`)
}
