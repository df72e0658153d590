package stockclients

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/stretchr/testify/require"
)

func TestGoRedisSpeaksRESP3AfterARefusedHello(t *testing.T) {
	if user == "" {
		t.Skip("HELLO can be refused only if it has credentials")
	}
	// For its first 15 s a router closes the handshakes that it cannot serve. No test restarts the second router.
	config, err := os.Stat(filepath.Join(workDirectory, "cluster", "cluster.toml"))
	require.NoError(t, err)
	time.Sleep(time.Until(config.ModTime().Add(20 * time.Second)))
	// The router needs no node for a password that it holds, so the user is new.
	name, address := "user-"+rand.Text(), listRouters(t)[1].ClientAddress
	definition := fmt.Sprintf(`{"name": %q, "password": "secret", "rights": {"events": "write"}}`, name)
	reply := sendWithGoRedis(t.Context(), address, []string{"ADMIN", "user.create", definition})
	require.Contains(t, reply, "leader_applied")
	client := redis.NewClient(&redis.Options{Addr: address, Username: name, Password: "secret"})
	defer client.Close()

	injectFault(t, "pause", "a1,a2,a3")
	connected := make(chan error, 1)
	go func() { connected <- client.Ping(t.Context()).Err() }()
	time.Sleep(5 * time.Second) // The router refuses the login after 4 s.
	injectFault(t, "resume", "a1,a2,a3")
	t.Log("the first PING has ended with", <-connected)
	waitForRoute(t, address)
	receipt, err := client.Do(t.Context(), "PUT", "events", "k", "v").Result()
	require.NoError(t, err)
	require.IsType(t, map[any]any{}, receipt)
}
