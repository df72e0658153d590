package feed_test

import (
	"context"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// A named consumer's cursor is a majority write, which the leader refuses while its replicas' disks are slow (F1080).
func TestNamedConsumerOutlastsAnUnreachableFloor(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	leader, replicas := f.listNodes()
	database := clustertest.NewClient(t, client.Options{Addresses: []string{leader.ClientAddress}, RetryTimeout: waitTimeout})
	query := client.ChangesQuery{Consumer: "mail", Table: "bookings", StartsNow: true}
	f.requireKeys(database, query)
	f.putKey("first")
	query.After = f.requireKeys(database, query, "first")
	f.putKey("second")

	require.NoError(t, f.InjectFault("slow-disk", replicas[0].Name+","+replicas[1].Name, "1500ms"))
	f.waitUntil("the leader refuses writes", func() bool {
		return strings.Contains(f.sendRESP(leader.ClientAddress, "PUT sailings k v SCOPE majority").GetText(), "is unreachable")
	})
	healed := make(chan error, 1)
	time.AfterFunc(time.Second, func() { healed <- f.InjectFault("heal") })
	err := database.FollowChanges(t.Context(), query, func(_ context.Context, page client.ChangesPage) error {
		if len(page.Changes) == 0 {
			return nil
		}
		assert.Equal(t, "second", page.Changes[0].Key)
		return io.EOF
	})
	require.NoError(t, <-healed)
	require.ErrorIs(t, err, io.EOF)
}
