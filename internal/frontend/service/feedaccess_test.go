package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

// partialBackend has only some tables in its state, as a router has.
type partialBackend struct{ Backend }

func (partialBackend) HasAllTables() bool { return false }

func TestRoutedConsumerDoesNotPassToALaterTable(t *testing.T) {
	router := &Service{authenticator: auth.NewAuthenticator(false), backend: partialBackend{}}
	access := Access{service: router, state: &metadata.State{Tables: []metadata.Table{{ID: 1, Name: "t"}}}}
	require.NoError(t, access.CheckFeedAccess(&metadata.State{}, "t"), "the right may have ended instead")
	later := &metadata.State{Tables: []metadata.Table{{ID: 2, Name: "t"}}}
	require.ErrorContains(t, access.CheckFeedAccess(later, "t"), "was dropped")
}
