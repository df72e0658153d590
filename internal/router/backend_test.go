package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
)

func TestEveryListOperationIsRepeatable(t *testing.T) {
	require.Subset(t, repeatableOperations, []string{
		api.AdminTableList, api.AdminIndexList, api.AdminScopeList, api.AdminUserList, api.AdminConsumerList, api.AdminClientList,
	})
}
