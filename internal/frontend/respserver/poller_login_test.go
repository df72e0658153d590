package respserver

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/metadata/auth"
)

// The poller's reads have no timeout, so such a connection would get NOAUTH indefinitely.
func TestPolledConnectionLeavesThePollerOnceItsLoginHasEnded(t *testing.T) {
	m := newServerModel(t)
	for name, isPolled := range map[string]bool{"first": true, "dropped": false} {
		c := &connection{server: m.Server, service: m.service, worker: new(pollWorker)}
		c.identity = auth.Identity{Name: name}
		require.Equal(t, isPolled, c.enterPoller(), name)
	}
}
