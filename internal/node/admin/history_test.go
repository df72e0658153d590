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
	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/node/history"
)

func (c *mockCluster) GetHistory() *history.Store {
	if c.history == nil {
		c.history = history.NewStore("a1", time.Now)
	}
	return c.history
}

func (*mockCluster) FetchRecentHistory(context.Context) error { return errors.New("no leader") }

func (c *mockCluster) RecordEvent(event api.ClusterEvent) { c.GetHistory().AddEvent(event) }

func TestOnlyChangesAreLoggedAndOnlyAdministratorsSeeThem(t *testing.T) {
	cluster := newMockCluster(t,
		metadata.User{Name: "root", PasswordHash: "hash", Rights: map[string]string{"*": "admin"}},
		metadata.User{Name: "app", PasswordHash: "hash", Rights: map[string]string{"*": "write"}})
	listEvents := func(user string) []api.ClusterEvent {
		data, err := cluster.Handle(t.Context(), user, api.AdminHistory, nil)
		require.NoError(t, err)
		var result api.History
		require.NoError(t, json.Unmarshal(data, &result))
		return result.Events
	}
	for _, operation := range [][3]string{
		{"root", api.AdminUserList, ``},
		{"root", api.AdminDeclareLost, `{"name": "a2"}`},
		{"app", api.AdminScopeDegrade, `{"name": "strict"}`},
		{"root", api.AdminUserAlter, `{"name": "app", "password": "secret"}`},
	} {
		_, _ = cluster.Handle(t.Context(), operation[0], operation[1], []byte(operation[2]))
	}
	events := listEvents("root")
	require.Len(t, events, 1)
	assert.Contains(t, events[0].Message, `root ran user.alter {"name":"app"`)
	assert.NotContains(t, events[0].Message, "secret")
	assert.Empty(t, listEvents("app"))
}

func TestAdviceRefusesInvalidArguments(t *testing.T) {
	cluster := newMockCluster(t)
	for argument, expected := range map[string]string{
		`{}`:                 "name is required",
		`{"name": "absent"}`: `unknown scope "absent"`,
		`{"name": "all"}`:    "has no DEGRADE ON",
		`{"name": "strict"}`: "no write of scope",
		`{"name": "strict", "strict_share": 99.9}`: "strict_share is 99.9",
		`{"name": "strict", "strict_share": 0}`:    "strict_share is 0",
		`{"name": "strict", "last": "7h"}`:         "at most 6h",
	} {
		_, err := cluster.Handle(t.Context(), "", api.AdminScopeAdvise, []byte(argument))
		assert.ErrorContains(t, err, expected, argument)
	}
}

func TestStatusMasksHiddenTables(t *testing.T) {
	cluster := newMockCluster(t,
		metadata.User{Name: "reader", PasswordHash: "hash", Rights: map[string]string{"*": "read"}},
		metadata.User{Name: "app", PasswordHash: "hash", Rights: map[string]string{"sailings": "read"}})
	previous, state := *cluster.state, cluster.state
	state.Tables = append(state.Tables, metadata.Table{ID: 8, Name: "sailings"}, metadata.Table{ID: 9, Name: "salaries"})
	state.Grants = []metadata.Grant{{Epoch: 1, Tables: []api.TableID{8, 9}}}
	state.Fences = []metadata.Fence{{Epoch: 1, Grants: state.Grants}}
	state.Losses = []metadata.Loss{{Epoch: 1, Tables: []api.TableID{8, 9}}}
	for _, event := range history.ListChanges(&previous, state) {
		cluster.RecordEvent(event)
	}
	for _, operation := range []string{api.AdminStatus, api.AdminHistory} {
		complete, err := cluster.Handle(t.Context(), "reader", operation, nil)
		require.NoError(t, err)
		assert.Contains(t, string(complete), "salaries")
		masked, err := cluster.Handle(t.Context(), "app", operation, nil)
		require.NoError(t, err)
		assert.NotContains(t, string(masked), "salaries")
		if operation == api.AdminStatus {
			assert.Contains(t, string(masked), `["sailings","#9"]`)
		}
	}
}
