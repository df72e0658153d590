package outdated_test

import (
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

var offsetSample = regexp.MustCompile(`\nquorate_clock_offset_seconds -?3[56]\d\d\b`)

func (f *fixture) readMetrics(node devcluster.Node) []byte {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, "http://"+node.HTTPAddress+"/metrics", nil)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return body
}

// offsetClock returns once the wall clock of node is an hour off.
func (f *fixture) offsetClock(action string, node devcluster.Node) {
	f.t.Helper()
	f.injectFault(action, node.Name, "1h")
	f.waitUntil("the offset is reported", func() bool { return offsetSample.Match(f.readMetrics(node)) })
}

func TestImportIgnoresTheLeadersWallClock(t *testing.T) {
	for _, action := range []string{"clock-ahead", "clock-behind"} {
		t.Run(action, func(t *testing.T) {
			f := startFixture(t, devcluster.Options{})
			f.offsetClock(action, f.leader)
			const format = `{"table": "bookings", "key": %q, "value": "", "expires_at": %d}` + "\n"
			text := fmt.Sprintf(format, "live", time.Now().Add(30*time.Minute).UnixMilli()) +
				fmt.Sprintf(format, "expired", time.Now().Add(-30*time.Minute).UnixMilli())
			result, err := jsonl.Import(t.Context(), f.database, strings.NewReader(text), jsonl.ImportOptions{})
			require.NoError(t, err)
			require.Equal(t, []int{1, 1}, []int{result.RowCount, result.ExpiredRowCount})
			item, err := f.database.Get(t.Context(), "bookings", "live", client.ReadOptions{})
			require.NoError(t, err)
			require.InDelta(t, 30, item.TTL.Minutes(), 5)
		})
	}
}

// A restarted node cannot complete a majority, so the failover waits for the leader.
func TestRestartedReplicaShowsNoTimeOfItsOwn(t *testing.T) {
	f := startFixture(t, devcluster.Options{})
	f.offsetClock("clock-ahead", f.replica)
	put := client.Put("bookings", "k", nil).WithTTL(30 * time.Minute)
	receipt, err := f.database.Commit(t.Context(), everywhereVisible, put)
	require.NoError(t, err)
	time.Sleep(time.Second) // A later frame stores the commit index meanwhile.
	f.injectFault("kill", f.leader.Name, f.replica.Name)
	f.injectFault("start", f.replica.Name)
	time.Sleep(3 * time.Second) // The replica passes its disk check meanwhile.
	started := make(chan error)
	time.AfterFunc(time.Second, func() { started <- f.InjectFault("start", f.leader.Name) })
	item, err := f.newClient("", f.replica).Get(t.Context(), "bookings", "k", client.ReadOptions{After: receipt.Position})
	require.NoError(t, <-started)
	require.NoError(t, err)
	require.InDelta(t, 30, item.TTL.Minutes(), 5)
}
