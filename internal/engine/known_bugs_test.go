package engine

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata"
)

// This expected failure asserts the wrong behaviour in journal/bug-f48-routers-of-one-user.md.
// Correct: alice's router gets its own entry, so that its lost writes can be listed.
func TestKnownBugF48RoutersOfElevenUsersLeaveNoEntryForAnother(t *testing.T) {
	set := newRecipientSet(nil, 1)
	var routerID uint64
	for userIndex := range 11 {
		for range maxRecipientCount {
			routerID++
			recordRouter(&set, fmt.Sprint("user", userIndex), routerID)
		}
	}
	require.Equal(t, metadata.OtherGateways, recordRouter(&set, "alice", routerID+1).GatewayID)
}
