package feed_test

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
	"github.com/tervola/quorate/internal/storage/archive"
)

func TestExpiryIsDescribedThroughEveryInterface(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	leader, _ := f.listNodes()
	f.putKey("earlier")
	start := f.requireKeys(f.database, client.ChangesQuery{StartsNow: true})
	assert.Empty(t, f.runCommand("changes", "$"))
	_, reply := f.sendHTTP(http.MethodPost, leader.HTTPAddress+"/v1/changes", `{"position": "$"}`)
	assert.Contains(t, reply, `"changes":[]`)
	routed := clustertest.NewClient(t, client.Options{Addresses: []string{f.getRouterAddress()}})
	f.requireKeys(routed, client.ChangesQuery{StartsNow: true})

	put := f.commitOperations(client.Put("bookings", "quote", []byte("last")).WithTTL(time.Second))
	for _, database := range []*client.Client{f.database, routed} {
		f.requireKeys(database, client.ChangesQuery{After: put}, "quote")
		page, err := database.GetChanges(t.Context(), client.ChangesQuery{After: start})
		require.NoError(t, err)
		require.Len(t, page.Changes, 2)
		written, expired := page.Changes[0], page.Changes[1]
		assert.WithinDuration(t, time.Now(), written.Time, waitTimeout)
		assert.False(t, written.Expired)
		assert.True(t, expired.Expired && expired.Deleted)
		assert.Equal(t, "last", string(expired.Value))
		assert.Equal(t, written.ExpiresAt, expired.ExpiresAt)
		assert.True(t, expired.Time.After(written.Time))

		expected := map[string]any{
			"operation": "delete", "value": "last", "user": nil, "expired": true,
			"time": float64(expired.Time.UnixMilli()), "expires_at": float64(expired.ExpiresAt.UnixMilli()),
		}
		body := fmt.Sprintf(`{"position": "%v", "block_ms": 60000}`, put)
		_, reply := f.sendHTTP(http.MethodPost, leader.HTTPAddress+"/v1/changes", body)
		for _, text := range []string{reply, f.runCommand("changes", put.String(), "--json")} {
			assert.Subset(t, decodeJSON[struct{ Changes []map[string]any }](t, text).Changes[0], expected)
		}
	}
}

func TestReplayedConflictIsDescribedThroughEveryInterface(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	leader, replicas := f.listNodes()
	checkConflict := func() {
		_, err := f.database.Commit(t.Context(), client.WriteOptions{RequestID: "r"},
			client.Delete("bookings", "k").IfExists())
		failure, _ := errors.AsType[*client.Error](err)
		require.ErrorIs(t, err, client.ErrConflict)
		assert.Equal(t, "1 absent", fmt.Sprint(failure.Operation, " ", failure.Reason))
		for _, address := range []string{replicas[0].ClientAddress, f.getRouterAddress()} {
			assert.Contains(t, f.sendRESP(address, "DELETE bookings k IFEXISTS ID r").GetText(),
				"CONFLICT operation=1 reason=absent")
		}
		body := `{"table": "bookings", "key": "k", "if_exists": true, "id": "r"}`
		_, reply := f.sendHTTP(http.MethodPost, replicas[0].HTTPAddress+"/v1/delete", body)
		output, err := f.newCommand("delete", "bookings", "k", "--if-exists", "--id", "r").CombinedOutput()
		require.Error(t, err)
		assert.Contains(t, reply, `"operation":1,"reason":"absent"`)
		assert.Contains(t, string(output), "CONFLICT operation=1 reason=absent")
	}
	checkConflict()
	f.putKey("k")
	require.NoError(t, f.InjectFault("kill", leader.Name))
	checkConflict()
}

func TestConsumersLeaveAFrozenNode(t *testing.T) {
	f := startFixture(t, devcluster.Options{RouterCount: 1})
	leader, replicas := f.listNodes()
	// No timeout can end a call within waitTimeout.
	routed := clustertest.NewClient(t, client.Options{Addresses: []string{f.getRouterAddress()}, ReplyTimeout: time.Hour})
	for _, frozen := range replicas {
		addresses := []string{frozen.ClientAddress, leader.ClientAddress}
		direct := clustertest.NewClient(t, client.Options{Addresses: addresses, ReplyTimeout: time.Hour})
		start := f.putKey("start")
		command := f.newCommand("changes", start.String(), "--follow", "--addr", strings.Join(addresses, ","))
		output, err := command.StdoutPipe()
		require.NoError(t, err)
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		lines := bufio.NewScanner(output)
		query := client.ChangesQuery{After: f.putKey("before"), Block: waitTimeout}
		require.True(t, lines.Scan())

		finished := make(chan string, 3)
		go func() {
			assert.True(t, lines.Scan() && strings.Contains(lines.Text(), "after"))
			finished <- "the command line"
		}()
		for name, database := range map[string]*client.Client{"the Go client": direct, "the router": routed} {
			f.requireKeys(database, client.ChangesQuery{After: start}, "before")
			go func() {
				page, err := database.GetChanges(t.Context(), query)
				assert.NoError(t, err)
				assert.Len(t, page.Changes, 1)
				finished <- name
			}()
		}
		require.NoError(t, f.InjectFault("pause", frozen.Name))
		frozenAt := time.Now()
		f.database = clustertest.NewClient(t, client.Options{Addresses: []string{leader.ClientAddress}})
		f.putKey("after")
		for range cap(finished) {
			select {
			case name := <-finished:
				t.Logf("%s got the change %v after %s froze", name, time.Since(frozenAt), frozen.Name)
			case <-time.After(waitTimeout):
				require.Fail(t, "a consumer has stayed on the frozen node")
			}
		}
		require.NoError(t, f.InjectFault("resume", frozen.Name))
		f.waitUntil("every node confirms a write", func() bool {
			_, err := f.database.Commit(t.Context(), client.WriteOptions{Scope: "all"}, client.Delete("bookings", "after"))
			return err == nil
		})
	}
}

func TestFeedContinuesFromTheArchiveIntoTheLog(t *testing.T) {
	testFeedFromArchive(t, nil, nil)
}

func TestFeedContinuesFromAnEncryptedArchive(t *testing.T) {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "key.txt")
	require.NoError(t, os.WriteFile(path, []byte(identity.String()), 0o600))
	testFeedFromArchive(t, []string{"archive_identity=" + path}, []string{"--encrypt-to", identity.Recipient().String()})
}

func testFeedFromArchive(t *testing.T, settings, archiverFlags []string) {
	location := t.TempDir()
	f := startFixture(t, devcluster.Options{Settings: append(settings, "log_retention=1MiB", "archive="+location)})
	archiver := f.newCommand(append([]string{"archive", "--output", location}, archiverFlags...)...)
	require.NoError(t, archiver.Start())
	t.Cleanup(func() { _ = archiver.Wait() })
	archived, err := archive.Open(location)
	require.NoError(t, err)
	archived.ReadsSummaries = true

	query := client.ChangesQuery{Consumer: "late", StartsNow: true, Block: waitTimeout}
	f.requireKeys(f.database, client.ChangesQuery{Consumer: "late", StartsNow: true})
	var expected, keys []string
	f.waitUntil("every log is trimmed", func() bool {
		value := make([]byte, 256<<10)
		_, _ = rand.Read(value)
		expected = append(expected, fmt.Sprint(len(expected)))
		position := f.commitOperations(client.Put("bookings", expected[len(expected)-1], value))
		f.waitUntil("the write is archived", func() bool {
			_, err := archived.ReadSegment(t.Context(), position.Index)
			return err == nil || len(expected)%3 != 1
		})
		for _, address := range f.addresses {
			changes := f.sendRESP(address, "CHANGES 0:0 LIMIT 1 BLOCK 30000").GetField("changes").Elements
			if changes[0].GetField("key").GetText() == expected[0] {
				return false
			}
		}
		return true
	})
	for len(keys) < len(expected) {
		page, err := f.database.GetChanges(t.Context(), query)
		require.NoError(t, err)
		require.NotEmpty(t, page.Changes)
		for _, change := range page.Changes {
			keys = append(keys, change.Key)
		}
		query.After = page.Next
	}
	assert.Equal(t, expected, keys)
	require.NoError(t, archiver.Process.Signal(os.Interrupt))
}
