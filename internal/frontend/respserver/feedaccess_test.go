package respserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
	"github.com/tervola/quorate/internal/metadata/auth"
)

func TestRoutedConsumerDoesNotPassToALaterTable(t *testing.T) {
	router := &Server{authenticator: auth.NewAuthenticator(false), config: Config{Upstream: struct{ Upstream }{}}}
	access := Access{server: router, state: &metadata.State{Tables: []metadata.Table{{ID: 1, Name: "t"}}}}
	require.NoError(t, access.checkFeedAccess(&metadata.State{}, "t"), "the right may have ended instead")
	later := &metadata.State{Tables: []metadata.Table{{ID: 2, Name: "t"}}}
	require.ErrorContains(t, access.checkFeedAccess(later, "t"), "was dropped")
}
