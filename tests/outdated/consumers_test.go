package outdated_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/devtools/devcluster"
)

func TestConsumerFromTheOldestChangeSkipsNone(t *testing.T) {
	f := startFixture(t, devcluster.Options{Settings: []string{"log_retention=2MiB"}})
	connection, value := f.dialNode(f.leader), make([]byte, api.MaxValueBytes)
	_, _ = rand.Read(value) // It never fails.
	// The second consumer starts in a log that has been trimmed.
	for _, name := range []string{"first", "second"} {
		command := "CHANGES 0:0 TABLE bookings CONSUMER " + name
		require.Empty(t, connection.runLine(command))
		earlier := f.commitOperations(client.Put("events", name, nil))
		f.commitOperations(client.Put("bookings", name, nil))
		f.waitUntil("the change is trimmed", func() bool {
			f.commitOperations(client.Put("events", "filler", value))
			return connection.runLine("CHANGES "+earlier.String()+" TABLE bookings") != ""
		})
		require.Contains(t, connection.runLine(command), "reason=cursor_trimmed")
	}
}
