package jsonl_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tervola/quorate/client"
	"github.com/tervola/quorate/internal/api"
	"github.com/tervola/quorate/internal/cli/jsonl"
	"github.com/tervola/quorate/internal/frontend/respserver/respservertest"
)

// See journal/bugs/f831-import-reads-on-one-connection.md.
func TestSpreadDestinationReadsThroughEveryClient(t *testing.T) {
	var destination jsonl.SpreadDestination
	var readCounts [3]atomic.Int64
	for i := range readCounts {
		node := respservertest.Start(t, respservertest.Config{Respond: func(request *api.Request) api.Response {
			if request.Kind == api.KindGet && string(request.Key) == "imported" {
				readCounts[i].Add(1)
			}
			return respservertest.EchoKey(request)
		}})
		writer, err := client.New(client.Options{Addresses: []string{node.Address}})
		require.NoError(t, err)
		t.Cleanup(writer.Close)
		destination.Client, destination.Writers = writer, append(destination.Writers, writer)
	}
	for range 2 * len(readCounts) {
		_, err := destination.Get(t.Context(), "t", "imported", client.ReadOptions{})
		require.NoError(t, err)
	}
	for i := range readCounts {
		require.EqualValues(t, 2, readCounts[i].Load(), "client %d", i)
	}
}
