package protocol_test

import (
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/codec/resp"
	"github.com/tervola/quorate/internal/devtools/devcluster"
	"github.com/tervola/quorate/internal/devtools/devcluster/clustertest"
)

// Each large value follows enough small ones to exceed its read's byte limit, so that read is deferred while
// the next write to its key is already on its way.
func TestPipelineKeepsItsOrderAcrossDeferredReads(t *testing.T) {
	address := clustertest.StartCluster(t, devcluster.Options{Groups: "a=3"}).GetManifest().GetDataNodes()[1].ClientAddress
	var expected []string
	for step := range 100 {
		if step%25 == 0 {
			expected = append(expected, strings.Repeat(fmt.Sprintf("%04d", step), api.MaxValueBytes/4))
		} else {
			expected = append(expected, fmt.Sprint(step))
		}
	}
	var group sync.WaitGroup
	defer group.Wait()
	for _, key := range []string{"a", "b", "c", "d"} {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { assert.NoError(t, socket.Close()) })
		require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
		var commands []byte
		for _, value := range expected {
			commands = resp.AppendCommand(resp.AppendCommand(commands, "PUT", "bookings", key, value), "GET", "bookings", key)
			commands = resp.AppendCommand(commands, "RANGE", "bookings", key, "", "LIMIT", "1")
		}
		group.Go(func() {
			_, err := socket.Write(commands)
			assert.NoError(t, err)
			assert.NoError(t, checkPipelineReplies(resp.NewReader(socket, 4096), expected))
		})
	}
}

func checkPipelineReplies(reader *resp.Reader, expected []string) error {
	for step, value := range expected {
		for _, command := range []string{"PUT", "GET", "RANGE"} {
			reply, err := reader.ReadValue()
			if err != nil {
				return err
			}
			actual := reply.GetField("value").GetText()
			if rows := reply.GetField("rows").Elements; len(rows) == 1 {
				actual = rows[0].Elements[1].GetText()
			}
			if reply.Type == resp.TypeError || (command != "PUT" && actual != value) {
				return fmt.Errorf("%s of step %d: expected %.12q, got %.12q with error %q", command, step, value, actual,
					reply.Bytes)
			}
		}
	}
	return nil
}
