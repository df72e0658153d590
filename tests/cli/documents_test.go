package cli_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

func TestDocumentsThroughANodeAndARouter(t *testing.T) {
	t.Parallel()
	manifest := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3", NoWitness: true, RouterCount: 1}).GetManifest()
	for key, address := range map[string]string{
		"node": manifest.GetDataNodes()[2].ClientAddress, "router": manifest.Routers[0].ClientAddress,
	} {
		t.Run(key, func(t *testing.T) {
			checkDocumentCommands(t, shell{t: t, environment: []string{"QUORATE_ADDR=" + address}}, key)
			checkDocumentTransactions(t, newClient(t, client.Options{Addresses: []string{address}}), key)
		})
	}
}

func checkDocumentCommands(t *testing.T, s shell, key string) {
	const increment = `[{"op": "increment", "path": "/price", "value": 99.5}]`
	s.requireFailure("reason=absent", "patch", "bookings", key, increment)
	s.runCommand("put", "bookings", key, `{"status": "HELD", "price": 1200.50, "until": "2999-01-01T00:00:00Z"}`, "--ttl", "1000")
	s.withInput("\ufeff{\"status\": \"CONFIRMED\", \"until\": null}\r\n").
		runCommand("patch", "bookings", key, "-", "--if", `/status eq "HELD"`, "--if", "/until GT NOW")
	s.requireFailure("reason=field", "delete", "bookings", key, "--if", `/status EQ "HELD"`)
	s.requireFailure("double quotes", "delete", "bookings", key, "--if", "/status EQ HELD")
	s.requireFailure("the patch is not JSON", "patch", "bookings", key, "{status: 1}")
	for _, isReplayed := range []bool{false, true} {
		assert.Equal(t, isReplayed, runJSON[client.Receipt](s, "patch", "bookings", key, increment, "--id", key).Replayed)
	}
	s.requireFailure("ID was reused", "patch", "bookings", key, increment, "--id", key, "--if", "/price GT 0")
	assert.Equal(t, `{"status": "CONFIRMED", "price": 1300.00}`+"\n", s.runCommand("get", "bookings", key))
	assert.Equal(t, `{"/price":1300.00,"/a,b":null}`+"\n", s.runCommand("get", "bookings", key, "--field", "/price", "--field", "/a,b"))
	assert.NotContains(t, s.runCommand("get", "bookings", key, "--json"), `"ttl_ms":null`)

	// A conflict is the outcome of its ID, even once the condition holds.
	conditional := []string{"patch", "bookings", key, "{}", "--if", "/price LT 0", "--id", key + " conflict"}
	s.requireFailure("reason=field", conditional...)
	s.runCommand("put", "bookings", key, `{"price": -1}`, "--if", "/price EQ 1.3e3")
	s.requireFailure("reason=field", conditional...)

	s.runCommand("put", "bookings", key, `{"a": 1, "a": 2}`)
	s.requireFailure("reason=not_json", "patch", "bookings", key, "{}")
	s.requireFailure("reason=not_json", "get", "bookings", key, "--field", "/a")
}

func checkDocumentTransactions(t *testing.T, database *client.Client, key string) {
	const patchCount = 80
	for _, paddingBytes := range []int{1000, 500_000} {
		row := fmt.Sprintf(`{"n":0,"padding":"%s"}`, strings.Repeat("x", paddingBytes))
		_, err := database.Commit(t.Context(), client.WriteOptions{}, client.Put("bookings", key, []byte(row)),
			client.Patch("bookings", key, []byte(`{"n":1}`)).If("/n", client.Equal, 0).WithTTL(time.Hour))
		require.NoError(t, err)
		var group errgroup.Group
		for range patchCount {
			group.Go(func() error {
				_, err := database.Patch(t.Context(), "bookings", key, []byte(`[{"op":"increment","path":"/n","value":1}]`))
				return err
			})
		}
		require.NoError(t, group.Wait())

		_, err = database.Commit(t.Context(), client.WriteOptions{}, client.Patch("bookings", key, []byte(`{"n":0}`)),
			client.Check("bookings", key).If("/n", client.Greater, json.Number("0.0")))
		var failure *client.Error
		require.ErrorAs(t, err, &failure)
		assert.Equal(t, "2 field", fmt.Sprint(failure.Operation, " ", failure.Reason))
		item, err := database.GetFields(t.Context(), "bookings", key, client.ReadOptions{}, "/n")
		require.NoError(t, err)
		assert.Equal(t, `{"/n":81}`, string(item.Value))
		assert.Positive(t, item.TTL)
	}
}
