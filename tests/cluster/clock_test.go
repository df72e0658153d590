package cluster_test

import (
	"context"
	"io"
	"net/http"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

var threeNodes = devcluster.Options{Groups: "a=1,b=1,c=1"}

func TestFrozenNodeServesNoOutdatedRow(t *testing.T) {
	for _, role := range []string{"leader", "replica"} {
		t.Run(role, func(t *testing.T) {
			f := startFixture(t, threeNodes, "majority")
			frozen := f.waitUntilHealthy()
			if role == "replica" {
				frozen = f.findNodeInOtherGroup(frozen)
			}
			reader, writer := f.connectClient(frozen), f.connectClient(f.findNodeInOtherGroup(frozen))
			staleOptions := client.ReadOptions{MaxStaleness: time.Second}
			_, err := f.putKey(writer, "sailings", "k", "strict")
			require.NoError(t, err)
			_, err = reader.Get(t.Context(), "sailings", "k", staleOptions)
			require.NoError(t, err)

			f.injectFault("freeze", frozen)
			f.injectFault("partition", frozen)
			f.waitUntil("the key is overwritten", func() bool {
				_, err := f.putKey(writer, "sailings", "k", "majority")
				return err == nil
			})
			time.Sleep(staleOptions.MaxStaleness)
			var reads sync.WaitGroup
			for _, options := range []client.ReadOptions{{}, staleOptions} {
				reads.Go(func() {
					if item, err := reader.Get(t.Context(), "sailings", "k", options); err == nil {
						assert.Equal(t, "majority", string(item.Value), "%+v", options)
					}
				})
			}
			f.injectFault("resume", frozen)
			time.Sleep(time.Second)
			f.injectFault("heal")
			reads.Wait()
			f.checkHistory()
		})
	}
}

func TestLeaderWithWrongWallClockKeepsTTLs(t *testing.T) {
	for action, offsetPattern := range map[string]string{"clock-ahead": `3[56]\d\d`, "clock-behind": `-3[56]\d\d`} {
		t.Run(action, func(t *testing.T) {
			f := startFixture(t, threeNodes, "majority")
			leader := f.waitUntilHealthy()
			f.putExpiringKey("earlier", 15*time.Minute)
			require.NoError(t, f.InjectFault(action, []string{leader}, "1h"))
			f.putExpiringKey("later", 15*time.Minute)
			f.putExpiringKey("brief", time.Second)
			f.waitUntil("a row expires", func() bool { return !f.getItem("sailings", "brief").Found })
			require.True(t, f.getItem("sailings", "earlier").Found)
			offsetSample := regexp.MustCompile(`\nquorate_clock_offset_seconds ` + offsetPattern + `\b`)
			f.waitUntil("the offset is reported", func() bool { return offsetSample.Match(f.readMetrics(leader)) })

			f.injectFault("heal")
			f.putExpiringKey("brief", time.Second)
			f.waitUntil("a row expires", func() bool { return !f.getItem("sailings", "brief").Found })
			for _, key := range []string{"earlier", "later"} {
				require.InDelta(t, 12, f.getItem("sailings", key).TTL.Minutes(), 3, key)
			}
			f.checkHistory()
		})
	}
}

func TestBusyCounterExpires(t *testing.T) {
	f := startFixture(t, threeNodes, "majority")
	// The delay keeps some ADD unapplied at every moment.
	require.NoError(t, f.InjectFault("delay", []string{f.waitUntilHealthy()}, "20ms"))
	f.putExpiringKey("counter", time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for range 8 {
		writers.Go(func() {
			for ctx.Err() == nil {
				// This fails once the counter has expired.
				_, _ = f.Admin.Commit(ctx, client.WriteOptions{}, client.Add("sailings", "counter", 1).IfExists())
			}
		})
	}
	defer writers.Wait()
	defer cancel()
	f.waitUntil("the counter expires", func() bool { return !f.getItem("sailings", "counter").Found })
}

func (f *fixture) putExpiringKey(key string, ttl time.Duration) {
	f.t.Helper()
	put := client.Put("sailings", key, []byte("1")).WithTTL(ttl)
	_, err := f.Admin.Commit(f.t.Context(), client.WriteOptions{}, put)
	require.NoError(f.t, err)
}

func (f *fixture) readMetrics(name string) []byte {
	f.t.Helper()
	url := "http://" + f.getNode(name).HTTPAddress + "/metrics"
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, url, nil)
	require.NoError(f.t, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return body
}
