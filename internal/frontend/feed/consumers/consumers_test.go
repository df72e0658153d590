package consumers_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/frontend/feed/consumers"
	"github.com/tervola/quorate/internal/metadata"
)

// mockCluster has one consumer, and answers its requests with errors in turn. A nil error is a success.
type mockCluster struct {
	consumers.Cluster
	errors []error
}

func (*mockCluster) GetState() *metadata.State {
	return &metadata.State{Tables: []metadata.Table{{Name: metadata.ConsumerTableName}}}
}

func (c *mockCluster) Execute(context.Context, *api.Request) (api.Response, error) {
	err := c.errors[0]
	c.errors = c.errors[1:]
	return api.Response{Found: true, Value: []byte(`{"format_version": 1}`)}, err
}

func TestDropIsRefusedOnlyIfNoAttemptMayHaveSucceeded(t *testing.T) {
	refusal := api.NewNoLeaderError("none")
	for code, expected := range map[api.Code]string{api.CodeUnknown: "^UNKNOWN", api.CodeConflict: "^REFUSED"} {
		cluster := &mockCluster{errors: []error{nil, &api.Error{Code: code}, refusal}}
		require.Regexp(t, expected, consumers.NewRegistry(cluster).DropConsumer(t.Context(), "", "mail"))
	}
}

// racedCluster has no consumer. Its first conflictCount writes follow another creation.
type racedCluster struct {
	mockCluster
	conflictCount int
}

func (c *racedCluster) Execute(_ context.Context, request *api.Request) (api.Response, error) {
	if request.Kind == api.KindWrite && c.conflictCount > 0 {
		c.conflictCount--
		return api.Response{}, api.NewConflictError(api.Conflict{Operation: 1, Reason: api.ConflictVersion}, "")
	}
	return api.Response{}, nil
}

func TestCreationOutlastsThoseOfOtherNodes(t *testing.T) {
	registry := consumers.NewRegistry(&racedCluster{conflictCount: consumers.MaxCount - 1})
	_, err := registry.AdvanceCursor(t.Context(), consumers.Consumer{Name: "mail"}, func() (consumers.Cursor, error) {
		return consumers.Cursor{}, nil
	})
	require.NoError(t, err)
}
