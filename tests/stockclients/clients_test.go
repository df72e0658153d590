// Package stockclients checks Redis client libraries against a running cluster; see the script "run".
// It is a separate module, so that the product does not depend on them.
package stockclients

import (
	"crypto/rand"
	"log"
	"os"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"
	"github.com/stretchr/testify/require"
)

var address, user, password = os.Getenv("QUORATE_ADDRESS"), os.Getenv("QUORATE_USER"), os.Getenv("QUORATE_PASSWORD")

// Without an address, the libraries would connect to whichever server has Redis's default port.
func TestMain(m *testing.M) {
	if address == "" {
		log.Fatal(`QUORATE_ADDRESS is empty; start these tests with the script "run"`)
	}
	m.Run()
}

func checkCommands(t *testing.T, runCommand func(arguments ...string) (any, error), nullErr error) {
	key := rand.Text()
	receipt, err := runCommand("PUT", "bookings", key, "\xff\x00", "SCOPE", "majority")
	require.NoError(t, err)
	require.Subset(t, receipt, map[string]any{"rule": "MAJORITY CLUSTER", "degraded": int64(0)})
	row, err := runCommand("GET", "bookings", key)
	require.NoError(t, err)
	require.Subset(t, row, map[string]any{"value": "\xff\x00"})
	_, err = runCommand("PUT", "bookings", key, "other", "IFABSENT", "ID", key)
	require.ErrorContains(t, err, "CONFLICT")
	_, err = runCommand("GET", "sailings", key)
	require.ErrorIs(t, err, nullErr)
}

func convertArguments(arguments []string) (command []any) {
	for _, argument := range arguments {
		command = append(command, argument)
	}
	return command
}

func TestGoRedis(t *testing.T) {
	require.NotEmpty(t, address, "QUORATE_ADDRESS is not set")
	client := redis.NewClient(&redis.Options{Addr: address, Username: user, Password: password})
	defer client.Close()
	checkCommands(t, func(arguments ...string) (any, error) {
		return client.Do(t.Context(), convertArguments(arguments)...).Result()
	}, redis.Nil)
	page, err := client.Do(t.Context(), "CHANGES", "$", "TABLE", "sailings", "BLOCK", "10000").Result()
	require.NoError(t, err)
	require.Contains(t, page, "next")
}

func TestGoRedisTransactionRunsNothing(t *testing.T) {
	client := redis.NewClient(&redis.Options{Addr: address, Username: user, Password: password})
	defer client.Close()
	key := rand.Text()
	for range 20 {
		_, err := client.TxPipelined(t.Context(), func(pipeline redis.Pipeliner) error {
			return pipeline.Do(t.Context(), "PUT", "bookings", key, strings.Repeat("v", 300_000)).Err()
		})
		require.ErrorContains(t, err, "use TXN")
		require.ErrorIs(t, client.Do(t.Context(), "GET", "bookings", key).Err(), redis.Nil)
	}
}

func TestRueidis(t *testing.T) {
	require.NotEmpty(t, address, "QUORATE_ADDRESS is not set")
	client, err := rueidis.NewClient(rueidis.ClientOption{
		InitAddress: []string{address}, Username: user, Password: password,
	})
	require.NoError(t, err)
	defer client.Close()
	checkCommands(t, func(arguments ...string) (any, error) {
		return client.Do(t.Context(), client.B().Arbitrary(arguments...).Build()).ToAny()
	}, rueidis.Nil)
	key := rand.Text()
	replies := client.DoMulti(t.Context(), client.B().Multi().Build(), client.B().Arbitrary("PUT", "bookings", key, "v").Build(),
		client.B().Exec().Build(), client.B().Arbitrary("GET", "bookings", key).Build())
	require.ErrorContains(t, replies[2].Error(), "use TXN")
	require.ErrorIs(t, replies[3].Error(), rueidis.Nil)
}
